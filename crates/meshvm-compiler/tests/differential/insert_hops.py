"""Print each case of the JSON list on standard input with a hop before every statement."""

import ast
import json
import sys

HOP = ast.parse("inserted_hop('inserted')").body[0]
IMPORT = ast.parse("from meshvm import hop as inserted_hop").body[0]


def must_stay_first(statement: ast.stmt) -> bool:
    is_docstring = isinstance(statement, ast.Expr) and isinstance(statement.value, ast.Constant)
    return is_docstring or (isinstance(statement, ast.ImportFrom) and statement.module == "__future__")


def insert_hops(source: str) -> str:
    tree = ast.parse(source)
    for node in list(ast.walk(tree)):
        for field in "body", "orelse", "finalbody":
            if isinstance(block := getattr(node, field, None), list):
                block[:] = [part for item in block for part in ([item] if must_stay_first(item) else [HOP, item])]
    if HOP in tree.body:
        tree.body.insert(tree.body.index(HOP), IMPORT)
    return ast.unparse(tree)


def main() -> None:
    for case in json.load(sys.stdin.buffer):
        modules = {path: insert_hops(source) for path, source in case["modules"].items()}
        print(json.dumps(case | {"source": insert_hops(case["source"]), "modules": modules, "has_inserted_hops": True}))


if __name__ == "__main__":
    main()
