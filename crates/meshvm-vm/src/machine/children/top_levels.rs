//! A child gets its globals by a *replay* of the top levels that its parent has run, in the same order.
//!
//! That gives the parent's globals only if the replay reads the same records, and is harmless only if it writes none. So
//! from VM version 2 on, a program that can call `map_parallel` observes its top levels. One that a snapshot replaces has
//! accessed no record.

use meshvm_document::hash_bytes;
use serde::{Deserialize, Serialize};

use super::entry::get_name;
use crate::Host;
use crate::builtins::StopFunction;
use crate::fault::{Result, unsupported};
use crate::machine::{Flow, Frame, GLOBALS_START, Interpreter, OUTPUT_SLOT};
use crate::module::Module;
use crate::native::Arguments;
use crate::value::{Kind, Value};

/// What the top levels of a program have done. Each top level is named by the index of its function.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::machine) struct TopLevels {
    /// The files that functions have imported after the top level of the main file, without those that these import.
    imports: Vec<u32>,
    /// A hash of all that the top levels have read.
    read_digest: u64,
    /// The first top level that a child cannot replay.
    unrepeatable: Option<(u32, Effect)>,
    /// Present in a child until it calls its function.
    replay: Option<Replay>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Effect {
    Write,
    /// The importing function has caught the exception, and what the top level did before it remains.
    Exception,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Replay {
    next_import_index: usize,
    expected_read_digest: u64,
}

impl TopLevels {
    pub(in crate::machine) fn encode(&self) -> Vec<u8> {
        super::encode(self)
    }

    /// Returns the initial value for a child.
    pub(super) fn prepare_replay(&self) -> Self {
        let replay = Replay { next_import_index: 0, expected_read_digest: self.read_digest };
        Self { imports: self.imports.clone(), replay: Some(replay), ..Self::default() }
    }

    pub(super) fn is_replaying(&self) -> bool {
        self.replay.is_some()
    }

    pub(super) fn has_pending_import(&self) -> bool {
        self.replay.is_some_and(|replay| replay.next_import_index < self.imports.len())
    }

    /// Returns the next function of the replay, or `None`.
    pub(super) fn take_pending_import(&mut self) -> Value {
        let Some(replay) = &mut self.replay else { return Value::NONE };
        let Some(function) = self.imports.get(replay.next_import_index) else { return Value::NONE };
        replay.next_import_index += 1;
        Value::from_payload(Kind::Function, *function)
    }
}

fn describe_file(module: &Module, top_level: u32) -> &str {
    get_name(module, top_level as usize).file.unwrap_or("the main file")
}

/// The innermost top level among `frames`, if the module can call `map_parallel`.
fn find_top_level(module: &Module, frames: &[Frame]) -> Option<u32> {
    let entry_caller = module.entry_caller?;
    // The first frame is the top level of the main file, which ends with the call of the entry.
    let has_called_entry = frames.get(1).is_some_and(|frame| frame.function == entry_caller);
    let mut functions = frames[usize::from(has_called_entry)..].iter().rev().map(|frame| frame.function);
    functions.find(|function| *function < module.top_level_count).map(|function| function as u32)
}

impl Interpreter {
    /// Executes the assignment of `value` to the flag `global` of the current top level: true when that begins, and false
    /// when it raises.
    #[cold]
    pub(in crate::machine) fn store_import_flag(
        &mut self,
        module: &Module,
        global: usize,
        value: Value,
    ) -> Result<Flow> {
        let function = self.get_frame().function as u32;
        if !self.top_levels.is_replaying() && find_top_level(module, &self.frames[..self.frames.len() - 1]).is_none() {
            if value != Value::TRUE {
                self.top_levels.unrepeatable.get_or_insert((function, Effect::Exception));
            } else if self.top_levels.unrepeatable.is_none() {
                self.top_levels.imports.push(function);
            }
        }
        self.stack[GLOBALS_START + global] = value;
        self.get_frame_mut().address += 1;
        Ok(Flow::Continue)
    }

    /// Calls the builtin `name`, which is `function`, in a module that can call `map_parallel`.
    #[inline(never)]
    pub(in crate::machine) fn call_observed_function(
        &mut self,
        module: &Module,
        host: &mut dyn Host,
        (name, function): (&str, StopFunction),
        arguments: &Arguments,
    ) -> Result<Value> {
        let Some(top_level) = find_top_level(module, &self.frames).filter(|_| name != "print") else {
            return function(&mut self.heap, &mut self.stop, host, arguments);
        };
        let is_read = matches!(name, "meshvm.get" | "meshvm.get_many" | "meshvm.scan");
        if !is_read && self.lineage.child.is_some() {
            return Err(unsupported!(
                "the top level of {} cannot write a record in a child of map_parallel(), because each child would \
                 repeat that write; move the write into a function",
                describe_file(module, top_level)
            ));
        }
        let result = function(&mut self.heap, &mut self.stop, host, arguments)?;
        if !is_read {
            self.top_levels.unrepeatable.get_or_insert((top_level, Effect::Write));
            return Ok(result);
        }
        // Each record is encoded by itself, because it may have the maximum nesting.
        let items = if name == "meshvm.get" { vec![result] } else { self.heap.collect_items(result)? };
        for item in items {
            let values = if name == "meshvm.scan" { self.heap.collect_items(item)? } else { vec![item] };
            for value in values {
                let mut bytes = self.top_levels.read_digest.to_le_bytes().to_vec();
                self.heap.encode_document(value, crate::limits::RESULT_BYTES_MAX, &mut bytes)?;
                self.heap.charge_bytes(bytes.len())?;
                self.top_levels.read_digest = hash_bytes(&bytes);
            }
        }
        self.top_levels.read_digest = hash_bytes(&self.top_levels.read_digest.to_le_bytes());
        Ok(result)
    }

    /// Ends the program if its children could not replay its top levels.
    pub(super) fn check_top_levels(&self, module: &Module) -> Result<()> {
        let Some((top_level, effect)) = self.top_levels.unrepeatable else { return Ok(()) };
        let (problem, advice) = match effect {
            Effect::Write => ("has written a record", "move the write into main"),
            Effect::Exception => ("has raised an exception", "import that file at the top level of the main file"),
        };
        Err(unsupported!(
            "map_parallel() cannot be called after the top level of {} {problem}, because each child runs that top level \
             again; {advice}",
            describe_file(module, top_level)
        ))
    }

    /// Precedes the call of a child's function. Discards the output and the partition of the replay.
    pub(super) fn finish_replay(&mut self) -> Result<()> {
        let Some(replay) = self.top_levels.replay.take() else { return Ok(()) };
        if self.top_levels.read_digest != replay.expected_read_digest {
            return Err(unsupported!(
                "a record that a top level reads has changed since the parent read it, so this child of map_parallel() \
                 would have other globals; read the record in main, and pass its value in each item"
            ));
        }
        self.stop.output.clear();
        self.stop.partition.clear();
        (self.stack[OUTPUT_SLOT], self.stop.output_bytes, self.stop.has_partition) = (Value::UNBOUND, 0, false);
        Ok(())
    }
}
