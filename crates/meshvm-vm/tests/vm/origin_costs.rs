//! The gas and memory that ordinary programs pay for the origins of their values.

use crate::support::{Runner, format_result, measure_heap};

const HEADER: &str = "
from collections import Counter
from meshvm import ConflictError, delete, get, hop, put, put_many, scan

def main(request):
    hop('a')";

/// The gas of `body`, divided by that of the same program with half as many records.
fn measure_gas_growth(body: &str) -> f64 {
    let [small, large] = [2000, 4000].map(|record_count| {
        let outcome = Runner::new(&format!("{HEADER}{body}")).run(&record_count.to_string());
        assert!(outcome.error.is_none(), "{outcome:?}");
        outcome.usage.gas_used as f64
    });
    large / small
}

#[test]
fn draining_a_queue_with_scans_takes_linear_gas() {
    let body = "
    put_many({f'queue/{index:05}': {'id': index} for index in range(request)})
    taken = []
    while page := scan('queue/', limit=1):
        delete(page[0][0])
        taken.append(page[0][1])
        if len(taken) % 500 == 0:
            hop('a')
    put('archive', taken)";
    assert!(measure_gas_growth(body) < 2.5, "{}", measure_gas_growth(body));
}

#[test]
fn combining_two_accumulators_for_each_record_takes_linear_gas() {
    let body = "
    put_many({str(index): {'count': index} for index in range(request)})
    received, shipped, total = Counter(), Counter(), Counter()
    for index in range(request):
        (received if index % 2 else shipped).update(get(str(index)))
        total.update(received - shipped)
        if index % 500 == 0:
            hop('a')
    put('total', total)";
    assert!(measure_gas_growth(body) < 2.5, "{}", measure_gas_growth(body));
}

/// With how many of two changed records the last of `sum_count` sums of two accumulators conflicts.
fn count_conflicts_of_sum(sum_count: usize) -> String {
    let body = "
    put_many({str(index): {'count': 1} for index in range(4000)})
    halves = [Counter(), Counter()]
    for index in range(4000):
        halves[index % 2].update(get(str(index)))
    for _ in range(request):
        total = halves[0] + halves[1]
    put_many({'100': {}, '101': {}})
    hop('a')
    conflict_count = 0
    for key in ['100', '101']:
        try:
            put(key, total)
        except ConflictError:
            conflict_count += 1
    return conflict_count";
    format_result(&Runner::new(&format!("{HEADER}{body}")).run(&sum_count.to_string()))
}

#[test]
fn sum_of_two_accumulators_is_checked_against_the_records_of_both() {
    assert_eq!(count_conflicts_of_sum(1), "2");
}

#[test]
#[should_panic(expected = "lost update")]
fn repeated_sum_of_two_accumulators_is_checked_against_the_records_of_both() {
    assert_eq!(count_conflicts_of_sum(3), "2", "lost update");
}

#[test]
fn origins_of_dicts_that_only_views_reach_do_not_fill_the_state() {
    for view in ["keys", "values", "items"] {
        let body = format!(
            "
    put_many({{str(index): {{'count': index}} for index in range(10_000)}})
    dicts, text = [{{}} for _ in range(10)], 'x' * 8_200_000
    for index in range(10_000):
        dicts[index % 10].update(get(str(index)))
    dicts = [merged.{view}() for merged in dicts]
    hop('a')
    return len(dicts), len(text)"
        );
        assert_eq!(format_result(&Runner::new(&format!("{HEADER}{body}")).run("null")), "[10,8200000]", "{view}");
    }
}

#[test]
fn origins_of_a_small_value_leave_the_memory_to_a_later_stop() {
    let body = "
    latest = {}
    for batch in range(6):
        put_many({f'{batch}/{index}': {'count': index} for index in range(20_000)})
        for _, record in scan(f'{batch}/'):
            latest.update(record)
        hop('a')
    text = 'x' * 62_000_000
    for _ in range(20):
        garbage = 'y' * (2_000_000 + len(latest))
    return len(latest), len(text)";
    assert_eq!(format_result(&Runner::new(&format!("{HEADER}{body}")).run("null")), "[1,62000000]");
}

