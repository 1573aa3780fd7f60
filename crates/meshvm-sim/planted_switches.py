"""Turns planted bugs into switches, so that one build has all of them.

A function that a bug edits gets its edited body in front of the original one, and runs that if the environment names the
bug. The functions are found by their indentation, which `cargo fmt` guarantees.
"""

import re
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from planted_bugs import Bug, Edit

BUG_VARIABLE = "MESHVM_PLANTED_BUG"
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


def create_switches(repository: Path, name: str, bug: Bug) -> list[Switch] | None:
    """Returns `None` if an edit is outside the body of a function, or if two bodies would differ in their opaque type."""
    bodies: dict[tuple[Path, int], str] = {}
    for edit in bug.edits:
        path = locate_source(edit)
        source = (repository / path).read_text()
        start, end = find_edit(source, edit).span()
        functions = FUNCTION.finditer(ARRAY_SEMICOLON.sub(",", source))
        function = next((f for f in functions if f.start("body") <= start < end <= f.end("body")), None)
        if function is None or re.search(r"->.*\bimpl\b", function["signature"], re.DOTALL):
            return None
        key = (path, function.start("body"))
        bodies[key] = apply_edit(bodies.get(key, source[function.start("body") : function.end("body")]), edit)
    return [Switch(name, path, offset, body) for (path, offset), body in bodies.items()]


def insert_switches(repository: Path, switches: list[Switch]) -> dict[Path, str]:
    """Returns the new text of each file that has a switch."""
    switches_by_path = defaultdict(list)
    for switch in switches:
        switches_by_path[switch.path].append(switch)
    sources = {}
    for path, file_switches in switches_by_path.items():
        source = (repository / path).read_text()
        for switch in sorted(file_switches, key=lambda switch: -switch.offset):
            code = f"""
                if {{
                    static IS_PLANTED: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {{
                        std::env::var_os("{BUG_VARIABLE}").is_some_and(|name| name == "{switch.bug_name}")
                    }});
                    *IS_PLANTED
                }} {{
                    return {{{switch.body}
                    }};
                }}"""
            source = source[: switch.offset] + code + source[switch.offset :]
        sources[path] = source
    return sources
