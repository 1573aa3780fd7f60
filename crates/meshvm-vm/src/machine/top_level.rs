//! The objects that all programs of a module share: running the top level once, and reusing heaps that hold its result.

use std::sync::{Arc, PoisonError};

use bytes::Bytes;

use super::{Flow, IDLE_BYTES_MAX, Interpreter, Machine};
use crate::bytecode::PROGRAM_BYTES_MAX;
use crate::collector::CopyOptions;
use crate::fault::Result;
use crate::heap::{Heap, WORD_BYTES};
use crate::module::snapshot::Snapshot;
use crate::module::{LoadError, Module};
use crate::value::{Kind, Value};
use crate::{Budget, OLDEST_VM_VERSION};

/// A top level that needs more gas runs in each program.
const TOP_LEVEL_GAS_MAX: u64 = 100_000_000;
/// A top level that needs less gas, and leaves no object, is not worth a snapshot.
const TOP_LEVEL_GAS_MIN: u64 = 1000;
/// From this size of the shared words on, a heap returns to its module after a stop, for any machine to take.
const POOLED_BYTES_MIN: usize = 64 << 10;
const IDLE_HEAP_COUNT_MAX: usize = 3;

/// Runs the top level of the module `bytes`, which has no snapshot, and appends the resulting state to it. Appends
/// nothing if the top level hops, prints, raises or exceeds a limit: each program then runs it.
pub fn append_snapshot(bytes: &mut Vec<u8>) -> Result<(), LoadError> {
    let snapshot = encode_snapshot(Module::load(bytes)?);
    bytes.extend(snapshot.filter(|snapshot| bytes.len() + snapshot.len() <= PROGRAM_BYTES_MAX).unwrap_or_default());
    Ok(())
}

fn encode_snapshot(mut module: Module) -> Option<Vec<u8>> {
    let address = module.truncate_entry_point()?;
    let (module, mut machine) = (Arc::new(module), Machine::new());
    let (budget, input) = (Budget { gas: TOP_LEVEL_GAS_MAX, hops: 0 }, Bytes::from_static(meshvm_document::NIL));
    // The compiler does not know the cluster's version, and the nodes of every supported release must accept the snapshot.
    machine.start_with_version(&module, budget, input, OLDEST_VM_VERSION).ok()?;
    let interpreter = &mut machine.interpreter;
    loop {
        match interpreter.execute_until_flow(&module, &mut std::collections::BTreeMap::new(), 0) {
            Ok(Flow::Finish { .. }) if interpreter.get_frame().address == address => break,
            Ok(_) => return None,
            Err(fault) => interpreter.handle_fault(&module, *fault).ok()?,
        }
    }
    let (gas_used, base) = (interpreter.get_usage().gas_used, interpreter.get_frame().base);
    let mut stack = interpreter.stack[..interpreter.get_stack_length(&module)].to_vec();
    for (register, value) in stack[base..].iter_mut().enumerate() {
        if !module.functions[0].liveness.is_live(address, register) {
            *value = Value::UNBOUND;
        }
    }
    let Interpreter { heap, collector, stop, .. } = interpreter;
    heap.gas_remaining.set(TOP_LEVEL_GAS_MAX);
    decode_reachable_documents(heap, stack.clone()).ok()?;
    let (objects_start, options) =
        (module.shared_words.len(), CopyOptions { trims_capacity: true, ..CopyOptions::default() });
    collector.copy_reachable(heap, objects_start, options, &mut stack).ok()?;
    collector.commit(heap);
    let objects = &heap.words[objects_start..];
    if stop.output_bytes > 0 || (objects.is_empty() && gas_used < TOP_LEVEL_GAS_MIN) {
        return None;
    }
    Snapshot { gas_used, address, stack }.encode(objects_start, objects)
}

/// Otherwise each program would decode, and then carry, a table that came from `json.loads`.
fn decode_reachable_documents(heap: &mut Heap, mut pending: Vec<Value>) -> Result<()> {
    let mut visited = rustc_hash::FxHashSet::default();
    while let Some(value) = pending.pop() {
        if value.is_block() && visited.insert(value) {
            match heap.read(value.to_block())? {
                [_, encoding, ..] if !encoding.has_tag(Kind::Document) => {}
                [_, _, ..] if value.has_tag(Kind::List) => drop(heap.decode_list(value)?),
                [_, _, ..] => heap.decode_dict(value)?,
                _ => {}
            }
            pending.extend(heap.read(value.to_block())?.iter().filter(|field| field.is_block()));
        }
    }
    Ok(())
}

impl Machine {
    /// Makes `module` the current one, and the heap start with its shared words.
    pub(super) fn attach_module(&mut self, module: &Arc<Module>) {
        self.release_heap();
        let heap = &mut self.interpreter.heap;
        if !self.module.as_ref().is_some_and(|current| Arc::ptr_eq(current, module)) {
            self.module = Some(Arc::clone(module));
            heap.words.clear();
        }
        if module.get_shared_bytes() >= POOLED_BYTES_MIN
            && let Some(words) = module.idle_heaps.lock().unwrap_or_else(PoisonError::into_inner).pop()
        {
            heap.words = words;
        } else if heap.words.is_empty() {
            heap.words.extend_from_slice(&module.shared_words);
        }
        heap.patches.shared_length = module.shared_words.len();
    }

    /// Undoes the last stop's changes to the shared words, and returns a large heap to its module.
    pub(super) fn release_heap(&mut self) {
        let (Some(module), heap) = (&self.module, &mut self.interpreter.heap) else { return };
        heap.revert_patches(&module.shared_words);
        if module.get_shared_bytes() >= POOLED_BYTES_MIN && !heap.words.is_empty() {
            let mut words = std::mem::take(&mut heap.words);
            words.truncate(module.shared_words.len());
            words.shrink_to(2 * words.len() + IDLE_BYTES_MAX / WORD_BYTES);
            let mut idle_heaps = module.idle_heaps.lock().unwrap_or_else(PoisonError::into_inner);
            if idle_heaps.len() < IDLE_HEAP_COUNT_MAX {
                idle_heaps.push(words);
            }
        }
    }
}

impl Interpreter {
    /// Continues a program that has just started from the snapshot, unless its budget would not last until there.
    pub(super) fn skip_top_level(&mut self, module: &Module) {
        let (stack_length, base) = (self.get_stack_length(module), self.get_frame().base);
        if let Some(snapshot) = module.snapshot.as_ref().filter(|snapshot| snapshot.stack.len() == stack_length)
            && let Some(gas_remaining) = self.budget.gas.checked_sub(snapshot.gas_used)
        {
            let request = self.stack[base];
            self.stack[..stack_length].copy_from_slice(&snapshot.stack);
            (self.stack[base], self.get_frame_mut().address) = (request, snapshot.address);
            self.heap.gas_remaining.set(gas_remaining);
        }
    }
}
