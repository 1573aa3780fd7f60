use meshvm_vm::{Host, Outcome, RecordBuffer, State, Step};
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::support::{Partition, Runner, format_result, parse_json};

/// Has prefixes of one another, and the lengths around those that fast paths depend on.
const KEYS: [&str; 9] = [
    "",
    "a",
    "zone",
    "zones",
    "zoné",
    "eight_ch",
    "sixteen_letters_",
    "sixteen_letters_1",
    "a_key_of_exactly_thirty_two_chars",
];
/// Some contain the encoding of a key.
const VALUES: [&str; 14] = [
    "0",
    "127",
    "200",
    "42000",
    "70000",
    "-3",
    "1.5",
    "null",
    "true",
    r#""zone""#,
    r#""äzone""#,
    r#"{"zone": 9}"#,
    "[1]",
    r#""a str of more than thirty-one bytes, which has a longer header""#,
];

fn create_buffer(partition: &Partition) -> RecordBuffer {
    let mut buffer = RecordBuffer::default();
    partition.iter().for_each(|(key, value)| buffer.push_record(key.as_bytes(), value, true));
    buffer
}

fn run_on_host(runner: &mut Runner, host: &mut dyn Host) -> (Outcome, Vec<State>) {
    let (Runner { machine, module, budget, .. }, mut states) = (runner, Vec::new());
    machine.start(module, *budget, parse_json("null")).unwrap();
    loop {
        match machine.run(host, u64::MAX) {
            Step::Hopped(state) => {
                machine.resume(module, *budget, &state).unwrap();
                states.push(state);
            }
            Step::Finished(outcome) => return (outcome, states),
            Step::Yielded => unreachable!("the slice has no limit"),
        }
    }
}

