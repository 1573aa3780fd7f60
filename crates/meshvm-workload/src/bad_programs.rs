//! A job whose programs end only by exhaustion or cancellation, for tests of isolation.

use serde_json::json;

pub const SOURCE: &str = include_str!("bad_programs.py");
/// A budget that lasts for many minutes.
pub const GAS: u64 = 1_000_000_000_000;
/// The key that the endless stop writes first.
pub const MARKER_KEY: &str = "bad_programs";
/// The branches of `spend_gas` in `SOURCE`.
const KIND_COUNT: usize = 9;
/// One of this many programs never makes its first hop.
const HOME_PERIOD: usize = 10;

/// Returns the lines of an inputs file. `get_partition` takes the index of a program.
pub fn format_inputs(program_count: usize, get_partition: impl Fn(usize) -> String) -> String {
    let format_line = |index: usize| {
        let partition = (!index.is_multiple_of(HOME_PERIOD)).then(|| get_partition(index));
        format!("{}\n", json!({"id": index.to_string(), "input": {"kind": index % KIND_COUNT, "partition": partition}}))
    };
    (0..program_count).map(format_line).collect()
}
