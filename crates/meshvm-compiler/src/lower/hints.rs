//! Refusals of unknown names, with the alternative that the author most likely needs.

use std::collections::BTreeSet;

use ruff_python_ast::Identifier;
use ruff_text_size::TextRange;

use super::imports::{COMPILED_MEMBERS, list_modules};
use super::library::list_public_members;
use crate::source::Refusal;

const INPUT_HINT: &str = "programs have no I/O: pass data in the request, or read records with `get` and `scan`";

/// The minimum Jaro-Winkler similarity of a suggested name.
const SIMILARITY_MIN: f64 = 0.85;

fn suggest_name<'a>(name: &str, candidates: impl Iterator<Item = &'a str>) -> Option<String> {
    candidates
        .filter(|candidate| candidate.len().abs_diff(name.len()) <= 3 && candidate.len() <= 100)
        .map(|candidate| (strsim::jaro_winkler(name, candidate), candidate))
        .filter(|(similarity, _)| *similarity >= SIMILARITY_MIN)
        .max_by(|left, right| left.0.total_cmp(&right.0).then(right.1.cmp(left.1)))
        .map(|(_, candidate)| format!("did you mean `{candidate}`?"))
}

pub(super) fn refuse_undefined_name<'a>(
    name: &str,
    range: TextRange,
    visible_names: impl Iterator<Item = &'a str>,
) -> Refusal {
    let alternative = match name {
        "open" | "input" | "breakpoint" | "help" => INPUT_HINT,
        "eval" | "exec" | "compile" | "__import__" => "write the code as a function, and select functions with a dict",
        "globals" | "locals" | "dir" => "keep the values in a dict",
        "id" => "its value differs between runs of CPython: use the value itself as a dict key",
        "hash" => "its values differ from CPython's: use it only in `__hash__`, or as in `hash(a) == hash(b)`",
        "bytearray" | "memoryview" => "use `bytes` or a list of ints",
        "complex" => "use a pair of floats",
        "exit" | "quit" => "return from `main`, or raise an exception",
        "__name__" | "__file__" => "only a top-level `if __name__ == \"__main__\":` is accepted, and it is skipped",
        _ => {
            let builtins = meshvm_vm::builtin_names()
                .filter(|builtin| !builtin.starts_with('_'))
                .chain(list_public_members("builtins"))
                .map(|builtin| -> &str { builtin });
            let help = if list_members("meshvm").contains(name) {
                format!("add `from meshvm import {name}`")
            } else if list_modules().contains(&name) {
                format!("add `import {name}`")
            } else {
                suggest_name(name, visible_names.chain(builtins))
                    .unwrap_or_else(|| "define it, or use one of the builtins listed in docs/language.md".to_owned())
            };
            return Refusal::new(range, format!("name `{name}` is not defined")).with_help(help);
        }
    };
    Refusal::unsupported(range, &format!("`{name}`"), alternative)
}

pub(super) fn refuse_attribute<'a>(name: &Identifier, defined_names: impl Iterator<Item = &'a str>) -> Refusal {
    Refusal::unsupported(
        name,
        &format!("the attribute `{name}`"),
        match suggest_name(name, defined_names.chain(meshvm_vm::attribute_names().map(|name| -> &str { name }))) {
            Some(suggestion) => format!("{suggestion} For a field of a dict, write `record[\"{name}\"]`"),
            None => format!("for a field of a dict, write `record[\"{name}\"]`"),
        },
    )
}

/// Returns the names that a program can import from the library module `module`.
fn list_members(module: &str) -> BTreeSet<&'static str> {
    let natives = meshvm_vm::builtin_names().filter_map(|builtin| builtin.strip_prefix(module)?.strip_prefix('.'));
    let compiled = COMPILED_MEMBERS.into_iter().filter(|(owner, _)| *owner == module).map(|(_, name)| name);
    natives.chain(list_public_members(module)).chain(compiled).collect()
}

pub(super) fn refuse_module_member(module: &str, name: &Identifier) -> Refusal {
    let alternative = format!("`{module}` has `{}`", Vec::from_iter(list_members(module)).join("`, `"));
    Refusal::unsupported(name, &format!("`{module}.{name}`"), alternative)
}

pub(super) fn refuse_module(module: &str, range: TextRange) -> Refusal {
    let alternative = match module.split('.').next().unwrap_or(module) {
        "time" => "programs have no clock: pass the time in the request, as an int or an ISO 8601 string",
        "random" | "secrets" | "uuid" => "programs have no randomness: pass random values in the request",
        "os" | "sys" | "io" | "pathlib" | "socket" | "subprocess" | "urllib" | "http" | "requests" | "csv" => {
            INPUT_HINT
        }

        "fractions" => "use `decimal.Decimal`, or ints of the smallest unit, such as cents",
        "logging" => "use `print`: its output is part of the program's result",
        _ => &format!(
            "the program's directory has no `{}.py`; the library has `{}`",
            module.replace('.', "/"),
            list_modules().join("`, `")
        ),
    };
    Refusal::unsupported(range, &format!("the module `{module}`"), alternative)
}

/// `is_circular` tells that `module` is still being imported.
pub(super) fn refuse_own_member(module: &str, name: &Identifier, members: &[&str], is_circular: bool) -> Refusal {
    let help = match suggest_name(name, members.iter().copied()) {
        _ if is_circular => "the modules import each other: move one import into the function that needs it".to_owned(),
        suggestion => suggestion.unwrap_or_else(|| "define it at the top level of that module".to_owned()),
    };
    Refusal::new(name, format!("the module `{module}` has no member `{name}`")).with_help(help)
}

pub(super) fn refuse_async(range: TextRange) -> Refusal {
    Refusal::unsupported(range, "asynchronous code", "remove `async` and `await`: `hop()` suspends any function")
}