#[test]
fn key_offsets_change_neither_results_nor_gas_nor_images() {
    let mut source = "from meshvm import hop, scan\ndef main(request):\n    hop('a')\n    columns = []\n".to_owned();
    for key in KEYS {
        source += &format!(
            "
    records, column = scan(), []
    for _, record in records:
        try:
            column.append(record['{key}'])
        except KeyError:
            column.append('missing')
    columns.append(column)
    hop('a')
    assert len(records) == len(column)
"
        );
    }
    let mut runner = Runner::new(&(source + "    return columns"));
    for seed in 0..40 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut partition, mut columns) = (Partition::new(), KEYS.map(|_| Vec::new()));
        for record_index in 10..40 {
            let filler_count = *[0, 0, 0, 10, 30].choose(&mut rng).unwrap();
            let mut entries: Vec<_> = (0..filler_count).map(|index| format!(r#""filler_{index}": 1"#)).collect();
            for (key, column) in KEYS.iter().zip(&mut columns) {
                let value = VALUES.choose(&mut rng).filter(|_| rng.random_bool(0.7));
                entries.extend(value.map(|value| format!(r#""{key}": {value}"#)));
                column.push(*value.unwrap_or(&r#""missing""#));
            }
            entries.shuffle(&mut rng);
            partition.insert(record_index.to_string(), parse_json(&format!("{{{}}}", entries.join(","))).into());
        }
        let expected = parse_json(&format!("[[{}]]", columns.map(|column| column.join(",")).join("],[")));
        let (outcome, states) = run_on_host(&mut runner, &mut partition);
        assert_eq!(outcome.value.as_deref(), Some(&expected[..]), "seed {seed}: {}", format_result(&outcome));
        assert_eq!(run_on_host(&mut runner, &mut create_buffer(&partition)), (outcome, states), "seed {seed}");
    }
}

const SCAN_THEN_PUT: &str = "
from meshvm import hop, put, scan
def main(request):
    hop('a')
    record_count = len(scan())
    hop('a')
    put('count', record_count)
";

/// Distinct values of any type, and of 1 to about 700 bytes.
fn generate_partition(rng: &mut StdRng) -> Partition {
    let generate_record = |index: usize| {
        let (value, length) = (VALUES.choose(rng).unwrap(), rng.random_range(0..600));
        let json = match rng.random_range(0..3) {
            0 => index.to_string(),
            1 => format!("[{index}, {value}]"),
            _ => {
                format!(r#"{{"id": {index}, "value": {value}, "text": "{}"}}"#, Alphanumeric.sample_string(rng, length))
            }
        };
        (format!("{index}{}", KEYS.choose(rng).unwrap()), parse_json(&json).into())
    };
    (0..20).map(generate_record).collect()
}

#[test]
fn cached_hashes_give_the_same_read_set_as_computed_ones() {
    let mut runner = Runner::new(SCAN_THEN_PUT);
    for seed in 0..40 {
        let mut partition = generate_partition(&mut StdRng::seed_from_u64(seed));
        let (outcome, states) = run_on_host(&mut runner, &mut create_buffer(&partition));
        assert_eq!(format_result(&outcome), "null", "seed {seed}");
        assert_eq!(run_on_host(&mut runner, &mut partition), (outcome, states), "seed {seed}");
    }
}

#[test]
fn buffer_gives_the_same_results_gas_and_images_for_any_bounds_writes_and_budget() {
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut partition = generate_partition(&mut rng);
        // Runs of small dicts, which a buffer copies at once, between other values.
        for index in 0..rng.random_range(0..60) {
            let json = format!(r#"{{"id": {index}, "value": {}}}"#, VALUES.choose(&mut rng).unwrap());
            partition.insert(format!("{}{index:02}", rng.random_range(0..3)), parse_json(&json).into());
        }
        let mut source = "from meshvm import delete, hop, put, scan\ndef main(request):\n    scans = []\n".to_owned();
        for _ in 0..4 {
            let [start, end, key] = [(); 3].map(|()| format!("'{}'", rng.random_range(0..300)));
            let [start, end, limit] = [start, end, rng.random_range(0..30).to_string()]
                .map(|argument| if rng.random() { argument } else { "None".to_owned() });
            let (prefix, value) = (["", "", "1", "20"].choose(&mut rng).unwrap(), "x".repeat(rng.random_range(0..20)));
            source += &format!(
                "    hop('a')\n    put({key}, {{'text': '{value}'}})\n    delete({start} or '1')\n    \
                 scans.append(scan('{prefix}', start_after={start}, end_before={end}, limit={limit}))\n"
            );
        }
        let mut runner = Runner::new(&(source + "    return scans"));
        let gas_used = run_on_host(&mut runner, &mut partition.clone()).0.usage.gas_used;
        for gas in [gas_used, rng.random_range(0..gas_used)] {
            runner.budget.gas = gas;
            let expected = run_on_host(&mut runner, &mut partition.clone());
            assert_eq!(expected.0.value.is_some(), gas == gas_used, "seed {seed}: {}", format_result(&expected.0));
            assert_eq!(run_on_host(&mut runner, &mut create_buffer(&partition)), expected, "seed {seed}");
        }
    }
}

#[test]
fn records_that_exchange_their_values_change_the_digest_of_their_range() {
    let mut runner = Runner::new(SCAN_THEN_PUT);
    for seed in 0..40 {
        let mut partition = generate_partition(&mut StdRng::seed_from_u64(seed));
        let (_, states) = run_on_host(&mut runner, &mut partition.clone());
        let mut values = partition.values_mut().skip(seed as usize % 19);
        std::mem::swap(values.next().unwrap(), values.next_back().unwrap());
        runner.machine.resume(&runner.module, runner.budget, &states[1]).unwrap();
        let Step::Finished(outcome) = runner.machine.run(&mut create_buffer(&partition), u64::MAX) else {
            panic!("seed {seed}: the last stop has not finished");
        };
        assert!(format_result(&outcome).starts_with("ConflictError"), "seed {seed}: {}", format_result(&outcome));
    }
}

#[test]
fn scalars_between_boxed_numbers_and_containers_are_decoded_in_order() {
    let mut runner = Runner::new(
        "
from meshvm import get, hop
def rebuild(value):
    if isinstance(value, dict):
        return {key: rebuild(item) for key, item in value.items()}
    return [rebuild(item) for item in value] if isinstance(value, list) else value
def main(request):
    hop('a')
    return [rebuild(request), rebuild(get('record'))]
",
    );
    let values = [&VALUES[..], &["9223372036854775807", "1e300", "[]", "{}"]].concat();
    for seed in 0..200 {
        let mut rng = StdRng::seed_from_u64(seed);
        let items: Vec<_> = (0..rng.random_range(0..40)).map(|_| *values.choose(&mut rng).unwrap()).collect();
        let entries: Vec<_> = items.iter().enumerate().map(|(index, item)| format!(r#""{index}": {item}"#)).collect();
        let json = format!("[{{{}}}, [{}]]", entries.join(","), items.join(","));
        runner.partitions.insert("a".to_owned(), Partition::from([("record".to_owned(), parse_json(&json).into())]));
        let expected = parse_json(&format!("[{json}, {json}]"));
        assert_eq!(runner.run(&json).value.as_deref(), Some(&expected[..]), "seed {seed}");
    }
}

#[test]
fn short_strs_are_encoded_without_the_bytes_that_follow_them() {
    for text in ["0123456789abcdefgh", "0123456é89abcdefgh", "0123456789abcdefäh"] {
        let source = format!("def main(request):\n    return ['{text}'[:length] for length in range(19)]");
        let prefixes: Vec<String> = (0..19).map(|length| text.chars().take(length).collect()).collect();
        let expected = parse_json(&format!("{prefixes:?}"));
        assert_eq!(Runner::new(&source).run("null").value.as_deref(), Some(&expected[..]));
    }
}

#[test]
fn large_scan_costs_no_more_gas_per_record_than_a_small_one() {
    let mut runner =
        Runner::new("from meshvm import hop, scan\ndef main(request):\n    hop('a')\n    return len(scan())");
    let [small_gas, large_gas] = [100, 10_000].map(|record_count| {
        let records = (0..record_count).map(|index| (format!("{index:05}"), parse_json(r#"{"zone": 1}"#).into()));
        run_on_host(&mut runner, &mut Partition::from_iter(records)).0.usage.gas_used
    });
    assert!(large_gas <= 100 * small_gas, "{small_gas} and {large_gas} gas");
}
