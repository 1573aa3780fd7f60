"""Print a case for each attribute and each keyword parameter that CPython has for the objects of the language."""

import builtins
import inspect
import json
import sys
from collections.abc import Iterator

IMPORTS = "import datetime, decimal, hashlib, json, math, re\n"
SAMPLES = """
None; True; 1; 1.5; "a"; b"a"; []; (); {}; set(); frozenset(); range(1); {}.keys(); {}.values(); {}.items(); object()
iter([]); zip(); (x for x in []); (lambda: 0); len; [].append; datetime.date.min; datetime.date.min.isocalendar()
datetime.time.min; datetime.datetime.min; datetime.timedelta.min; datetime.UTC; decimal.Decimal(1); hashlib.md5()
re.compile("a"); re.match("a", "a"); ValueError(); OSError(); StopIteration(); NameError(); AttributeError()
ImportError(); SyntaxError(); SystemExit(); re.error("a"); json.JSONDecodeError("a", "b", 0)
UnicodeDecodeError("a", b"b", 0, 1, "c")
"""
# Valid uses that no signature describes.
CALLS = """
iter(int, 0); type("A", (), {}); type(None)(); print(file=None); ImportError(name="a"); [list][0][int]
isinstance(1, zip); isinstance(1, map); datetime.time(fold=1); datetime.datetime(1, 1, 1, fold=1)
datetime.time.min.replace(fold=1); datetime.datetime.min.replace(fold=1); decimal.Decimal(1, None)
decimal.Decimal(1).sqrt(None); pow(2, 3, decimal.Decimal(5)); re.error(msg="a"); int("7", base=8)
str(object=b"a", encoding="ascii"); bytes(source=[1]); zip([], strict=True)
datetime.timezone(offset=datetime.timedelta())
"""


def split_expressions(text: str) -> list[str]:
    return text.strip().replace("\n", "; ").split("; ")


def list_keyword_calls(expression: str, function: object) -> Iterator[tuple[str, bool]]:
    try:
        parameters = inspect.signature(function).parameters.values()
    except (TypeError, ValueError):
        return
    named = [parameter for parameter in parameters if not parameter.kind.name.startswith("VAR_")]
    arguments = ["1" if parameter.kind == parameter.POSITIONAL_ONLY else f"{parameter.name}=1" for parameter in named]
    yield f"{expression}({', '.join(arguments)})", False


def list_uses() -> Iterator[tuple[str, bool]]:
    """Yield each expression, and whether its argument values are valid too."""
    namespace: dict[str, object] = {}
    exec(IMPORTS, namespace)
    for sample in split_expressions(SAMPLES):
        for owner in (f"({sample})", f"type({sample})"):
            value = eval(owner, namespace)
            for name in {*dir(value), "mro", "__name__"}:
                if hasattr(value, name):
                    yield f"{owner}.{name}", True
                # The signatures that CPython reports for special methods are not those that it accepts.
                if hasattr(value, name) and not name.startswith("__"):
                    yield from list_keyword_calls(f"{owner}.{name}", getattr(value, name))
    for name in dir(builtins):
        yield from list_keyword_calls(name, getattr(builtins, name))
    for module in ("decimal", "hashlib", "json", "math", "re"):
        for name, function in vars(sys.modules[module]).items():
            yield from list_keyword_calls(f"{module}.{name}", function)
    for call in split_expressions(CALLS):
        yield call, True


for use, has_valid_values in sorted(list_uses()):
    # The VM's messages for arguments that do not match a signature.
    condition = has_valid_values or "'positional' in str(error) or 'keyword' in str(error)"
    source = f"""{IMPORTS}
def main(request):
    try:
        value = [{use}]
    except (TypeError, AttributeError) as error:
        if {condition}:
            return str(error)
"""
    print(json.dumps({"name": use, "source": source, "request": "null"}))
