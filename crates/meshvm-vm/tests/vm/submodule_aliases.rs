//! Imports of a submodule whose package has a variable with the same name.

use crate::support::{Runner, format_result};

const ALIAS: &str = "import shop.settings as alias";
const REASSIGNMENT: &str = "from .settings import settings";

/// Returns `alias.timeout`, which is 1 for the module and 30 for the variable. `shop.api` has `ALIAS` too.
fn read_timeout(package: &str, import: &str) -> String {
    let settings = "timeout = 1\nclass Settings:\n    timeout = 30\nsettings = Settings()";
    let files = [("shop/__init__.py", package), ("shop/settings.py", settings), ("shop/api.py", ALIAS)];
    let source = format!("{import}\ndef main(request):\n    return alias.timeout");
    format_result(&Runner::with_modules(&source, &files).run("null"))
}

#[test]
fn alias_of_a_submodule_is_the_variable_of_its_package_once_that_is_assigned() {
    for (package, import, expected) in [
        (String::new(), ALIAS, "1"),
        (REASSIGNMENT.to_owned(), ALIAS, "30"),
        ("from .settings import Settings\nsettings = Settings()".to_owned(), ALIAS, "30"),
        ("from . import settings".to_owned(), ALIAS, "1"),
        ("import shop.settings as settings".to_owned(), ALIAS, "1"),
        ("if False:\n    from .settings import Settings\nsettings = None".to_owned(), ALIAS, "1"),
        (format!("{REASSIGNMENT}\nfrom . import api"), "from shop.api import alias", "30"),
        (format!("from . import api\n{REASSIGNMENT}"), "from shop.api import alias", "1"),
        (format!("{REASSIGNMENT}\n{ALIAS}"), "from shop import alias", "30"),
        (format!("{ALIAS}\n{REASSIGNMENT}"), "from shop import alias", "1"),
    ] {
        assert_eq!(read_timeout(&package, import), expected, "{package}");
    }
}

#[test]
fn alias_of_a_submodule_is_never_the_module_if_a_branch_assigns_the_variable() {
    for (package, import) in [
        (format!("if CONDITION:\n    {REASSIGNMENT}"), ALIAS),
        (format!("try:\n    1 / CONDITION\n    {REASSIGNMENT}\nexcept ArithmeticError:\n    pass"), ALIAS),
        (format!("if not CONDITION:\n    from . import api\n{REASSIGNMENT}"), "from shop.api import alias"),
    ] {
        let result = read_timeout(&package.replace("CONDITION", "True"), import);
        assert!(result.starts_with("UnsupportedError: `shop.settings` is a variable here"), "{package}: {result}");
        assert_eq!(read_timeout(&package.replace("CONDITION", "False"), import), "1", "{package}");
    }
}

#[test]
fn variable_of_a_package_is_not_read_after_a_submodule_has_replaced_it() {
    for (path, module) in [("shop/rates.py", "shop.rates"), ("shop/rates/table.py", "shop.rates.table")] {
        for package in [
            format!("if CONDITION:\n    from {module} import CENTS\nrates = 5"),
            format!("rates = None\nfrom {module} import CENTS\nif CONDITION:\n    rates = CENTS"),
            format!(
                "try:\n    1 / CONDITION\n    from {module} import CENTS as rates\nexcept Exception:\n    rates = 0"
            ),
        ] {
            for read in ["return shop.rates", "from shop import rates\n    return rates"] {
                let source = format!("import {module}\ndef main(request):\n    {read}");
                let run = |condition| {
                    let package = package.replace("CONDITION", condition);
                    let modules = [("shop/__init__.py", package.as_str()), (path, "CENTS = 5")];
                    format_result(&Runner::with_modules(&source, &modules).run("null"))
                };
                assert_eq!(run("True"), "5", "{package}");
                let result = run("False");
                assert!(result.starts_with("UnsupportedError: importing `shop.rates`"), "{package}: {result}");
            }
        }
    }
}

