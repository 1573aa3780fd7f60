use meshvm_vm::{Budget, Status, Step};

use crate::new_runner;
use crate::support::{Runner, format_result, parse_json};

#[test]
fn gas_exhaustion_is_not_caught_and_runs_no_finally() {
    let mut runner = new_runner(
        "
        hop('a')
        try:
            while True: pass
        except BaseException:
            put('caught', 1)
        finally:
            put('finally', 1)
    ",
    );
    runner.budget.gas = 10_000;
    let outcome = runner.run("null");
    assert_eq!(format_result(&outcome), "GasExhausted: the gas budget of 10000 ran out at line 5");
    assert_eq!((outcome.status, outcome.usage.gas_used, outcome.usage.write_count), (Status::GasExhausted, 10_000, 0));
    let error = outcome.error.unwrap();
    assert_eq!((error.limit, error.partition.as_deref()), (Some(10_000), Some("a")));
    assert!(runner.partitions["a"].is_empty());
}

#[test]
fn every_budget_below_the_cost_is_exhausted_and_counts_its_writes() {
    let mut runner = new_runner(
        "
        for index in range(3):
            hop('a')
            put(f'{index}', sorted(str(item) for item in range(4)))
            try:
                put_many({f'{index}x': 1, f'{index}y': 1 // index})
            except ZeroDivisionError:
                print('zero')
        return len(scan())
    ",
    );
    let cost = runner.run("null").usage.gas_used;
    for gas in 0..=cost {
        runner.budget.gas = gas;
        runner.partitions.clear();
        let outcome = runner.run("null");
        assert_eq!(outcome.status, if gas == cost { Status::Completed } else { Status::GasExhausted }, "gas {gas}");
        assert_eq!(outcome.usage.gas_used, gas);
        assert_eq!(outcome.usage.write_count as usize, runner.partitions.get("a").map_or(0, |records| records.len()));
        assert_eq!(outcome.usage.hop_count as usize, runner.states.len());
    }
}

#[test]
fn hop_beyond_the_budget_is_not_taken() {
    let mut runner = new_runner(
        "
        for index in range(5):
            try:
                hop(f'p{index}')
            except BaseException:
                return 'caught'
    ",
    );
    runner.budget.hops = 3;
    let outcome = runner.run("null");
    assert_eq!(format_result(&outcome), "HopsExhausted: the hop budget of 3 ran out at line 5");
    assert_eq!((outcome.status, outcome.usage.hop_count), (Status::HopsExhausted, 3));
    assert_eq!(outcome.error.unwrap().partition.as_deref(), Some("p2"));
    runner.budget.hops = 5;
    assert_eq!(runner.run("null").status, Status::Completed);
}

#[test]
fn gas_grows_with_the_size_of_the_work() {
    let setup = "text = 'a' * request; items = [0.5] * request; table = dict.fromkeys(range(request)); hop('a')";
    let statements = [
        "text + text",
        "text * 2",
        "text == text[1:] + 'a'",
        "text < text",
        "'b' in text",
        "{text: 1, 1: 1, **dict.fromkeys(range(20))}",
        "text[::2]",
        "items + items",
        "items * 2",
        "items[1:]",
        "items == items[:]",
        "1 in items",
        "items.insert(1, 0)",
        "items.reverse()",
        "items.sort()",
        "sum(items)",
        "max(items)",
        "{tuple(items)}",
        "table.copy()",
        "table.keys() - []",
        "put('key', items)",
        "put('key', text)",
        "str(items)",
        "return items",
    ];
    for statement in statements {
        let get_cost = |size: &str| {
            let run = |statement| new_runner(&format!("{setup}; kept = text, items, table; {statement}")).run(size);
            let outcome = run(statement);
            assert_eq!(outcome.error, None);
            outcome.usage.gas_used - run("pass").usage.gas_used
        };
        let (small_cost, large_cost) = (get_cost("10000"), get_cost("100000"));
        assert!(large_cost > 5 * small_cost, "{statement} costs {small_cost} and {large_cost}");
    }
}

#[test]
fn exponential_work_on_shared_objects_exhausts_gas() {
    for statement in ["left == right", "left < right", "{left}", "repr(left)", "isinstance(1, left)"] {
        let mut runner = new_runner(&format!(
            "
            left = right = ()
            for _ in range(100):
                left, right = (left, left), (right, right)
            {statement}
        "
        ));
        runner.budget.gas = 1_000_000;
        assert_eq!(runner.run("null").status, Status::GasExhausted, "{statement}");
    }
}

#[test]
fn long_stop_yields_after_each_slice() {
    let mut runner = new_runner("return sum(index for index in range(100_000))");
    runner.machine.start(&runner.module, Budget::default(), parse_json("null")).unwrap();
    let mut yield_count = 0;
    let outcome = loop {
        match runner.machine.run(&mut crate::support::Partition::new(), 1000) {
            Step::Finished(outcome) => break outcome,
            _ => yield_count += 1,
        }
    };
    assert_eq!(format_result(&outcome), "4999950000");
    assert!(outcome.usage.gas_used / 1000 - yield_count <= 1, "{yield_count} yields for {:?}", outcome.usage);
}

/// Under a shared lock, the adds of other programs can change the ints before this program commits.
#[test]
fn gas_of_add_does_not_depend_on_the_ints_of_its_record() {
    let mut runner = new_runner("hop('a'); add('key', 'count', 100); add('key', 'count', 100); hop('b')");
    let gas_counts = [0, 127, -40_000, 1 << 32, i64::MIN].map(|value| {
        let record = parse_json(&format!(r#"{{"other": {value}, "items": [1], "count": {value}}}"#));
        runner.partitions.entry("a".to_owned()).or_default().insert("key".to_owned(), record.to_vec());
        let gas_used = runner.run("null").usage.gas_used;
        let expected = parse_json(&format!(r#"{{"other": {value}, "items": [1], "count": {}}}"#, value + 200));
        assert_eq!(runner.partitions["a"]["key"], expected);
        gas_used
    });
    assert_eq!(gas_counts, [gas_counts[0]; 5]);
}

#[test]
fn write_limit_of_an_atomic_program_does_not_depend_on_the_ints_of_a_record() {
    let mut runner = Runner::new(
        "from meshvm import add, atomic, hop\n@atomic\ndef main(_):\n hop('a')\n for _ in range(64): add('key', 'count', 1)",
    );
    let statuses = [0_i64, 1 << 32].map(|value| {
        let record = parse_json(&format!(r#"{{"count": {value}, "text": "{}"}}"#, "x".repeat((256 << 10) - 56)));
        runner.partitions.entry("a".to_owned()).or_default().insert("key".to_owned(), record.to_vec());
        runner.run("null").status
    });
    assert_eq!(statuses[0], statuses[1], "the ints decide whether the stop exceeds its limit");
}

#[test]
fn message_of_a_large_exception_does_not_depend_on_the_gas_reserve() {
    let mut runner = Runner::new("def main(request):\n    raise ValueError(['x' * 1000] * 10_000)");
    let expected = runner.run("null");
    runner.start("null");
    let interruption = meshvm_vm::Interruption::Flag(Default::default());
    let step = runner.machine.run_until_interrupted(&mut std::collections::BTreeMap::new(), 1000, interruption);
    let Some(meshvm_vm::Step::Finished(actual)) = step else { panic!("the program must end") };
    assert_eq!(actual.error, expected.error);
}
