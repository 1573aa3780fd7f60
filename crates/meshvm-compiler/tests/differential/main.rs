//! Runs programs under CPython 3.11 (`python3`, or `$PYTHON`) and under the VM, and compares the result or the
//! exception type and traceback, the printed output, the hop count and the final records.
//!
//! Every file in `tests/cases`, `tests/cases/language` and `tests/programs` is picked up:
//!
//! - `NAME.py` with `main`: runs once per line `# request: JSON`, or once with `null`.
//! - `NAME.py` without `main`: each `def test_...():` is a case, and the `repr` of its return value is compared.
//! - `NAME.txt`: each line is an expression whose `repr` is compared. Lines that start with `import` or `from` apply
//!   to all expressions; blank lines and lines that start with `#` are skipped.
//!
//! All cases start with the records of `records.jsonl`. Environment variables:
//!
//! - `CASE=text` runs only the cases whose name contains `text`.
//! - `COMPARE_MESSAGES=1` also compares the messages of exceptions.
//! - `SEEDS=first..end` selects the random programs and operations.

mod cases;
mod golden;
mod reference;
mod runner;

use std::path::{Path, PathBuf};

use cases::Case;

/// The most mismatches that a failure prints.
const REPORTED_COUNT_MAX: usize = 200;

fn get_test_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(relative_path)
}

fn check_cases(cases: Vec<Case>) {
    check_cases_with_refusals(cases, 0);
}

/// Up to `refused_percent_max` of the cases may be refused for an unsupported feature.
fn check_cases_with_refusals(mut cases: Vec<Case>, refused_percent_max: usize) {
    assert!(!cases.is_empty(), "no cases found");
    if let Ok(filter) = std::env::var("CASE") {
        cases.retain(|case| case.name.contains(&filter));
    }
    let (mut mismatches, mut refusals) = (Vec::new(), Vec::new());
    for (case, expected) in cases.iter().zip(reference::run_cases(&cases)) {
        let difference = match std::panic::catch_unwind(|| runner::run_case(case)) {
            Ok(Ok(actual)) if actual.is_refusal() => {
                refusals.extend(
                    expected.describe_difference(&actual).map(|difference| format!("{}\n{difference}", case.name)),
                );
                None
            }
            Ok(Ok(actual)) if case.has_inserted_hops => {
                expected.describe_difference(&reference::Observation { hop_count: expected.hop_count, ..actual })
            }
            Ok(Ok(actual)) => expected.describe_difference(&actual),
            Ok(Err(message)) if message.contains("is not supported in a regular expression") => {
                refusals.push(message);
                None
            }
            Ok(Err(message)) => Some(message),
            Err(_) => Some("panicked".to_owned()),
        };
        mismatches.extend(difference.map(|difference| format!("{}\n{difference}", case.name)));
    }
    let refused_count = refusals.len();
    if refused_count * 100 > refused_percent_max * cases.len() {
        mismatches.append(&mut refusals);
    }
    let report = mismatches[..mismatches.len().min(REPORTED_COUNT_MAX)].join("\n\n");
    assert!(mismatches.is_empty(), "{report}\n\n{} of {} cases differ", mismatches.len(), cases.len());
    println!("{} cases agree, {refused_count} are refused", cases.len() - refused_count);
}

#[test]
fn cases_match_cpython() {
    check_cases(cases::load_directory(&get_test_path("cases")));
}

#[test]
fn cases_match_cpython_with_a_hop_before_every_statement() {
    check_cases(reference::insert_hops(&cases::load_directory(&get_test_path("cases/language"))));
}

#[test]
fn language_cases_match_cpython() {
    check_cases(cases::load_directory(&get_test_path("cases/language")));
}

#[test]
fn realistic_programs_match_cpython() {
    check_cases(cases::load_directory(&get_test_path("programs")));
}

#[test]
fn documented_examples_match_cpython() {
    let examples = [include_str!("../../../../docs/language.md"), include_str!("../../../../docs/library.md")]
        .into_iter()
        .flat_map(|page| page.split("```python\n").skip(1));
    let build_case = |text: &str| {
        let (source, _) = text.split_once("```").unwrap();
        Case { name: source.to_owned(), source: source.to_owned(), request: "null".to_owned(), ..Case::default() }
    };
    check_cases(examples.map(build_case).collect());
}

#[test]
fn random_programs_match_cpython() {
    check_cases(reference::generate_cases("generate_programs.py"));
}

#[test]
fn random_operations_match_cpython() {
    check_cases(reference::generate_cases("generate_operations.py"));
}

#[test]
fn random_library_calls_match_cpython() {
    check_cases_with_refusals(reference::generate_cases("generate_library_calls.py"), 4);
}

#[test]
fn valid_python_never_raises_a_catchable_type_or_attribute_error() {
    let cases = reference::generate_cases("generate_valid_uses.py");
    let accepted: Vec<_> = cases.iter().filter(|case| meshvm_compiler::compile(&case.source).is_ok()).collect();
    assert!(accepted.len() > 1000, "only {} cases compile", accepted.len());
    let describe_caught_error = |case: &&Case| {
        let message = runner::run_case(case).unwrap().value.filter(|value| value != "null")?;
        Some(format!("{}: {message}", case.name))
    };
    let caught_errors: Vec<_> = accepted.iter().filter_map(describe_caught_error).collect();
    assert!(caught_errors.is_empty(), "{}", caught_errors.join("\n"));
}

#[test]
fn random_module_calls_match_cpython() {
    check_cases(reference::generate_cases("generate_module_calls.py"));
}

#[test]
fn random_imports_match_cpython_or_are_refused() {
    let mut cases = reference::generate_cases("generate_imports.py");
    let generated_count = cases.len();
    cases.retain(|case| meshvm_compiler::compile_with_modules(&case.source, &case.modules).is_ok());
    assert!(cases.len() * 2 > generated_count, "only {} of {generated_count} cases compile", cases.len());
    check_cases_with_refusals(cases, 10);
}

#[test]
fn mutation_during_iteration_matches_cpython() {
    check_cases(reference::generate_cases("generate_mutated_iterations.py"));
}

#[test]
fn random_uses_of_the_request_match_cpython() {
    check_cases(reference::generate_cases("generate_request_uses.py"));
}

#[test]
fn repeated_builtins_see_all_items_of_every_iterable() {
    check_cases(reference::generate_cases("generate_iterable_uses.py"));
}

#[test]
fn partial_iteration_matches_cpython_in_a_program_with_classes() {
    let mut cases = cases::load_directory(&get_test_path("cases"));
    cases.retain(|case| case.name.starts_with("partial_iteration.py"));
    cases.iter_mut().for_each(|case| case.source.push_str("class Parcel: pass\n"));
    check_cases(cases);
}
