//! `import package.module as alias`, where the package has a variable with the name of the module.

use std::sync::Arc;

use meshvm_compiler::{Modules, compile_with_modules};
use meshvm_vm::Module;

use crate::support::{Runner, format_result};

const ALIAS: &str = "import shop.settings as alias";
const REASSIGNMENT: &str = "from .settings import settings";

/// Returns `alias.timeout`, which is 1 for the module and 30 for the variable. `shop.api` has `ALIAS` too.
fn read_timeout(package: &str, import: &str) -> String {
    let settings = "timeout = 1\nclass Settings:\n    timeout = 30\nsettings = Settings()";
    let files = [("shop/__init__.py", package), ("shop/settings.py", settings), ("shop/api.py", ALIAS)];
    let modules: Modules = files.iter().map(|(path, text)| (path.to_string(), text.to_string())).collect();
    let source = format!("{import}\ndef main(request):\n    return alias.timeout");
    let module = Arc::new(Module::load(&compile_with_modules(&source, &modules).unwrap()).unwrap());
    format_result(&Runner { module, ..Runner::new("def main(request): pass") }.run("null"))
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
#[should_panic(expected = "wrong value")]
fn alias_of_a_submodule_is_the_variable_that_its_package_assigns_conditionally() {
    assert_eq!(read_timeout(&format!("if True:\n    {REASSIGNMENT}"), ALIAS), "30", "wrong value");
}
