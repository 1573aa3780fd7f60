//! What a program consumes and produces: budgets, suspended state and the final outcome.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::module::QualifiedName;

/// The limits of one program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Budget {
    pub gas: u64,
    pub hops: u32,
}

impl Default for Budget {
    fn default() -> Self {
        Self { gas: 2_000_000_000, hops: 10_000 }
    }
}

/// What a program has consumed since its launch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub gas_used: u64,
    pub hop_count: u32,
    pub write_count: u64,
}

/// A program that is suspended in `hop()` or `map_parallel()`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// Counters, call stack and heap, position-independent.
    pub image: Bytes,
    /// The launch input, unchanged, while `image` refers to it; empty from then on.
    pub input: Bytes,
    /// Only for [`crate::Machine::resume_with_parts`]: what is available of an input that was left out.
    pub input_parts: Vec<crate::InputPart>,
}

/// Why `Machine::run` returned.
#[derive(Debug)]
pub enum Step {
    /// The slice is used up. The next call of `run` continues the same stop.
    Yielded,
    /// The stop ended in `hop()` or, if [`crate::Summary::child_count`] is present, in a [`crate::Fork`].
    Hopped(State),
    Finished(Outcome),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Completed,
    GasExhausted,
    HopsExhausted,
    Failed,
    Cancelled,
    /// An atomic program has lost a lock conflict in its last allowed attempt.
    Conflict,
    /// A plain program was running at the cut of a restored backup, which has the writes of any number of its stops.
    Unknown,
    /// A call has not started within its start timeout.
    Expired,
}

/// The end of a program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    pub status: Status,
    /// The return value as a document, if `status` is `Completed`.
    pub value: Option<Bytes>,
    pub error: Option<ProgramError>,
    pub usage: Usage,
    /// What the program passed to `print`.
    pub output: String,
    /// Present for an atomic program. `usage` is then that of the last attempt.
    pub attempts: Option<AttemptSummary>,
    /// What a child has added to the read set of its parent.
    #[serde(skip)]
    pub reads: Bytes,
}

impl Outcome {
    pub fn new(status: Status, usage: Usage) -> Self {
        Self { status, value: None, error: None, usage, output: String::new(), attempts: None, reads: Bytes::new() }
    }

    /// Whether none of the program's writes is applied.
    pub fn is_aborted(&self) -> bool {
        self.attempts.is_some() && self.status != Status::Completed
    }
}

/// What all attempts of an atomic program have consumed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptSummary {
    pub attempt_count: u32,
    pub total_gas_used: u64,
}

/// An uncaught exception or an exhausted budget.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramError {
    /// The exception class, `GasExhausted` or `HopsExhausted`.
    #[serde(rename = "type")]
    pub type_name: String,
    pub message: String,
    /// The outermost call first.
    pub traceback: Vec<TracebackFrame>,
    /// The budget that ran out.
    pub limit: Option<u64>,
    /// The partition of the last stop; `None` before the first hop.
    pub partition: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct TracebackFrame {
    pub function: String,
    pub line: u32,
    /// The path of the imported module; `None` for the main file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file: Option<String>,
}

impl TracebackFrame {
    /// `name` is that of a function in bytecode.
    pub(crate) fn new(name: &str, line: u32) -> Self {
        let name = QualifiedName::parse(name);
        // A file name is a module name with a suffix.
        let truncate = |text: &str| text[..text.floor_char_boundary(2 * crate::limits::NAME_BYTES_MAX)].to_owned();
        Self { function: truncate(name.get_name()), line, file: name.file.map(truncate) }
    }

    /// `line 7`, or `line 7 of helpers.py`.
    pub fn format_location(&self) -> String {
        format!("line {}{}", self.line, self.file.as_ref().map_or_else(String::new, |file| format!(" of {file}")))
    }
}

/// Stored results have two fields, so the binary form is `(file:function, line)`.
impl Serialize for TracebackFrame {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.file {
            _ if serializer.is_human_readable() => Self::serialize(self, serializer),
            Some(file) => (format!("{file}:{}", self.function), self.line).serialize(serializer),
            None => (&self.function, self.line).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for TracebackFrame {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        <(String, u32)>::deserialize(deserializer).map(|(name, line)| Self::new(&name, line))
    }
}
