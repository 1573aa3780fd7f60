//! A backup whose states, results, history, ids and catalog values are all at their limits, and do not compress.

use meshvm_admin::wait_until;
use meshvm_client::decode_job_blocks;
use meshvm_protocol::{
    CLUSTER_VERSION_5, ChildState, INPUT_BYTES_MAX, JobEntry, KEY_BYTES_MAX, NAME_BYTES_MAX, PARTITION_BYTES_MAX,
    ProgramState, RECORD_BYTES_MAX,
};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use serde_json::{Value, json};

use crate::Bank;
use crate::support::TIMEOUT;
use crate::url_backups::Location;

/// Leaves room for the keys of a stop's writes, and for the rest of a state.
const DOCUMENT_BYTES: usize = RECORD_BYTES_MAX - 10_000;
const BUDGET: &str = "--max-hops=4000000000 --gas=1000000000000000";

/// The root and its first child both wait in `map_parallel` with all the variables, items and reads that they may have.
const TREE_SOURCE: &str = "\
from meshvm import get, map_parallel
def wait_at_gate(item):
    hop('gate')
    add('started', 'count', 1)
    while get('open') is None:
        hop('gate')
    return item
def fork(is_root):
    hop('documents')
    missing_count = sum(get(f'key {index}') is None for index in range(40_000))
    text = get('0') + get('1')
    values = map_parallel(visit, ([False] if is_root else []) + [get(str(index)) for index in range(2, 6)])
    put('is_root=' + str(is_root), True)
    return str([text[-9:], missing_count] + [value[-99:] for value in values])
def visit(item):
    return fork(False) if item is False else wait_at_gate(item) if item[0] == '2' else item
def main(request):
    return fork(True) + request[-9:]
";

/// A string request fails. Each other program replaces as many bytes in one stop as it may.
const RESULT_SOURCE: &str = "\
from meshvm import get, get_parameters
def nest(depth):
    return [nest(depth - 1)] if depth else 0
def main(request):
    hop('documents')
    texts = [get(str(index)) for index in range(2)]
    if isinstance(request, str):
        print(texts[0])
        raise ValueError(texts[1])
    hop(get_parameters()['partition'])
    for index in range(4):
        put(get_parameters()['key'] + str(index), texts[request])
    hop('shapes')
    put('escapes', '\\x00' * RECORD_TEXT_BYTES)
    put('nested', nest(128))
    put('numbers', [2**63 - 1, -2**63, -0.0, 5e-324, float('inf'), float('nan')])
    print(texts[0])
    return texts[0] + texts[1] + CONSTANT[:9]
def combine(left, right):
    return max(left, right)
";

/// Returns how many states of the backup `directory` have all their variables and items, and some reads.
fn count_largest_states(directory: &str) -> usize {
    let file = std::fs::File::open(format!("{directory}/jobs.bin.zst")).unwrap();
    let entries = decode_job_blocks(file, directory.to_owned(), CLUSTER_VERSION_5).unwrap().flat_map(Result::unwrap);
    let is_largest = |entry: &JobEntry| match entry {
        JobEntry::Program(_, ProgramState::Suspended { state, .. })
        | JobEntry::Child(_, _, ChildState::Suspended(state)) => state.packed_image.len() > 24 << 20,
        _ => false,
    };
    entries.filter(is_largest).count()
}

impl Bank {
    fn read_output(&self, command: &str) -> Vec<String> {
        let output = self.run_command(command);
        assert!(matches!(output.code, Some(0 | 1)), "{command}: {}", output.stderr);
        let mut lines = Vec::from_iter(output.stdout.lines().map(str::to_owned));
        lines.sort();
        lines
    }

    fn finish_tree(&self) -> Value {
        self.open_gate();
        self.run_command("job resume tree").assert_success();
        self.run_command("job results tree").assert_success().parse_json()["value"].clone()
    }
}

#[test]
fn backup_with_everything_at_its_limit_is_restored_from_a_directory_and_from_a_url() {
    let (location, mut random) = (Location::create(), StdRng::seed_from_u64(1));
    let mut create_text = |length| Alphanumeric.sample_string(&mut random, length);
    let source = location.start_cluster(2);
    source.import_records((0..6).map(|index| {
        json!({"partition": "documents", "key": index.to_string(), "value": format!("{index}{}", create_text(DOCUMENT_BYTES))})
    }));
    let (partition, key) = (create_text(PARTITION_BYTES_MAX), create_text(KEY_BYTES_MAX - 1));
    let parameters = json!({"partition": partition, "key": key, "padding": create_text(510 << 10)});
    source.test.sandbox.write_file("parameters.json", parameters.to_string());
    let constants = format!("RECORD_TEXT_BYTES = {}\nCONSTANT = '{}'", RECORD_BYTES_MAX - 5, create_text(500 << 10));
    source.write_program("result.py", &format!("{constants}\n{RESULT_SOURCE}"));
    source.write_program("tree.py", TREE_SOURCE);
    let [program_id, result_job, combined_job, failed_job, operation_id] =
        [(); 5].map(|()| create_text(NAME_BYTES_MAX));
    let largest_input = json!(create_text(INPUT_BYTES_MAX - 5));
    let result_run = "result.py --parameters-file parameters.json";
    for (job_id, input, arguments, expected_code) in [
        (&result_job[..], json!(0), result_run, 0),
        (&combined_job, json!(1), &format!("{result_run} --combine"), 0),
        (&failed_job, largest_input.clone(), result_run, 1),
        ("tree", largest_input, "tree.py --detach", 0),
    ] {
        source.write_lines("inputs.jsonl", [json!({"id": program_id, "input": input})].into_iter());
        let output = source.run_command(&format!("run {arguments} --inputs inputs.jsonl --job-id {job_id} {BUDGET}"));
        assert_eq!(output.code, Some(expected_code), "{:.1500}\n{}", output.stdout, output.stderr);
    }
    source.run_command(&format!("feed create changes --partitions {partition}")).assert_success();
    let has_started = || Ok(source.run_command("get gate started").stdout.contains('2'));
    wait_until("both parents wait for a child at the gate", TIMEOUT, has_started).unwrap();
    source.run_command("job pause tree").assert_success();

    let read_state = |bank: &Bank| {
        let commands = [&result_job, &combined_job, &failed_job].map(|job_id| format!("job results {job_id}"));
        (commands.map(|command| bank.read_output(&command)), bank.read_output("export"))
    };
    let (expected, directory) = (read_state(&source), source.create_backup("directory"));
    assert_eq!(count_largest_states(&directory), 2);
    let expected_value = source.finish_tree();
    let first_target = location.start_cluster(3);
    first_target.test.run_client(&["restore", &directory]).assert_success();
    drop(source);
    location.run_json(&first_target, &format!("backup --operation-id {operation_id}"));
    drop(first_target);
    let target = location.start_cluster(1);
    location.run_json(&target, "restore");
    assert!(read_state(&target) == expected);
    assert_eq!(target.finish_tree(), expected_value);
    target.run_command(&format!("job undo {combined_job}")).assert_success();
    assert!(target.run_command(&format!("get {partition} {key}0")).assert_success().stdout.starts_with("\"0"));
}
