//! The gas and memory that ordinary programs pay for the detection of conflicts.

use crate::copies::MERGES;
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

#[test]
fn merged_dicts_that_only_views_reach_do_not_fill_the_state() {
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
fn merging_records_takes_bounded_gas_for_each_and_a_small_state() {
    const RECORD_COUNT: u64 = 5000;
    let sum = ("Counter()", "{'count': 1}", "merged.update(record)");
    for ((empty, record, merge), pass_count) in MERGES.into_iter().chain([sum]).zip([3, 3, 3, 3, 1]) {
        let mut runner = Runner::new(&format!(
            "{HEADER}
    put_many({{str(index): {record} for index in range({RECORD_COUNT})}})
    merged = {empty}
    for _, record in scan() * {pass_count}:
        {merge}
    hop('a')
    return merged"
        ));
        let outcome = runner.run("null");
        assert!(outcome.error.is_none() && outcome.usage.gas_used < 1000 * RECORD_COUNT, "{merge}: {outcome:?}");
        let byte_count = runner.states[1].image.len();
        assert!(byte_count < 4096, "{merge}: {byte_count}");
    }
}

#[test]
fn small_merged_values_leave_the_memory_to_a_later_stop() {
    let body = "
    groups = [{} for _ in range(request)]
    for batch in range(6):
        put_many({f'{batch}/{index}': {'count': index} for index in range(20_000)})
        for index, (_, record) in enumerate(scan(f'{batch}/')):
            groups[index % request].update(record)
        hop('a')
    text = 'x' * 62_000_000
    for _ in range(20):
        garbage = 'y' * (2_000_000 + len(groups))
    return len(groups), len(text)";
    for group_count in ["1", "40"] {
        let outcome = Runner::new(&format!("{HEADER}{body}")).run(group_count);
        assert_eq!(format_result(&outcome), format!("[{group_count},62000000]"));
    }
}

#[test]
fn keys_of_kept_records_do_not_exceed_the_memory_of_a_stop() {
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

#[test]
fn small_value_from_many_records_does_not_exceed_the_state_limit() {
    let body = "
    top = []
    for batch_index in range(12):
        hop(str(batch_index))
        put_many({str(index): [batch_index + index] for index in range(20_000)})
        for _, values in scan():
            top = sorted(top + values)[-3:]
    hop('a')
    put('top', top)
    return top";
    assert_eq!(crate::interleaving::evaluate(body), "[20009,20009,20010]");
}

#[test]
fn writing_among_many_scanned_ranges_takes_linear_gas() {
    let body = "
    for index in range(request):
        scan(f'order/{index}/')
        put(f'order/{index}/line', index)
    hop('a')
    for index in range(request):
        put(f'order/{index}/total', index)";
    assert!(measure_gas_growth(body) < 2.5, "{}", measure_gas_growth(body));
}

#[test]
fn scanned_range_is_validated_once_per_stop() {
    let body = "
    put_many({str(index): 0 for index in range(request)})
    scan()
    hop('a')
    for index in range(request):
        put(str(index), 1)";
    assert!(measure_gas_growth(body) < 2.5, "{}", measure_gas_growth(body));
}

#[test]
fn writing_among_many_overlapping_ranges_takes_linear_gas() {
    let body = "
    for index in range(request):
        put(f'{index:05}', 0)
        scan(start_after=f'{index - 3:05}')
    hop('a')
    put(f'{request:05}', 0)";
    assert!(measure_gas_growth(body) < 2.5, "{}", measure_gas_growth(body));
}

/// Each stop carries the reads of the earlier ones, so this bounds the gas per stop and earlier read.
#[test]
fn returning_to_a_partition_costs_little_for_each_earlier_read() {
    const STOP_COUNT: u64 = 1000;
    let page = "page = scan('row/', f'row/{2 * index - 1:05}', 2)";
    let stops = [
        ("scan('log/', f'log/{index:05}'); put('cursor', index)".to_owned(), 12),
        ("scan('log/', f'log/{index:05}'); put(f'log/{index + 1:05}', 0)".to_owned(), 140),
        (format!("{page}; put_many({{key: 1 for key, _ in page}})"), 12),
        (format!("{page}; put_many({{f'sum/{{count}}': 1 for count in range(30)}})"), 25),
        ("[put(key, get(key)) for key in [f'{index}/{count}' for count in range(10)]]".to_owned(), 27),
    ];
    for (stop, gas_per_earlier_stop_max) in stops {
        let body = format!(
            "
    put_many({{f'row/{{index:05}}': 0 for index in range(2 * request)}})
    for index in range(request):
        hop('a'); {stop}"
        );
        let outcome = Runner::new(&format!("{HEADER}{body}")).run(&STOP_COUNT.to_string());
        assert!(outcome.error.is_none(), "{stop}: {outcome:?}");
        let gas_per_earlier_stop = outcome.usage.gas_used / (STOP_COUNT * STOP_COUNT / 2);
        assert!(gas_per_earlier_stop <= gas_per_earlier_stop_max, "{stop}: {gas_per_earlier_stop}");
    }
}

#[test]
fn repeating_scans_within_a_stop_evicts_nothing() {
    let body = "
    for index in range(6000):
        scan('ab'[index % 2] * 1000)
    hop('a')
    put('unread', 1)";
    assert_eq!(crate::interleaving::evaluate(body), "null");
}

/// The lengths of the images of a program with `header`, which executes `stop` at each of 1,000 hops.
fn list_image_lengths(header: &str, stop: &str) -> Vec<usize> {
    let mut runner = Runner::new(&format!("{header}\ndef main(_):\n for index in range(1000):\n  {stop}"));
    assert_eq!(format_result(&runner.run("null")), "null");
    runner.states.iter().map(|state| state.image.len()).collect()
}

#[test]
fn polling_does_not_grow_the_read_set() {
    let lengths = list_image_lengths(
        "from meshvm import get, hop, put, scan",
        "hop('ab'[index % 2]); get('k'); scan(); put('k', index)",
    );
    assert!(lengths.iter().all(|length| *length < 2000), "{:?}", lengths.iter().max());
}

#[test]
fn atomic_program_and_program_without_checked_writes_have_no_read_set() {
    let header = "from meshvm import add, atomic, get, hop, put";
    let [plain, atomic, adding] =
        [("", "put('k', 1)"), ("\n@atomic", "put('k', 1)"), ("", "add('k', 'n', 1)")].map(|(decorator, write)| {
            list_image_lengths(&format!("{header}{decorator}"), &format!("hop(str(index)); get('k'); {write}"))[999]
        });
    assert!(plain > 26_000 && atomic < 2000 && adding < 2000, "{plain}, {atomic}, {adding}");
}

#[test]
fn stop_of_the_main_workload_appends_at_most_48_bytes_to_the_read_set() {
    let stop = "hop(str(index)); put('ticket', get('ticket')); scan('parcel/'); put('parcel/07', 1)";
    let header = "from meshvm import atomic, get, hop, put, scan";
    let [plain, atomic] = ["", "\n@atomic"].map(|decorator| list_image_lengths(&format!("{header}{decorator}"), stop));
    for (stop_count, (plain, atomic)) in plain.into_iter().zip(atomic).enumerate() {
        assert!(plain - atomic <= 48 * stop_count, "{stop_count}: {plain}, {atomic}");
    }
}

#[test]
fn consecutive_images_have_the_read_set_at_the_same_offsets() {
    let mut runner = crate::interleaving::create_runner(
        "\n    for index in range(1000):\n        hop(str(index)); put('k', get('k'))",
    );
    runner.run("null");
    let count_new_bytes = |pair: &[meshvm_vm::State]| {
        pair[1].image.len() - pair[1].image.iter().zip(&pair[0].image).filter(|(after, before)| after == before).count()
    };
    let changed_bytes: usize = runner.states.windows(2).map(count_new_bytes).sum();
    assert!(changed_bytes < 200 * 1000, "{changed_bytes}");
}