#[test]
fn keys_of_origins_do_not_exceed_the_memory_of_a_stop() {
    let body = "
    for batch in range(20):
        put_many({f'{batch * 1000 + index:0500}': {'kg': 1} for index in range(1000)})
        hop('a')
    text, values, last = 'x' * 58_000_000, [], None
    while page := scan(start_after=last, limit=100):
        values += [value for _, value in page]
        last = page[-1][0]
    for _ in range(100):
        garbage = 'y' * (1_000_000 + len(values))
    put('count', len(values))
    return len(values), len(text)";
    assert_eq!(format_result(&Runner::new(&format!("{HEADER}{body}")).run("null")), "[20000,58000000]");
}

#[test]
fn call_of_a_builtin_method_by_its_type_costs_about_as_much_as_one_by_super() {
    let [by_type, by_super] = ["dict.__getitem__(self, key)", "super().__getitem__(key)"].map(|call| {
        let source = format!(
            "class Table(dict):\n    def __getitem__(self, key):\n        return {call}\n\
             def main(request):\n    table = Table(a=1)\n    return sum(table['a'] for _ in range(1000))"
        );
        Runner::new(&source).run("null").usage.gas_used
    });
    assert!(by_type < by_super * 5 / 4, "{by_type} and {by_super}");
}

#[test]
fn call_of_a_builtin_method_by_its_type_needs_no_library_call_for_any_receiver() {
    let measure_gas = |call: &str| {
        let source = format!(
            "class Tariff: pass\ndef main(request):\n    tariff = Tariff()\n    tariff.rates = rates = {{'kg': 1}}\n    \
             for _ in range(1000):\n        {call}"
        );
        let outcome = Runner::new(&source).run("null");
        assert!(outcome.error.is_none(), "{outcome:?}");
        outcome.usage.gas_used
    };
    let variable_gas = measure_gas("dict.__getitem__(rates, 'kg')");
    for call in ["dict.__getitem__(tariff.rates, 'kg')", "object.__eq__(tariff, tariff)"] {
        assert!(measure_gas(call) < 2 * variable_gas, "{call}: {} and {variable_gas}", measure_gas(call));
    }
}

