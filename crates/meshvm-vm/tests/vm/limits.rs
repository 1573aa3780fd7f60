use meshvm_vm::limits::{MEMORY_BYTES_MAX, OUTPUT_BYTES_MAX};
use meshvm_vm::{Budget, Status, Step};

use crate::support::{Partition, Runner, format_result, parse_json};
use crate::{evaluate, new_runner};

#[track_caller]
fn assert_starts_with(actual: &str, expected_prefix: &str) {
    assert!(actual.starts_with(expected_prefix), "expected {expected_prefix:?}, got {actual:?}");
}

#[test]
fn sizes_are_accepted_up_to_their_limits() {
    let cases = [
        ("hop('p' * request)", 512, 1, "ValueError: partition has 513 bytes, and the limit is 512"),
        ("hop('a'); put('k' * request, 1)", 1024, 1, "ValueError: key has 1025 bytes, and the limit is 1024"),
        (
            "hop('a'); put('k', 'v' * request)",
            (4 << 20) - 5,
            1,
            "ValueError: the encoded value exceeds the limit of 4194304",
        ),
        (
            "return 'v' * request",
            (8 << 20) - 5,
            1,
            "ValueError: invalid return value of main: the encoded value exceeds",
        ),
        (
            "text = 'v' * request; hop('a'); text[0]",
            (8 << 20) - 400,
            400,
            "MemoryError: the state of the program at this hop",
        ),
        ("text = 'v' * request; text[0]", MEMORY_BYTES_MAX - 1000, 1000, "MemoryError: the program needs more than"),
        (
            "hop('a'); [put(f'{index}', 'v' * 3_000_000) for index in range(request)]",
            5,
            1,
            "ValueError: the writes of one stop",
        ),
        ("descend = lambda depth: depth and descend(depth - 1); descend(request)", 997, 1, "RecursionError"),
    ];
    for (body, accepted_size, excess, expected_error) in cases {
        let mut runner = new_runner(body);
        assert_eq!(runner.run(&accepted_size.to_string()).error, None, "{body}");
        assert_starts_with(&format_result(&runner.run(&(accepted_size + excess).to_string())), expected_error);
    }
}

#[test]
fn documents_nest_at_most_128_deep() {
    let mut runner = new_runner(
        "
        value = 1
        for _ in range(127):
            value = [value]
        hop('a')
        put('key', value)
        value = get('key')
        for _ in range(request):
            value = [value]
        put('key', value)
    ",
    );
    assert_eq!(runner.run("1").error, None);
    meshvm_document::validate(&runner.partitions["a"]["key"]).unwrap();
    assert_eq!(format_result(&runner.run("2")), "ValueError: the value is circular or nested more than 128 deep");
}

