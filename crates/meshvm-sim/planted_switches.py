"""Turns planted bugs into switches, so that one build has all of them.

A function that a bug edits gets its edited body in front of the original one, and runs that if the environment names the
bug. The functions are found by their indentation, which `cargo fmt` guarantees.

That cannot change a type, or a function with an opaque return type. Such a bug tests `IS_PLANTED` in its new text instead.
All its edits are then always applied, and must change no behavior while that is false.
"""

import re
import sys
from dataclasses import dataclass, replace
from pathlib import Path

from planted_bugs import Bug, Edit

BUG_VARIABLE = "MESHVM_PLANTED_BUG"
CONDITION_PLACEHOLDER = "IS_PLANTED"
FUNCTION = re.compile(
    r"^(?P<indent> *)(?:pub(?:\([a-z: ]+\))? )?(?:async )?(?P<signature>fn (?:[^;\n]*\{$|[^;\n]*\n"
    r"(?:(?P=indent)(?: .*|[^;\n]*[^;{\n])\n)*?(?P=indent)(?:[^ \n].*)?\{$))(?P<body>(?:\n.*)*?)\n(?P=indent)\}$",
    re.MULTILINE,
)
# Any other semicolon in a signature ends a declaration without a body.
ARRAY_SEMICOLON = re.compile(r";(?= [\w:]+\])")


@dataclass(frozen=True)
class Switch:
    """The edited body of the function whose original body starts at `offset`."""

    bug_name: str
    path: Path
    offset: int
    body: str


def locate_source(edit: Edit) -> Path:
    return Path("crates", edit.crate, "src", edit.path)


def find_edit(source: str, edit: Edit) -> re.Match[str]:
    matches = list(re.finditer(r"\s*".join(re.escape(word) for word in edit.old.split()), source))
    if len(matches) != 1:
        sys.exit(f"{edit.path} contains {edit.old!r} {len(matches)} times; update the planted bug")
    return matches[0]


def apply_edit(source: str, edit: Edit) -> str:
    match = find_edit(source, edit)
    return source[: match.start()] + edit.new + source[match.end() :]


def format_condition(bug_name: str) -> str:
    return f"""({{
        static HAS_BUG: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {{
            std::env::var_os("{BUG_VARIABLE}").is_some_and(|name| name == "{bug_name}")
        }});
        *HAS_BUG
    }})""".replace("\n", " ")


def create_switches(sources: dict[Path, str], name: str, bug: Bug) -> list[Switch] | None:
    """Returns `None` if an edit is outside the body of a function, or if two bodies would differ in their opaque type."""
    bodies: dict[tuple[Path, int], str] = {}
    for edit in bug.edits:
        path = locate_source(edit)
        source = sources[path]
        start, end = find_edit(source, edit).span()
        functions = FUNCTION.finditer(ARRAY_SEMICOLON.sub(",", source))
        function = next((f for f in functions if f.start("body") <= start < end <= f.end("body")), None)
        if function is None or re.search(r"->.*\bimpl\b", function["signature"], re.DOTALL):
            return None
        key = (path, function.start("body"))
        bodies[key] = apply_edit(bodies.get(key, source[function.start("body") : function.end("body")]), edit)
    return [Switch(name, path, offset, body) for (path, offset), body in bodies.items()]


def plant_switches(repository: Path, bugs: dict[str, Bug]) -> tuple[dict[Path, str], set[str]]:
    """Returns the new text of each edited file, and the names of the bugs that need a build of their own."""
    paths = {locate_source(edit) for bug in bugs.values() for edit in bug.edits}
    sources = {path: (repository / path).read_text() for path in paths}
    guarded_bugs = {name: bug for name, bug in bugs.items() if any(CONDITION_PLACEHOLDER in e.new for e in bug.edits)}
    # Several bugs may share an edit.
    for edit, name in {edit: name for name, bug in guarded_bugs.items() for edit in bug.edits}.items():
        guarded_edit = replace(edit, new=edit.new.replace(CONDITION_PLACEHOLDER, format_condition(name)))
        sources[locate_source(edit)] = apply_edit(sources[locate_source(edit)], guarded_edit)
    switches = {name: create_switches(sources, name, bug) for name, bug in bugs.items() if name not in guarded_bugs}
    for switch in sorted((switch for found in switches.values() for switch in found or ()), key=lambda s: -s.offset):
        code = f"\nif {format_condition(switch.bug_name)} {{ return {{{switch.body}\n}}; }}"
        sources[switch.path] = sources[switch.path][: switch.offset] + code + sources[switch.path][switch.offset :]
    return sources, {name for name, found in switches.items() if found is None}
