"""Print one JSON case per seed: a package and two modules that import and read each other in a random order."""

import json
import random
import sys

PATHS = {
    "shop": "shop/__init__.py",
    "shop.api": "shop/api.py",
    "shop.util": "shop/util/__init__.py",
    "shop.util.text": "shop/util/text.py",
    "rates": "rates.py",
    "zones": "zones.py",
}
# A builtin, and the names of two submodules.
NAMES = ("RATE", "RATE", "round", "api", "util", "text")
DEFINITIONS = (
    "{name} = {number}",
    "{name} = [{number}]",
    "def {name}(): return {number}",
    "class {name}: number = {number}",
    "class {name}(Exception): pass",
    "if not __name__:\n    {name} = {number}",
    "{name} = 0\n{name} = {number}",
    "from math import pi as {name}",
    "def {name}():\n    try:\n        yield {number}\n    finally:\n        pass",
)
DESCRIBE = "def describe(value):\n    return value.__name__ + str(value is ROUND) if callable(value) else value\n"
HANDLER = "except (ImportError, AttributeError, NameError) as error:\n    print(type(error).__name__)"


def indent_lines(text: str) -> str:
    return "\n".join(f"    {line}" for line in text.split("\n"))


def build_read(generator: random.Random, module: str, name: str, alias: str) -> tuple[str, str]:
    """Return an import, and the expression that then reads `name` of `module`."""
    package, _, last = module.rpartition(".")
    choices = [
        (f"import {module}", f"{module}.{name}"),
        (f"import {module.partition('.')[0]}", f"{module}.{name}"),
        (f"import {module} as {alias}", f"{alias}.{name}"),
        (f"from {module} import {name} as {alias}", alias),
    ]
    if package:
        choices.append((f"from {package} import {last} as {alias}", f"{alias}.{name}"))
    return generator.choice(choices)


def build_statement(generator: random.Random, names: dict[str, str], owner: str, index: int) -> str:
    """Return a top-level statement of `owner` that imports a module, or calls the function `read` of one."""
    module = generator.choice([module for module in names if module != owner])
    name = "read" if generator.random() < 0.3 else names[module]
    statement, expression = build_read(generator, module, name, f"alias_{index}")
    use = f"print({index}, describe({expression}{'()' * (name == 'read')}))"
    return generator.choice(
        (
            statement,
            f"{statement}\n{use}",
            f"{statement}\ntry:\n    {use}\n{HANDLER}",
            f"def load_{index}():\n{indent_lines(statement)}\n    {use}\ntry:\n    load_{index}()\n{HANDLER}",
            f"def load_{index}():\n{indent_lines(statement)}",
        )
    )


def generate_case(seed: int) -> dict[str, object]:
    generator = random.Random(seed)
    modules = generator.choice(
        (("shop", "shop.api"), ("rates", "zones"), list(PATHS)[:4], ("shop", "shop.api", "rates"))
    )
    names = {module: generator.choice(NAMES) for module in modules}
    files = {"shared.py": f"ROUND = round\n{DESCRIBE}"}
    for number, module in enumerate(modules):
        statements = [
            generator.choice(DEFINITIONS).format(name=names[module], number=number),
            f"def read(): return describe({names[module]})",
            *(build_statement(generator, names, module, index) for index in range(generator.randrange(3))),
        ]
        generator.shuffle(statements)
        files[PATHS[module]] = "\n".join(["from shared import describe", *statements, ""])
    statements = [build_statement(generator, names, "", index) for index in range(3)]
    # Every module is part of the program, although it may never run.
    loader = f"def load_all():\n    import {', '.join(modules)}"
    source = "\n".join(["from shared import describe", loader, *statements, "def main(request): pass\n"])
    name = "\n".join([f"seed {seed}", source, *(f"# {path}\n{text}" for path, text in files.items())])
    return {"name": name, "source": source, "request": "null", "modules": files}


def main() -> None:
    first, end = map(int, sys.argv[1].split(".."))
    for seed in range(first, end):
        print(json.dumps(generate_case(seed)))


if __name__ == "__main__":
    main()