#[test]
fn write_that_raises_does_not_happen() {
    let mut runner = new_runner(
        "
        hop('a')
        put('counter', {'count': 9223372036854775807})
        failure_count = 0
        for write in [
            lambda: put('key', {1}),
            lambda: put_many({'first': 1, 'second': b''}),
            lambda: put_many({'first': 1, 2: 1}),
            lambda: put_many({f'{index}': 'v' * 3_000_000 for index in range(6)}),
            lambda: add('counter', 'count', 1),
            lambda: add('key', 'count', 1.5),
            lambda: delete(None),
        ]:
            try:
                write()
            except (TypeError, ValueError, OverflowError):
                failure_count += 1
        return failure_count, scan()
    ",
    );
    let outcome = runner.run("null");
    assert_eq!(format_result(&outcome), r#"[7,[["counter",{"count":9223372036854775807}]]]"#);
    assert_eq!(outcome.usage.write_count, 1);
}

#[test]
fn memory_error_is_not_caught_and_keeps_the_output() {
    for statement in
        ["items.append('v' * 100_000)", "items.append([0] * 10_000)", "items += [0] * 10**12", "list(range(10**12))"]
    {
        let outcome = new_runner(&format!(
            "
            print('before')
            hop('a')
            items = []
            try:
                while True:
                    {statement}
            except BaseException:
                return 'caught'
        "
        ))
        .run("null");
        assert_starts_with(&format_result(&outcome), "MemoryError: the program needs more than the limit of 67108864");
        assert_eq!(outcome.output, "before\n");
    }
}

#[test]
fn garbage_is_collected_within_a_stop() {
    let mut runner = new_runner(
        "
        kept = {}
        for index in range(300_000):
            kept[index % 100] = [f'{index}' * 20, {'index': index}]
        return kept[99][1]
    ",
    );
    runner.machine.start(&runner.module, Budget::default(), parse_json("null")).unwrap();
    let outcome = loop {
        assert!(runner.machine.memory_bytes() < 2 << 20);
        if let Step::Finished(outcome) = runner.machine.run(&mut Partition::new(), 10_000) {
            break outcome;
        }
    };
    assert_eq!(format_result(&outcome), r#"{"index":299999}"#);
}

#[test]
fn idle_machine_releases_large_buffers() {
    let mut runner = new_runner("return len([0] * 1_000_000)");
    assert_eq!(format_result(&runner.run("null")), "1000000");
    assert_eq!(runner.machine.memory_bytes(), 0);
}

#[test]
fn appending_to_a_str_and_popping_from_the_front_take_linear_gas() {
    let mut runner = new_runner(
        "
        text, queue = '', list(range(request))
        while queue:
            text += f'{queue.pop(0) % 10},'
        return len(text), text[-4:]
    ",
    );
    let (small, large) = (runner.run("20000"), runner.run("200000"));
    assert_eq!(format_result(&large), r#"[400000,"8,9,"]"#);
    assert!(large.usage.gas_used < 12 * small.usage.gas_used, "{:?} and {:?}", small.usage, large.usage);
}

#[test]
fn deep_and_cyclic_data_do_not_overflow_the_native_stack() {
    let setup = "
        left, right, iterator = (), (), iter([1])
        for _ in range(50_000):
            left, right, iterator = (left,), (right,), zip(iterator)
        first, second = [], {}
        first.append(first)
        second[0] = second
        hop('a')
        STATEMENT
    ";
    let statements = ["left == right", "left < right", "{left}", "repr(left)", "next(iterator)"];
    for statement in statements {
        assert_starts_with(&evaluate(&setup.replace("STATEMENT", statement)), "RecursionError");
    }
    let cyclic_comparison = "other = {}; other[0] = other; other == second";
    assert_starts_with(&evaluate(&setup.replace("STATEMENT", cyclic_comparison)), "RecursionError");
    assert_starts_with(&evaluate(&setup.replace("STATEMENT", "return first")), "ValueError: invalid return value");
}

#[test]
fn output_is_kept_across_hops_and_truncated_once() {
    let mut runner = new_runner(
        "
        for index in range(request):
            print(index, 'é' * 1000, sep='')
            hop('a')
    ",
    );
    assert_eq!(runner.run("2").output, format!("0{0}\n1{0}\n", "é".repeat(1000)));
    let output = runner.run("100").output;
    let kept = output.strip_suffix("\n[output truncated]\n").unwrap();
    assert!((OUTPUT_BYTES_MAX - 1..=OUTPUT_BYTES_MAX).contains(&kept.len()) && !kept.contains('['));
}

#[test]
fn uncaught_exception_has_a_traceback() {
    let source = "from meshvm import hop\ndef divide(n):\n    return 1 // n\ndef main(request):\n    try:\n        hop('a')\n        \
                  return sorted([0], key=divide)\n    finally:\n        hop('b')\n";
    let outcome = Runner::new(source).run("null");
    assert_eq!((outcome.status, outcome.usage.hop_count), (Status::Failed, 2));
    let error = outcome.error.unwrap();
    let frames: Vec<_> = error.traceback.iter().map(|frame| (frame.function.as_str(), frame.line)).collect();
    assert_eq!((error.type_name.as_str(), frames), ("ZeroDivisionError", vec![("main", 7), ("divide", 3)]));
}

#[test]
fn replacing_keys_during_iteration_is_an_error_that_is_not_caught() {
    let body = "
        table = {'a': 1, 'b': 2, 'c': 3}
        try:
            for key in table:
                table[key * 2] = table.pop(key)
        except Exception:
            return 'caught'
    ";
    assert_starts_with(&evaluate(body), "UnsupportedError: dictionary keys changed during iteration");
}

#[test]
fn garbage_is_collected_within_a_builtin() {
    let cases = [
        ("len(sum([[i] * 10 for i in range(2000)], []))", "20000"),
        ("sum([(str(i),) * 10 for i in range(2000)], ())[-1]", r#""1999""#),
        ("max(zip(*[range(2_000_000)] * 10))[0]", "1999999"),
        ("all(zip(*[range(2_000_000)] * 10))", "true"),
        ("0 in zip(*[range(2_000_000)] * 10)", "false"),
        ("dict(zip('ab' * 1_000_000, zip(*[range(2_000_000)] * 10)))['a'][0]", "1999998"),
    ];
    for (expression, expected) in cases {
        assert_eq!(evaluate(&format!("return {expression}")), expected);
    }
}

#[test]
fn state_counts_neither_shared_strs_nor_spare_capacity_nor_the_input() {
    assert_eq!(evaluate("items = [str(12345678)] * 600000; hop('a'); return items[-1]"), r#""12345678""#);
    for length in (750_000..1_040_000).step_by(70_000) {
        let body = format!("items = [i for i in range({length})]; hop('a'); items.append(1); return len(items)");
        assert_eq!(evaluate(&body), (length + 1).to_string());
    }
    let request = format!(r#"{{"kept": "{}", "dropped": "{}"}}"#, "k".repeat(1_900_000), "d".repeat(6_100_000));
    let body = "kept = request['kept']; hop('a'); items = [0] * 850_000; hop('a'); return kept[-1], len(items)";
    assert_eq!(format_result(&new_runner(body).run(&request)), r#"["k",850000]"#);
}

#[test]
fn big_ints_are_metered_and_bounded() {
    let mut runner = new_runner("value = (1 << request) - 1; return (value * value).bit_length()");
    let (small, large) = (runner.run("5000"), runner.run("500000"));
    assert_eq!(format_result(&large), "1000000");
    assert!(large.usage.gas_used > 1000 * small.usage.gas_used);
    for expression in ["1 << 2**70", "3 ** 2**70", "2 ** 2**20"] {
        assert_starts_with(&evaluate(expression), "MemoryError: an int exceeds the limit of 1048576 bits");
    }
    assert_starts_with(&evaluate("return 2**63"), "OverflowError: invalid return value of main");
    assert_starts_with(&evaluate("hop('a'); put('k', [2**63])"), "OverflowError: a stored or returned int");
    assert_starts_with(&evaluate("range(2**63)"), "UnsupportedError");
}

#[test]
fn walking_through_a_str_that_is_not_ascii_takes_linear_gas() {
    let mut runner =
        new_runner("text = 'é;' * request; return len([text[text.index(';', i)] for i in range(len(text))])");
    let (small, large) = (runner.run("2000"), runner.run("20000"));
    assert_eq!(format_result(&large), "40000");
    assert!(large.usage.gas_used < 11 * small.usage.gas_used, "{:?} and {:?}", small.usage, large.usage);
}