#[test]
fn alias_in_a_function_is_the_module_while_the_package_computes_its_variable() {
    let loader = "def load():\n    import shop.settings as module\n    return module.TIMEOUT";
    for definition in
        [loader, "from .loader import load", "def load():\n    from . import loader\n    return loader.load()"]
    {
        let package = format!("from .settings import TIMEOUT\n{definition}\nsettings = load()");
        let modules =
            [("shop/__init__.py", package.as_str()), ("shop/settings.py", "TIMEOUT = 30"), ("shop/loader.py", loader)];
        let run = |result| {
            format_result(
                &Runner::with_modules(&format!("import shop\ndef main(_): return {result}"), &modules).run("null"),
            )
        };
        assert_eq!(run("shop.settings"), "30", "{definition}");
        assert!(run("shop.load()").starts_with("UnsupportedError"), "{definition}");
    }
}

#[test]
fn unassigned_variable_that_hides_a_submodule_raises_no_import_error() {
    let source = "try:\n    from shop import rates\nexcept ImportError:\n    pass\ndef main(request): pass";
    let modules = [("shop/__init__.py", "if not __name__:\n    rates = 1"), ("shop/rates.py", "")];
    assert!(format_result(&Runner::with_modules(source, &modules).run("null")).starts_with("UnsupportedError"));
}

#[test]
fn alias_cannot_pass_through_a_package_that_a_variable_has_replaced() {
    let modules = [
        ("shop/__init__.py", "from .util import util"),
        ("shop/util/__init__.py", "util = 1"),
        ("shop/util/text.py", ""),
    ];
    let outcome = Runner::with_modules("import shop.util.text as text\ndef main(request): pass", &modules).run("null");
    assert!(format_result(&outcome).starts_with("UnsupportedError: `shop.util` is not that package here"));
}

#[test]
fn alias_is_the_module_while_that_runs_although_it_has_the_name_of_a_builtin() {
    for package in ["from .filter import filter", "if __name__:\n    from .filter import filter"] {
        let modules = [("shop/__init__.py", package), ("shop/filter.py", "import shop.filter as own\nfilter = 1")];
        let outcome = Runner::with_modules("import shop\ndef main(request): return shop.filter", &modules).run("null");
        assert_eq!(format_result(&outcome), "1", "{package}");
    }
}

#[test]
fn loop_closes_the_generator_of_a_package_whose_module_has_an_alias() {
    let modules = [
        ("shop/__init__.py", "import shop.rows as source\nfrom .rows import rows"),
        ("shop/rows.py", "def rows():\n    try:\n        yield 7\n    finally:\n        pass"),
    ];
    let source = "from shop import rows\ndef main(request):\n    for row in rows():\n        return row";
    assert_eq!(format_result(&Runner::with_modules(source, &modules).run("null")), "7");
}

#[test]
fn early_import_from_a_package_is_not_the_class_that_replaces_its_submodule() {
    let modules = [
        ("shop/__init__.py", "import shop.api\nfrom .settings import settings"),
        ("shop/settings.py", "timeout = 1\nclass settings:\n    timeout = 30"),
        ("shop/api.py", "from . import settings\ndef get_timeout(): return settings.timeout"),
    ];
    let outcome = Runner::with_modules("import shop\ndef main(_): return shop.api.get_timeout()", &modules).run("null");
    assert!(format_result(&outcome).starts_with("UnsupportedError: `shop.settings` is unassigned"));
}

#[test]
fn alias_in_a_function_that_may_run_before_the_assignment_is_refused() {
    let modules = [
        ("shop/__init__.py", "from .api import get_timeout\nfrom .settings import settings"),
        ("shop/settings.py", "class settings:\n    timeout = 30"),
        ("shop/api.py", "def get_timeout():\n    import shop.settings as settings\n    return settings.timeout"),
    ];
    let source = "import shop\ndef main(_): return shop.get_timeout()";
    let files = modules.map(|(path, text)| (path.to_owned(), text.to_owned())).into();
    let errors = meshvm_compiler::compile_with_modules(source, &files).unwrap_err();
    assert_eq!(errors.get_first().message, "the module `shop.settings` has no member `timeout`");
    let api = modules[2].1.replace("import shop.settings as settings", "from shop import settings");
    let outcome = Runner::with_modules(source, &[modules[0], modules[1], ("shop/api.py", &api)]).run("null");
    assert_eq!(format_result(&outcome), "30");
}
