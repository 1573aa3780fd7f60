//! `cargo bench -p meshvm-vm [-- NAME..]` prints the cost of a stop, and the interpreter's speed next to CPython's.
//! Each figure is the least of several runs.

#[path = "../tests/vm/support.rs"]
mod support;

use std::io::Write;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use meshvm_vm::{Budget, Machine, Step};
use support::{
    Partition, Runner, count_changed_bytes, format_parcel, load_module, new_manifest, new_reconcile_request,
};

const SMALL_OBJECTS: &str = r#"
from meshvm import hop
def main(count):
    rows = [{"id": index, "zone": index % 8, "name": f"row {index}", "grams": 1.5, "done": False} for index in range(count)]
    for index in range(1000):
        hop("manifest")
        rows[index % count]["zone"] += 1
"#;

fn main() {
    let filters: Vec<String> = std::env::args().skip(1).filter(|argument| !argument.starts_with('-')).collect();
    let is_selected = |name: &str| filters.is_empty() || filters.iter().any(|filter| filter == name);
    let reconcile = include_str!("../../../workload/reconcile.py");
    let stop_cases = [
        ("reconcile", reconcile, new_reconcile_request(23), 16, 4000),
        ("reconcile-256", reconcile, new_reconcile_request(23), 256, 400),
        ("growing", include_str!("../../../workload/shapes/growing_state.py"), new_reconcile_request(23), 16, 1000),
        ("rewritten", include_str!("../../../workload/shapes/rewritten_state.py"), new_reconcile_request(23), 16, 400),
        ("small-objects", SMALL_OBJECTS, "520".to_owned(), 0, 40),
    ];
    for (name, source, request, parcel_count, run_count) in stop_cases {
        if is_selected(name) {
            measure_stops(name, source, &request, new_manifest(parcel_count), run_count);
        }
    }
    for file_name in ["programs.py", "class_programs.py", "library_programs.py"] {
        let path = format!("{}/benches/{file_name}", env!("CARGO_MANIFEST_DIR"));
        let names = support::format_result(&Runner::new(&std::fs::read_to_string(&path).unwrap()).run(r#""""#));
        for name in names.trim_matches('"').split(' ').filter(|name| is_selected(name)) {
            compare_with_cpython(&path, name);
        }
    }
}

/// Times whole programs, including their start and their result, on a partition in memory.
fn measure_stops(name: &str, source: &str, request: &str, mut partition: Partition, run_count: usize) {
    let (module, input) = (load_module(source), support::parse_json(request));
    let mut machine = Machine::new();
    let time_program = |_| {
        let start = Instant::now();
        machine.start(&module, Budget::default(), input.clone()).unwrap();
        while let Step::Hopped(state) = machine.run(&mut partition, u64::MAX) {
            machine.resume(&module, Budget::default(), &state).unwrap();
        }
        start.elapsed()
    };
    let mut durations: Vec<Duration> = (0..run_count).map(time_program).collect();
    durations.sort();
    let mut runner = Runner::new(source);
    runner.partitions.insert("manifest".to_owned(), partition);
    let usage = runner.run(request).usage;
    let changed_bytes: usize = runner.states.windows(2).map(|pair| count_changed_bytes(&pair[0], &pair[1])).sum();
    println!(
        "{name:14} per stop: {:.2?} (median {:.2?}), {} gas, {} changed bytes; image of {} bytes, {} unpacked",
        durations[0] / usage.hop_count,
        durations[run_count / 2] / usage.hop_count,
        usage.gas_used / u64::from(usage.hop_count),
        changed_bytes / (runner.states.len() - 1),
        runner.states.iter().map(|state| state.image.len()).sum::<usize>() / runner.states.len(),
        runner.states.iter().map(support::measure_heap).sum::<usize>() / runner.states.len(),
    );
}

fn compare_with_cpython(path: &str, name: &str) {
    let mut runner = Runner::new(&std::fs::read_to_string(path).unwrap());
    runner.partitions.insert("manifest".to_owned(), new_manifest(256));
    let (mut seconds, mut cpython_seconds, mut gas_used) = (f64::MAX, f64::MAX, 0);
    for _ in 0..5 {
        let start = Instant::now();
        let outcome = runner.run(&format!("{name:?}"));
        (seconds, gas_used) = (seconds.min(start.elapsed().as_secs_f64()), outcome.usage.gas_used);
        let (duration, expected) = run_cpython(path, name);
        assert_eq!(support::format_result(&outcome), expected);
        cpython_seconds = cpython_seconds.min(duration);
    }
    println!(
        "{name:14} {:6.1} ms, CPython {:6.1} ms, {:4.1}x, {:.2} ns per gas",
        seconds * 1e3,
        cpython_seconds * 1e3,
        cpython_seconds / seconds,
        seconds * 1e9 / gas_used as f64
    );
}

/// The seconds that the program `name` takes, and its result as JSON.
fn run_cpython(path: &str, name: &str) -> (f64, String) {
    let mut command = Command::new("python3");
    command.args([concat!(env!("CARGO_MANIFEST_DIR"), "/benches/time_cpython.py"), path, name]);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().expect("python3 is not installed");
    let records: Vec<String> = (0..256).map(format_parcel).collect();
    child.stdin.take().unwrap().write_all(records.join("\n").as_bytes()).unwrap();
    let output = String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap();
    let (seconds, result) = output.trim().split_once(' ').unwrap();
    (seconds.parse().unwrap(), result.to_owned())
}
