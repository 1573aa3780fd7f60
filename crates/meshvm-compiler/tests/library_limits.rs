//! What the standard library does where CPython is no reference: limits, gas and refusals.

use std::collections::BTreeMap;
use std::sync::Arc;

use meshvm_vm::{Budget, Machine, Module, Outcome, Status, Step};

const IMPORTS: &str = "import hashlib, json, re\nfrom datetime import date, datetime\nfrom decimal import Decimal\n";

fn evaluate_on(machine: &mut Machine, expression: &str, gas: u64) -> Outcome {
    let source = format!(
        "{IMPORTS}def main(request):\n    try:\n        result = {expression}\n    \
         except Exception:\n        return 'caught'\n"
    );
    let module = Arc::new(Module::load(&meshvm_compiler::compile(&source).unwrap()).unwrap());
    machine.start(&module, Budget { gas, hops: 0 }, meshvm_document::NIL.into()).unwrap();
    match machine.run(&mut BTreeMap::<String, Vec<u8>>::new(), u64::MAX) {
        Step::Finished(outcome) => outcome,
        step => panic!("{expression}: {step:?}"),
    }
}

fn evaluate(expression: &str) -> Outcome {
    evaluate_on(&mut Machine::new(), expression, Budget::default().gas)
}

fn measure_gas(expression: &str) -> u64 {
    let outcome = evaluate(expression);
    assert_eq!(outcome.value.as_deref(), Some(meshvm_document::NIL), "{expression}: {:?}", outcome.error);
    outcome.usage.gas_used
}

fn assert_fatal(expression: &str, expected_type: &str, expected_text: &str) {
    let error = evaluate(expression).error.unwrap_or_else(|| panic!("{expression} did not fail"));
    assert!(error.type_name == expected_type && error.message.contains(expected_text), "{expression}: {error:?}");
}

#[test]
fn oversized_results_are_refused_before_allocation() {
    for expression in [
        "'a'.center(10**12)",
        "'a'.ljust(2**62, '😀')",
        "b'a'.zfill(10**12)",
        "'\\t'.expandtabs(10**12)",
        "'{:1000000000}'.format(1)",
        "format('a', '9000000000000000000')",
        "f'{1.5:.1000000000f}'",
        "f'{Decimal(1):.1000000000f}'",
        "'%*s' % (10**12, '')",
        "'%.*d' % (10**12, 1)",
        "bytes(10**12)",
        "(1).to_bytes(10**12)",
        "('a' * 10**6).join(['b'] * 10**6)",
        "('a' * 10**6).replace('a', 'b' * 10**6)",
        "('a' * 10**6).translate({97: 'b' * 10**6})",
        "re.sub('a', 'b' * 10**6, 'a' * 10**5)",
        "repr(['a' * 10**6] * 10**6)",
        "json.dumps(['a' * 10**6] * 10**6)",
        "json.dumps([1], indent=10**12)",
    ] {
        assert_fatal(expression, "MemoryError", "limit");
    }
}

#[test]
fn gas_grows_linearly_with_size() {
    for template in [
        "('é' * N).upper()",
        "('a,' * N).split(',')",
        "('a' * N).find('ab')",
        "(' ' * N).strip()",
        "repr([1.5] * N)",
        "json.loads(json.dumps([{'a': 1}] * N))",
        "hashlib.sha1(b'a' * N).digest()",
        "[([h.update(b'a' * 100) for _ in range(N)], h.digest()) for h in [hashlib.md5()]]",
        "re.findall(r'\\w+', 'ab ' * N)",
        "[word.match(text, index) for word, text in [(re.compile('a'), 'a' * N)] for index in range(N)]",
        "[({index} - known, {index}.isdisjoint(known)) for known in [set(range(N))] for index in range(N)]",
        // Exponential or quadratic in CPython.
        "re.match('(a+)+b', 'a' * N)",
        "re.search('a*a*b', 'a' * N)",
        "[text.find(',', index) for text in ['a,' * N] for index in range(N)]",
    ] {
        let [small, large] = ["10000", "100000"].map(|size| measure_gas(&template.replace('N', size)));
        assert!((7 * small..12 * small).contains(&large), "{template}: {small}, {large}");
    }
}

#[test]
fn the_extreme_ints_can_be_written_with_powers_of_two() {
    for expression in ["2**63 - 1 == 9223372036854775807", "-2**63 == -9223372036854775808", "(1 << 63) - 1 > 0"] {
        measure_gas(&format!("[][0] if not {expression} else None"));
    }
}

#[test]
fn search_stops_when_gas_runs_out() {
    let outcome = evaluate_on(&mut Machine::new(), "re.findall('.*[^A]|A', 'A' * 10**6)", 20_000_000);
    assert_eq!(outcome.status, Status::GasExhausted);
}

#[test]
fn gas_does_not_depend_on_cached_patterns() {
    let mut machine = Machine::new();
    let expression = "[re.match(f'a{index % 70}', 'é') for index in range(200)]";
    let [first, second] = [(); 2].map(|()| evaluate_on(&mut machine, expression, u64::MAX).usage);
    assert_eq!(first, second);
    let [one_use, many_uses] =
        [1, 100].map(|count| measure_gas(&format!("[re.match(r'\\w', 'é') for _ in range({count})]")));
    assert!(many_uses < 2 * one_use, "{one_use}, {many_uses}");
}

#[test]
fn unsupported_operations_cannot_be_caught() {
    for (expression, expected_text) in [
        (r"re.compile(r'(a)\1'[:])", "backreference"),
        ("re.compile('a(?=b)'[:])", "lookahead"),
        ("re.compile('(?<!a)b'[:])", "lookbehind"),
        ("re.compile('(a*)*'[:])", "empty string"),
        ("re.compile('(a{1000}){1000}'[:])", "automaton"),
        ("re.compile('('[:] * 1000 + ')' * 1000)", "nesting"),
        ("re.compile(b'a'[:])", "bytes patterns"),
        ("'a'.encode('utf-16')", "utf-16"),
        ("chr(0xd800)", "surrogate"),
        ("(-8) ** 0.5", "complex"),
        (r#"json.loads('"\\ud800"')"#, "surrogate"),
        ("json.loads('[' * 200 + ']' * 200)", "nested"),
        ("json.loads('1.5', parse_int=float)", "parse_int"),
        ("Decimal('1' * 200)", "192 digits"),
        ("datetime(2024, 1, 1).timestamp()", "time zone"),
        ("date(2024, 1, 1).strftime('%s')", "%s"),
    ] {
        assert_fatal(expression, "UnsupportedError", expected_text);
    }
}

#[test]
fn compiling_repeated_equal_alternatives_is_charged_and_bounded() {
    let compile_pattern = |count| format!("re.compile('(?:' + '|'.join(['ab'] * 100) + '){{{count}}}')");
    assert!(measure_gas(&compile_pattern(3000)) > 2_000_000);
    assert_fatal(&compile_pattern(6000), "UnsupportedError", "automaton");
}
