//! `cargo bench -p meshvm-vm [-- NAME..]` prints the cost of a stop, and the interpreter's speed next to CPython's.
//! Each figure is the least of several runs; the environment variable `RUN_COUNT` sets their number for stops.

mod jobs;
#[path = "../tests/vm/support.rs"]
#[expect(dead_code, reason = "the tests use the rest")]
mod support;

use std::io::Write;
use std::process::{Command, Stdio};
use std::time::Instant;

use support::{Runner, format_parcel, new_manifest};

fn main() {
    let filters: Vec<String> = std::env::args().skip(1).filter(|argument| !argument.starts_with('-')).collect();
    let is_selected = |name: &str| filters.is_empty() || filters.iter().any(|filter| filter == name);
    let run_count = std::env::var("RUN_COUNT").map_or(7, |count| count.parse().expect("RUN_COUNT must be a number"));
    jobs::JOBS.iter().filter(|job| is_selected(job.name)).for_each(|job| job.measure_stops(run_count));
    for file_name in ["programs.py", "class_programs.py", "library_programs.py"] {
        let path = format!("{}/benches/{file_name}", env!("CARGO_MANIFEST_DIR"));
        let names = support::format_result(&Runner::new(&std::fs::read_to_string(&path).unwrap()).run(r#""""#));
        for name in names.trim_matches('"').split(' ').filter(|name| is_selected(name)) {
            compare_with_cpython(&path, name);
        }
    }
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
