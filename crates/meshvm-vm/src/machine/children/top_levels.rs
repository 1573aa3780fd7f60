//! A child gets its globals by a *replay* of the top level of the main file, and then imports the file of its function.
//! Any other file runs when the child's code imports it.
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
use crate::machine::{Frame, Interpreter};
use crate::module::Module;
use crate::native::Arguments;
use crate::value::{Kind, Value};

/// What the top levels of a program have done. Each top level is named by the index of its function.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::machine) struct TopLevels {
    /// A hash of all that the top level of the main file has read, with the files that it imports.
    read_digest: u64,
    /// The first top level that has written a record before the call of the entry.
    first_writer: Option<usize>,
    /// Present in a child until it calls its function.
    replay: Option<Replay>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Replay {
    /// The top levels that are left, in reverse order.
    pending_imports: Vec<usize>,
    expected_read_digest: u64,
}

impl TopLevels {
    pub(in crate::machine) fn encode(&self) -> Vec<u8> {
        super::encode(self)
    }

    pub(super) fn is_replaying(&self) -> bool {
        self.replay.is_some()
    }

    pub(super) fn has_pending_import(&self) -> bool {
        self.replay.as_ref().is_some_and(|replay| !replay.pending_imports.is_empty())
    }

    /// Returns the next function of the replay, or `None`.
    pub(super) fn take_pending_import(&mut self, module: &Module) -> Value {
        let top_level = self.replay.as_mut().and_then(|replay| replay.pending_imports.pop());
        let top_level = top_level.filter(|top_level| *top_level < module.top_level_count);
        top_level.map_or(Value::NONE, |top_level| Value::from_payload(Kind::Function, top_level as u32))
    }
}

fn describe_file(module: &Module, top_level: usize) -> &str {
    get_name(module, top_level).file.unwrap_or("the main file")
}

/// The top levels that an import of the file `path` runs, in reverse order: its own, and then those of its packages from the
/// innermost on. A top level does nothing from its second call on.
fn list_imports(module: &Module, path: &str) -> Vec<usize> {
    let directories = path.rmatch_indices('/').map(|(index, _)| &path[..index]);
    let packages = directories.map(|directory| format!("{directory}/__init__.py")).filter(|package| package != path);
    let find_file =
        |path: String| (0..module.top_level_count).find(|index| get_name(module, *index).file == Some(&path));
    std::iter::once(path.to_owned()).chain(packages).filter_map(find_file).collect()
}

/// Whether the top level of the main file, which is the first of `frames`, has ended with the call of the entry.
fn has_called_entry(module: &Module, frames: &[Frame]) -> bool {
    frames.get(1).is_some_and(|frame| Some(frame.function) == module.entry_caller)
}

/// The innermost top level among `frames`.
fn find_top_level(module: &Module, frames: &[Frame]) -> Option<usize> {
    let mut functions = frames[usize::from(has_called_entry(module, frames))..].iter().map(|frame| frame.function);
    functions.rfind(|function| *function < module.top_level_count)
}

impl Interpreter {
    /// Calls the builtin `name`, which is `function`, in a module that can call `map_parallel`.
    #[inline(never)]
    pub(in crate::machine) fn call_observed_function(
        &mut self,
        module: &Module,
        host: &mut dyn Host,
        (name, function): (&str, StopFunction),
        arguments: &Arguments,
    ) -> Result<Value> {
        let Some(top_level) = find_top_level(module, &self.frames) else {
            return function(&mut self.heap, &mut self.stop, host, arguments);
        };
        let is_write = !matches!(name, "meshvm.get" | "meshvm.get_many" | "meshvm.scan" | "print");
        if is_write && self.lineage.child.is_some() {
            return Err(unsupported!(
                "the top level of {} cannot write a record in a child of map_parallel(), because each child would \
                 repeat that write; move the write into a function",
                describe_file(module, top_level)
            ));
        }
        self.stop.is_repetition = self.top_levels.is_replaying();
        let result = function(&mut self.heap, &mut self.stop, host, arguments);
        self.stop.is_repetition = false;
        let result = result?;
        if name == "print" || has_called_entry(module, &self.frames) {
            return Ok(result);
        }
        if is_write {
            self.top_levels.first_writer.get_or_insert(top_level);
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
        let Some(top_level) = self.top_levels.first_writer else { return Ok(()) };
        Err(unsupported!(
            "map_parallel() cannot be called after the top level of {} has written a record, because each child runs that \
             top level again; move the write into main",
            describe_file(module, top_level)
        ))
    }

    /// Returns the initial value for a child whose function has the index `definition`.
    pub(super) fn prepare_replay(&self, module: &Module, definition: usize) -> TopLevels {
        let pending_imports =
            get_name(module, definition).file.map_or_else(Vec::new, |path| list_imports(module, path));
        let replay = Replay { pending_imports, expected_read_digest: self.top_levels.read_digest };
        TopLevels { replay: Some(replay), ..TopLevels::default() }
    }

    /// Precedes the call of a child's function. Discards the partition of the replay.
    pub(super) fn finish_replay(&mut self) -> Result<()> {
        let Some(replay) = self.top_levels.replay.take() else { return Ok(()) };
        if self.top_levels.read_digest != replay.expected_read_digest {
            return Err(unsupported!(
                "a record that a top level reads has changed since the parent read it, so this child of map_parallel() \
                 would have other globals; read the record in main, and pass its value in each item"
            ));
        }
        self.stop.partition.clear();
        self.stop.has_partition = false;
        Ok(())
    }
}
