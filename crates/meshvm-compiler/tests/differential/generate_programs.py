"""Print one random program per seed of the range FIRST..END, as JSON cases. With `--source`, print plain source.

The programs terminate, keep ints small, and hop at random points. `mark` logs the order of evaluation. They may read
unbound variables, index out of range or divide by zero; handlers log the exception and continue.
"""

import json
import random
import re
import sys
from dataclasses import dataclass, field, replace

HEADER = """\
from meshvm import add, get, hop, put, scan

LIMIT = 7
log = []
counter = 0


def mark(value):
    log.append(repr(value)[:40])
    return value


def move(value):
    hop("p" + str(len(log) % 3))
    return mark(value)


def describe(error):
    return "NameError" if isinstance(error, NameError) else type(error).__name__

"""
FOOTER = """
def main(request):
    hop("p0")
    for function in [{functions}]:
        try:
            log.append(function(request, [3, 1, 2]))
        except Exception as error:
            log.append(describe(error))
    return [log, counter]
"""

# In a template, <kind> is a subexpression, <kind!> the same in a position that cannot contain `:=`, <kind=> a variable,
# and <kind@> a subexpression that sees the new variable <item>.
TEMPLATES = {
    "int": """
        (<int> + <int>) ; (<int> - <int>) ; (<int> * <int> % 101) ; (<int> // <int>) ; (<int> % <int>) ; (-<int>)
        (<int> & <int>) ; (<int> ^ <int>) ; (<int> >> 1) ; (~<int>) ; abs(<int>) ; int(<bool>) ; round(<float>)
        (<int> and <int>) ; (<int> or <int> or <int>) ; (<int> if <bool> else <int>) ; len(<list>) ; len(<str>)
        <list>[<int> % 3] ; <list>[-1] ; <dict>[<str>] ; <dict>.get(<str>, <int>) ; <list>.pop() ; <list>.count(<int>)
        <dict>.setdefault(<str>, <int> % 99) ; <dict>.pop(<str>, <int>) ; <str>.find(<str>) ; (sum(<iterable>) % 101)
        min(<iterable>) ; max(<iterable>, default=<int>) ; min(<int>, <int>) ; next(<generator>, -1) ; next(<generator>)
        max(<iterable>, key=lambda <item>: <int@>) ; (sum(<int@> for <item> in <iterable!>) % 101) ; divmod(<int>, 7)[1]
        max(<int@> for <item> in <iterable!> if <bool@>) ; min((<int@> for <item> in <iterable!>), default=0)
        next((<int@> for <item> in <iterable!> if <bool@>), 0) ; (lambda <item>, y=<int!>: <int@> + y)(<int>)
        (get(<str> + 'k') or 0) ; len(scan()) ; len({<int@> for <item> in <iterable!>}) ; len({<int>, *<list>})
        (lambda *v, **k: len(v) + len(k))(*<iterable>, <int>, z=<int>, **<dict>)
    """,
    "float": "(<int> / 4) ; (<float> * 0.5) ; (<float> + <int>) ; (<int> / <int>) ; (<float> % 3) ; (<float> // 2)",
    "bool": """
        (<int> < <int>) ; (<int> == <int>) ; (<int> <= <int> < <int>) ; (<int> != <int> >= <float> > <int>)
        (not <bool>) ; (<bool> and <bool>) ; (<bool> or <bool>) ; (not <list>) ; (<str> < <str>) ; (<list> == <list>)
        (<int> in <iterable>) ; (<str> not in <dict>) ; (<int> in [1, 2, 3]) ; (<dict>.get(<str>) is None)
        any(<bool@> for <item> in <iterable!>) ; all(<int@> for <item> in <iterable!>) ; any(<iterable>)
        all(<generator>) ; ((<int>, <str>) < (<int>, <str>)) ; (<bool> if <int> else <bool>) ; <str>.startswith(<str>)
    """,
    "str": """
        (<str> + <str>)[:9] ; str(<int>) ; <str>.upper() ; <str>[::-1] ; <str>[<int>:<int>] ; repr(<list>)[:9]
        '-'.join(str(<int@>) for <item> in <iterable!>)[:9] ; (<str> or <str>) ; ('%d|%s' % (<int>, <str>))[:9]
        f'{<int=>}:{<str=>!r:>{<int=> % 6}}'[:9] ; f'{<int=>=}' ; '{:.2f}'.format(<float>) ; <str>.replace('a', 'b')
    """,
    "list": """
        [<int>, <int>, <int>] ; [<int>, *<iterable>][:6] ; (<list> + <list>)[:6] ; <list>[<int>:] ; <list>[::2]
        list(<iterable>) ; sorted(<iterable>) ; sorted(<iterable>, key=lambda <item>: <int@>, reverse=<bool>)
        [<int@> for <item> in <iterable!>] ; [<int@> for <item> in <iterable!> if <bool@>] ; list(<dict>.values())
        [<int@> + y for <item> in <iterable!> for y in range(<item> % 3) if <bool@>][:6] ; list(reversed(<list>))
        list(<int@> for <item> in <iterable!>) ; [f() for f in [lambda: <int@> for <item> in <iterable!>]]
        [a - b for a, b in zip(<iterable!>, <iterable!>)] ; [a + b for a, b in enumerate(<iterable!>)]
        sorted(<int@> for <item> in <iterable!>) ; sorted({*<iterable>} - {<int>}) ; (<list> or <list>)
    """,
    "dict": """
        {<str>: <int>, <str>: <int>} ; {**<dict>, 'a': <int>} ; dict(<dict>, b=<int>) ; (<dict> | {'c': <int>})
        {str(<int@>): <int@> for <item> in <iterable!>} ; dict(('k' + str(<item>), <int@>) for <item> in <iterable!>)
    """,
    "generator": """
        (<int@> for <item> in <iterable!>) ; (<item> for <item> in <iterable!> if <bool@>) ; iter(<iterable>)
        map(lambda <item>: <int@>, <iterable>) ; filter(lambda <item>: <bool@>, <iterable>)
    """,
    "iterable": "<list>[:4] ; <list>[:4] ; range(<int> % 4) ; <generator> ; (<int>, <int>) ; tuple(<list>[:3])",
    "statement": """
        <int=> = <int> % 101 ; <int=> = <int=> = <int> % 101 ; <int=> += <int> % 9 ; <int=> ^= <int> % 64
        i, j = j, i ; <str=> = <str> ; <list=> = <list> ; <dict=> = <dict> ; <int=>, <int=> = <int=>, <int> % 101
        <int=>, *<list=> = <iterable> ; (<int=>, <str=>), <int=> = (<int> % 9, <str>), <int> % 9
        <int=>, <int=> = <list>[:2] ; <int=>, <list=>[<int=> % 2] = <int> % 9, <int> % 9
        <list>[<int> % 2] += <int> % 9
        <dict=>[<str>] = <int> % 101 ; <dict>[<str>] -= <int> % 9 ; <list=>.append(<int> % 101) ; del <list=>[5:]
        <list=>[<int>:<int>] = [*<iterable>] ; <list=> += <iterable> ; <list=>.extend(<iterable>) ; del <dict=>[<str>]
        <list=>.sort(key=lambda <item>: <int@>) ; <dict=>.update((str(<item>), <int@>) for <item> in <iterable!>)
        mark(<int>) ; mark(<list>) ; mark(<bool>) ; mark(<dict>) ; move(<float>) ; move(<str>) ; print(<int>, <str>)
        put(<str> + 'k', <int> % 101) ; add('total', <str>, <int> % 101) ; assert <bool> or <bool>, <str>
    """,
}
TEMPLATE_LISTS = {kind: re.split(r" ; |\n +", text.strip()) for kind, text in TEMPLATES.items()}
LITERALS = {
    "int": ["0", "1", "2", "3", "5", "-4", "LIMIT", "counter"],
    "float": ["0.5", "-2.25", "3.0"],
    "bool": ["True", "False"],
    "str": ["'a'", "'b'", "''", "'éa'"],
    "list": ["[]", "[4, 0, 2]", "[1, 2, 3, 4]"],
    "dict": ["{}", "{'a': 1, 'b': 2}"],
    "generator": ["iter((2, 5))"],
    "iterable": ["(1, 2)", "range(3)"],
}
VARIABLES = {"int": ["i", "j", "k"], "str": ["s", "t"], "list": ["u", "v"], "dict": ["d"]}
EXCEPTIONS = ["Exception", "Exception", "ValueError", "(IndexError, KeyError)", "ArithmeticError", "NameError"]