#[test]
fn call_of_a_builtin_method_by_its_type_evaluates_all_arguments_before_it_checks_the_receiver() {
    let body = "
    calls = []
    try:
        dict.__getitem__(calls, calls.append(1))
    except TypeError:
        table = {1: 'first'}
        return calls, dict.__getitem__(table, len(table := {1: 'second'})), dict.__getitem__({None: 2}, hop('b'))";
    assert_eq!(format_result(&Runner::new(&format!("{HEADER}{body}")).run("null")), r#"[[1],"first",2]"#);
}

/// Merges 20,000 records into `group_count` dicts of one entry. Returns the bytes of the largest state, and with how many of
/// three changed records the last dict and two other copies conflict.
fn merge_into_groups(group_count: usize) -> (usize, String) {
    let body = "
    put_many({'list': [0], 'dict': {'count': 0}})
    small, medium, groups = [*get('list')], Counter(get('dict')), [{} for _ in range(request)]
    for batch in range(20):
        put_many({f'{batch}/{index}': {'count': index} for index in range(1000)})
        for index, (_, record) in enumerate(scan(f'{batch}/')):
            groups[index % request].update(record)
            if index < 2:
                medium.update(record)
        hop('a')
    conflict_count = 0
    for key, value in ('list', small), ('dict', medium), ('0/799', groups[-1]):
        put(key, None)
        try:
            put(key, value)
        except ConflictError:
            conflict_count += 1
    return conflict_count";
    let mut runner = Runner::new(&format!("{HEADER}{body}"));
    let result = format_result(&runner.run(&group_count.to_string()));
    (runner.states.iter().map(measure_heap).max().unwrap(), result)
}

#[test]
fn small_values_share_one_limit_of_origins_and_those_with_few_keep_theirs() {
    let (byte_count, conflict_count) = merge_into_groups(40);
    assert!(byte_count < 900_000, "{byte_count}");
    assert!(["2", "3"].contains(&conflict_count.as_str()), "{conflict_count}");
}

#[test]
#[should_panic(expected = "lost update")]
fn each_of_many_small_values_is_checked_against_its_records() {
    assert_eq!(merge_into_groups(40).1, "3", "lost update");
}

#[test]
#[should_panic(expected = "state is large")]
fn origins_of_a_small_value_leave_the_state_small() {
    let (byte_count, _) = merge_into_groups(1);
    assert!(byte_count < 64 << 10, "state is large: {byte_count} bytes");
}

#[test]
fn origins_of_many_small_values_leave_the_memory_to_a_later_stop() {
    let body = "
    groups = [{} for _ in range(40)]
    for batch in range(6):
        put_many({f'{batch}/{index}': {'count': index} for index in range(20_000)})
        for index, (_, record) in enumerate(scan(f'{batch}/')):
            groups[index % 40].update(record)
        hop('a')
    text = 'x' * 62_000_000
    for _ in range(20):
        garbage = 'y' * (2_000_000 + len(groups))
    return len(groups), len(text)";
    assert_eq!(format_result(&Runner::new(&format!("{HEADER}{body}")).run("null")), "[40,62000000]");
}

#[test]
fn shared_origins_and_those_of_values_with_few_records_stay_at_a_hop() {
    for (record_count, group_count, copy_count) in [(4000, 1, 100), (20_000, 2000, 0)] {
        let body = format!(
            "
    put_many({{str(index): {{'count': 1}} for index in range({record_count})}})
    groups = [Counter() for _ in range({group_count})]
    for index in range({record_count}):
        groups[index % {group_count}].update(get(str(index)))
    groups += [Counter(groups[0]) for _ in range({copy_count})]
    put('3999', None)
    hop('a')
    put('3999', groups[-1])"
        );
        let result = format_result(&Runner::new(&format!("{HEADER}{body}")).run("null"));
        assert!(result.starts_with("ConflictError"), "{record_count}: {result}");
    }
}

#[test]
#[should_panic(expected = "lost update")]
fn running_sum_of_two_small_accumulators_is_checked_against_the_records_of_both() {
    let body = "
    put_many({str(index): {'count': 1} for index in range(301)})
    halves = [Counter(), Counter()]
    for index in range(301):
        halves[index % 2].update(get(str(index)))
        total = halves[0] + halves[1]
    put('51', {})
    hop('a')
    put('51', total)";
    let result = format_result(&Runner::new(&format!("{HEADER}{body}")).run("null"));
    assert!(result.starts_with("ConflictError"), "lost update");
}

#[test]
#[should_panic(expected = "MemoryError")]
fn small_copies_of_records_take_no_more_state_than_without_put() {
    let body = "
    rows = []
    for batch in range(11):
        put_many({f'{batch}/{index}': {'id': index, 'w': 1} for index in range(10_000)})
        rows += [list(record.items()) for _, record in scan(f'{batch}/')]
        hop('a')
    return len(rows)";
    assert_eq!(format_result(&Runner::new(&format!("{HEADER}{body}")).run("null")), "110000");
}

#[test]
#[should_panic(expected = "state is large")]
fn kept_records_take_no_more_state_than_without_put() {
    let [with_put, without_put] = ["put", "update"].map(|function| {
        let mut runner = Runner::new(&format!(
            "
from meshvm import hop, scan, {function} as write
def main(request):
    hop('a')
    kept = [record for _, record in scan()]
    hop('b')
    write('summary', {{'count': len(kept)}})"
        ));
        runner.partitions.insert("a".to_owned(), crate::support::new_manifest(200));
        runner.run("null");
        measure_heap(&runner.states[1])
    });
    assert!(with_put <= without_put, "state is large: {with_put} bytes instead of {without_put}");
}