@dataclass(frozen=True)
class Context:
    """What the code at one position may contain."""

    depth: int
    items: tuple[str, ...] = ()
    functions: tuple[str, ...] = ()
    allows_walrus: bool = True
    is_in_loop: bool = False
    is_in_handler: bool = False
    is_nested: bool = False


@dataclass
class Generator:
    rng: random.Random
    lines: list[str] = field(default_factory=list)
    name_count: int = 0

    def create_name(self, prefix: str) -> str:
        self.name_count += 1
        return f"{prefix}{self.name_count}"

    def expand_template(self, template: str, context: Context) -> str:
        item = self.create_name("x")
        # Python does not define the effect of a key function that changes the list being sorted.
        if ".sort(" in template:
            context = replace(context, functions=())
        # `:=` in a lambda would create a new variable.
        item_context = replace(context, items=(*context.items, item))
        if "lambda" in template:
            item_context = replace(item_context, allows_walrus=False)
        contexts = {"": context, "!": replace(context, allows_walrus=False), "@": item_context}

        def expand_placeholder(match: re.Match[str]) -> str:
            kind, suffix = match.groups()
            if kind == "item":
                return item
            return (
                self.rng.choice(VARIABLES[kind]) if suffix == "=" else self.generate_expression(kind, contexts[suffix])
            )

        return re.sub(r"<([a-z]+)([!@=]?)>", expand_placeholder, template)

    def choose_template(self, kind: str) -> str:
        return self.rng.choice(TEMPLATE_LISTS[kind])

    def generate_expression(self, kind: str, context: Context) -> str:
        inner = replace(context, depth=context.depth - 1)
        draw = self.rng.random()
        if context.depth <= 0 or draw < 0.2:
            variables = VARIABLES.get(kind, []) + (list(context.items) * 2 if kind == "int" else [])
            return self.rng.choice(variables if variables and self.rng.random() < 0.7 else LITERALS[kind])
        if draw < 0.35 and kind not in ("generator", "iterable"):
            return f"{self.rng.choice(['mark', 'move'])}({self.generate_expression(kind, inner)})"
        if draw < 0.42 and kind == "int" and context.allows_walrus:
            return self.expand_template(self.rng.choice(["(<int=> := <int> % 101)", "(j + (j := <int> % 101))"]), inner)
        if draw < 0.47 and kind == "int" and context.functions:
            arguments = self.rng.choice(["<int>, <list>", "u=<list>, i=<int>", "*[<int>, <list>]", "<int>"])
            return self.expand_template(f"{self.rng.choice(context.functions)}({arguments})", inner)
        return self.expand_template(self.choose_template(kind), inner)

    def write_line(self, indent: int, template: str, context: Context) -> None:
        self.lines.append(
            "    " * indent + self.expand_template(template, replace(context, depth=self.rng.randint(0, 3)))
        )

    def write_block(self, indent: int, header: str, context: Context) -> None:
        self.write_line(indent, header, context)
        self.write_statements(indent + 1, context, self.rng.randint(1, 3))

    def write_statements(self, indent: int, context: Context, count: int) -> None:
        inner = replace(context, depth=context.depth - 1)
        for _ in range(count):
            draw = self.rng.random()
            if draw < 0.13:
                self.write_exit(indent, context)
            elif context.depth <= 0 or draw < 0.55:
                self.write_line(indent, self.choose_template("statement"), context)
            elif draw < 0.65:
                for header in ["if <bool>:", *self.rng.choice([[], ["else:"], ["elif <int>:", "else:"]])]:
                    self.write_block(indent, header, inner)
            elif draw < 0.79:
                self.write_loop(indent, inner)
            elif draw < 0.96 or context.is_nested:
                self.write_try(indent, inner)
            else:
                name = self.write_function(indent, replace(inner, is_nested=True))
                self.write_line(indent, f"mark({name}(<int>))", context)
                context, inner = (replace(entry, functions=(*entry.functions, name)) for entry in (context, inner))

    def write_exit(self, indent: int, context: Context) -> None:
        exits = ["return <int> % 101", "raise ValueError(<int>)", "raise KeyError from None", "del <int=>"]
        exits += ["counter += 1"] + ["break", "continue"] * 3 * context.is_in_loop + ["raise"] * context.is_in_handler
        self.write_line(indent, self.rng.choice(["if <bool>: ", "if <bool>: ", ""]) + self.rng.choice(exits), context)

    def write_loop(self, indent: int, context: Context) -> None:
        count = self.create_name("count")
        self.write_line(indent, f"{count} = 0", context)
        headers = ["for <int=> in <iterable>:", "for <int=>, <int=> in enumerate(<iterable>):"]
        headers += ["for <str=> in list(<dict>)[:3]:", f"while ({count} := {count} + 1) < 4 and <bool>:"]
        self.write_block(indent, self.rng.choice(headers), replace(context, is_in_loop=True))
        if self.rng.random() < 0.3:
            self.write_block(indent, "else:", context)

    def write_try(self, indent: int, context: Context) -> None:
        self.write_block(indent, "try:", context)
        handler_count = self.rng.randint(0, 2)
        for _ in range(handler_count):
            if self.rng.random() < 0.5:
                self.write_line(indent, f"except {self.rng.choice(EXCEPTIONS)} as error:", context)
                self.write_line(indent + 1, "mark(describe(error))", context)
            else:
                self.write_line(indent, f"except {self.rng.choice(EXCEPTIONS)}:", context)
            self.write_statements(indent + 1, replace(context, is_in_handler=True), self.rng.randint(1, 2))
        if handler_count and self.rng.random() < 0.3:
            self.write_block(indent, "else:", context)
        if not handler_count or self.rng.random() < 0.4:
            self.write_block(indent, "finally:", replace(context, is_in_handler=False))

    def write_function(self, indent: int, context: Context) -> str:
        name = self.create_name("f")
        context = replace(context, is_in_loop=False, is_in_handler=False)
        self.write_line(indent, f"def {name}(i, u={'<list>' if context.is_nested else '[8, 9]'}):", context)
        self.write_line(indent + 1, "global counter", context)
        self.write_line(
            indent + 1, "nonlocal j, k, s, d" if context.is_nested else "j, s, d = 2, 'a', {'a': 4}", context
        )
        self.write_line(indent + 1, "i, t, v = i % 101, 'b', [5, 6, 7]", context)
        if not context.is_nested:
            self.write_line(indent + 1, "if i != 3: k = 6", context)
        for _ in range(self.rng.randint(1, 2 if context.is_nested else 5)):
            self.write_block(indent + 1, "try:", context)
            self.write_line(indent + 1, "except Exception as failure: mark(describe(failure))", context)
        self.write_line(indent + 1, "mark((s, t)), mark(u), mark(v), mark(d)", context)
        self.write_line(indent + 1, "return (i + j + k) % 101", context)
        return name


def generate_program(seed: int) -> str:
    generator = Generator(random.Random(seed))
    names: list[str] = []
    for _ in range(2):
        names.append(generator.write_function(0, Context(depth=3, functions=tuple(names))))
    return HEADER + "\n".join(generator.lines) + FOOTER.format(functions=", ".join(names))


def main() -> None:
    for seed in range(*map(int, sys.argv[1].split(".."))):
        source = generate_program(seed)
        case = {"name": f"seed {seed}", "source": source, "request": str(seed % 7)}
        print(source if "--source" in sys.argv else json.dumps(case))


if __name__ == "__main__":
    main()
