//! The execution of one stop of one program.

mod attribute;
mod call;
mod children;
mod copies;
mod delegation;
mod fast_path;
mod frames;
mod generator;
mod hop_estimate;
mod image;
mod instruction;
mod legacy_etags;
mod native_call;
mod shortcuts;
mod suspend;
mod top_level;
mod unwind;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

pub(crate) use children::ChildNative;
pub use children::{Fork, Join};
pub(crate) use generator::NATIVES as GENERATOR_NATIVES;
pub use image::{StateError, Summary, read_output, read_summary, unpack_image};
pub use top_level::append_snapshot;

use crate::builtins::Stop;
use crate::collector::{Collector, CopyOptions};
use crate::fault::{Fault, Result, new_fatal};
use crate::heap::{HEAP_WORDS_MAX, Heap, WORD_BYTES};
use crate::input::{Input, InputPart, InputSource, MissingInput, SuppliedParts};
use crate::limits::INPUT_BYTES_MAX;
use crate::module::Module;
use crate::packing::Packer;
use crate::value::{Span, Value};
use crate::{Budget, Host, OLDEST_VM_VERSION, State, Step, Usage, VM_VERSION};

/// The stack starts with the output of earlier stops, followed by the globals and the frames.
const OUTPUT_SLOT: usize = 0;
const GLOBALS_START: usize = 1;
/// The slots before the registers of a frame: its position while it is in an image, and its generator or the
/// instance that it initializes.
const FRAME_HEADER_LENGTH: usize = 2;
/// The stack extends at least this far beyond the start of the current registers.
const WINDOW_LENGTH: usize = 256;
/// The least growth of the heap, in words, between two collections within a stop.
const COLLECTION_INTERVAL_MIN: usize = 32 << 10;
/// A larger read is followed by a collection, which enforces the memory limit.
const POSTPONING_READ_WORDS_MAX: usize = 1 << 20;
/// The size of the buffers that an idle machine may keep for the next stop.
const IDLE_BYTES_MAX: usize = 2 << 20;

/// Runs programs, one stop at a time. Reusing a machine recycles its buffers and affects no result.
#[derive(Debug, Default)]
pub struct Machine {
    missing_input: Option<MissingInput>,
    input_reads: Vec<Range<usize>>,
    supplied_parts: SuppliedParts,
    /// As of the end of the last stop.
    final_usage: Usage,
    /// Kept between stops, so that the next stop of the same module does not touch the shared reference count.
    module: Option<Arc<Module>>,
    interpreter: Interpreter,
}

#[derive(Clone, Copy, Debug)]
struct Frame {
    function: usize,
    /// The address of the instruction that is executing, or is about to.
    address: usize,
    /// The stack index of register 0.
    base: usize,
    /// The register that receives the result of the call in progress.
    result_register: usize,
}

#[derive(Debug, Default)]
struct Interpreter {
    heap: Heap,
    stack: Vec<Value>,
    /// Empty while the machine is idle.
    frames: Vec<Frame>,
    stop: Stop,
    collector: Collector,
    budget: Budget,
    layout: image::Layout,
    packer: Packer,
    /// The heap length beyond which garbage is collected after the current instruction.
    collection_threshold: usize,
    lineage: children::Lineage,
    top_levels: children::TopLevels,
    /// Present between `Flow::Fork` and the suspension.
    pending_fork: Option<children::PendingFork>,
    /// The payload of the join from which the stop has resumed, until it runs.
    pending_join: Option<Bytes>,
}

/// What follows an instruction.
enum Flow {
    /// The current frame holds the address of the next instruction.
    Continue,
    Hop {
        partition: Value,
    },
    Fork,
    Finish {
        result: Value,
    },
}

impl Machine {
    pub fn new() -> Self {
        Self::default()
    }

    fn prepare(&mut self, module: &Arc<Module>, budget: Budget) {
        self.attach_module(module);
        let Interpreter { heap, stop, frames, .. } = &mut self.interpreter;
        if !Arc::ptr_eq(&heap.symbols, &module.symbols) {
            heap.symbols = Arc::clone(&module.symbols);
        }
        frames.clear();
        stop.output.clear();
        (stop.child_output_bytes, stop.is_output_saved, stop.is_repetition) = (0, false, false);
        stop.read_set.clear();
        (stop.written_bytes, stop.written_name_bytes) = (0, 0);
        self.interpreter.packer.reset();
        (self.interpreter.lineage, self.interpreter.top_levels, self.interpreter.pending_join) = Default::default();
        // The interpreter loop counts gas in an `i64`.
        self.interpreter.budget = Budget { gas: budget.gas.min(i64::MAX as u64), ..budget };
    }

    /// Prepares to run the top level of `module` and then `main(request)`, where `input` is the request's document.
    /// Any stop in progress is discarded.
    pub fn start(&mut self, module: &Arc<Module>, budget: Budget, input: Bytes) -> Result<(), StateError> {
        self.start_with_version(module, budget, input, VM_VERSION)
    }

    /// Like [`Machine::start`]. All stops of the program, and of its children, have the results and the gas of `vm_version`.
    ///
    /// # Panics
    /// If `vm_version` is not between [`OLDEST_VM_VERSION`] and [`VM_VERSION`].
    pub fn start_with_version(
        &mut self,
        module: &Arc<Module>,
        budget: Budget,
        input: Bytes,
        vm_version: u32,
    ) -> Result<(), StateError> {
        assert!((OLDEST_VM_VERSION..=VM_VERSION).contains(&vm_version), "VM version {vm_version} is not supported");
        self.prepare(module, budget);
        self.interpreter.heap.vm_version = vm_version;
        if input.len() > INPUT_BYTES_MAX {
            return Err(StateError::InputTooLong { length: input.len() });
        }
        self.interpreter.start(module, input).map_err(|_| StateError::MalformedInput)
    }

    /// Prepares to continue after the `hop()` that produced `state`. Any stop in progress is discarded.
    pub fn resume(&mut self, module: &Arc<Module>, budget: Budget, state: &State) -> Result<(), StateError> {
        self.prepare(module, budget);
        self.interpreter.load_image(module, state, None).inspect_err(|_| self.interpreter.frames.clear())
    }

    /// Like [`Machine::resume`], but `state.input` may be left out, with `state.input_parts` instead. The caller must
    /// check [`Machine::get_missing_input`] after each call of `run`.
    pub fn resume_with_parts(&mut self, module: &Arc<Module>, budget: Budget, state: &State) -> Result<(), StateError> {
        self.prepare(module, budget);
        self.interpreter
            .load_image(module, state, Some(&state.input_parts))
            .inspect_err(|_| self.interpreter.frames.clear())
    }

    /// After [`Machine::resume_with_parts`], lets the stop read the parts that it lacks from `source`.
    pub fn set_input_source(&mut self, source: Box<dyn InputSource>) {
        self.interpreter.heap.input.set_source(source);
    }

    /// Returns the parts that the stop that has ended has read from that source.
    pub fn take_supplied_parts(&mut self) -> impl Iterator<Item = InputPart> + use<> {
        std::mem::take(&mut self.supplied_parts)
    }

    /// After [`Machine::resume_with_parts`], lets the stop read a few kilobytes of its whole `input`.
    pub fn observe_input(&mut self, input: Bytes) {
        self.interpreter.heap.input.observe(input);
    }

    /// Returns the parts of the observed input with which the stop that has ended could run again.
    pub fn take_input_reads(&mut self) -> Vec<Range<usize>> {
        std::mem::take(&mut self.input_reads)
    }

    /// If the last call of `run` needed input that it did not have, its step and writes are meaningless, and the stop
    /// must be run again with that part.
    pub fn get_missing_input(&self) -> Option<MissingInput> {
        self.missing_input.clone()
    }

    /// Executes instructions until the stop ends or they have used at least `slice_gas`. A builtin function is one
    /// instruction, so a slice can use much more; [`Machine::get_usage`] tells how much.
    ///
    /// # Panics
    /// If no stop is in progress.
    pub fn run(&mut self, host: &mut dyn Host, slice_gas: u64) -> Step {
        let step = self.run_interpreter(host, slice_gas);
        if !matches!(step, Step::Yielded) || self.missing_input.is_some() {
            self.end_stop();
        }
        step
    }

    fn run_interpreter(&mut self, host: &mut dyn Host, slice_gas: u64) -> Step {
        let module = self.module.as_deref().filter(|_| !self.interpreter.frames.is_empty());
        let module = module.expect("Machine::run needs a successful call of start or resume for each stop");
        let step = match self.interpreter.run(module, host, slice_gas) {
            Step::Finished(outcome) => Step::Finished(self.interpreter.attach_reads(outcome)),
            step => step,
        };
        self.missing_input = self.interpreter.heap.input.get_missing();
        step
    }

    fn end_stop(&mut self) {
        self.final_usage = self.interpreter.get_usage();
        self.interpreter.frames.clear();
        let mut input = std::mem::take(&mut self.interpreter.heap.input);
        (self.input_reads, self.supplied_parts) = (input.take_observed_ranges(), input.supplied_parts);
        self.interpreter.packer.reset();
        self.release_heap();
        if self.memory_bytes() > IDLE_BYTES_MAX {
            self.interpreter = Interpreter::default();
        }
    }

    /// Runs the stop to its end. If `interruption` occurs first, also within a builtin function, the stop is discarded, and
    /// the result is `None`.
    pub fn run_until_interrupted(
        &mut self,
        host: &mut dyn Host,
        slice_gas: u64,
        interruption: crate::Interruption,
    ) -> Option<Step> {
        self.interpreter.heap.reserve_gas(slice_gas, interruption);
        let step = self.run_interpreter(host, u64::MAX);
        let is_interrupted = self.interpreter.heap.gas_reserve.is_interrupted.get();
        self.end_stop();
        Some(step).filter(|_| !is_interrupted)
    }

    /// What the program has consumed so far. Meaningful unless it has finished.
    pub fn get_usage(&self) -> Usage {
        if self.interpreter.frames.is_empty() { self.final_usage } else { self.interpreter.get_usage() }
    }

    /// What the current stop has printed, which follows [`read_output`] of its state. It is valid even after a panic.
    pub fn get_stop_output(&self) -> &str {
        let stop = &self.interpreter.stop;
        stop.output.get(stop.child_output_bytes..).unwrap_or_default()
    }

    /// The size of the buffers that this machine owns.
    pub fn memory_bytes(&self) -> usize {
        let Interpreter { heap, stack, frames, stop, collector, packer, .. } = &self.interpreter;
        (heap.words.capacity() + heap.remembered.capacity() + heap.expanded_dicts.capacity() + stack.capacity())
            * WORD_BYTES
            + frames.capacity() * size_of::<Frame>()
            + stop.get_buffer_bytes()
            + collector.get_buffer_bytes()
            + packer.get_buffer_bytes()
    }
}

impl Interpreter {
    fn start(&mut self, module: &Module, input: Bytes) -> Result<()> {
        self.heap.words.truncate(module.shared_words.len());
        self.heap.words.resize(module.shared_words.len() + image::HEADER_WORDS, Value::ZERO);
        self.layout = image::Layout::default();
        (self.stop.hop_count, self.stop.write_count, self.stop.output_bytes) = (0, 0, 0);
        self.stop.partition.clear();
        self.stop.has_partition = false;
        let document = Span { offset: 0, length: input.len(), is_in_input: true, is_known_ascii: false };
        // The setup is free, so that even a budget of zero ends in an exhaustion result.
        self.begin_stop(input.into(), u64::MAX);
        let request = self.heap.decode_document(document)?;
        self.stack.clear();
        self.stack.resize(GLOBALS_START + module.global_names.len(), Value::UNBOUND);
        let base = self.prepare_frame(module, self.stack.len(), 0)?;
        self.stack[base] = request;
        self.frames.push(Frame { function: 0, address: 0, base, result_register: 0 });
        self.heap.gas_remaining.set(self.budget.gas);
        self.skip_top_level(module);
        Ok(())
    }

    /// Makes all objects of the heap old.
    fn begin_stop(&mut self, input: Input, gas_remaining: u64) {
        let heap = &mut self.heap;
        (heap.input, heap.nursery_start) = (input, heap.words.len());
        heap.stop_start = heap.nursery_start;
        heap.gas_remaining.set(gas_remaining);
        heap.gas_reserve = Default::default();
        heap.patterns.begin_stop();
        heap.members.invalidate();
        heap.expanded_dicts.clear();
        heap.character_indexes.invalidate();
        heap.remembered.clear();
        heap.remembered.resize(heap.nursery_start.div_ceil(64), 0);
        self.collection_threshold = heap.words.len() + COLLECTION_INTERVAL_MIN;
    }

    fn run(&mut self, module: &Module, host: &mut dyn Host, slice_gas: u64) -> Step {
        let slice_end = self.heap.gas_remaining.get().saturating_sub(slice_gas.max(1));
        loop {
            let flow = match self.pending_join.take().map(|payload| self.complete_join(module, &payload)) {
                None | Some(Ok(None)) => self.execute_until_flow(module, host, slice_end),
                Some(Ok(Some(outcome))) => return Step::Finished(outcome),
                Some(Err(fault)) => Err(fault),
            };
            let step = match flow {
                Ok(Flow::Continue) => Ok(Step::Yielded),
                Ok(Flow::Hop { partition }) => self.suspend_in_hop(module, partition).map(Step::Hopped),
                Ok(Flow::Fork) => self.suspend_in_fork(module).map(Step::Hopped),
                Ok(Flow::Finish { result }) => return Step::Finished(self.finish(module, result)),
                Err(fault) => Err(fault),
            };
            match step.map_err(|fault| self.handle_fault(module, *fault)) {
                Ok(step) => return step,
                Err(Ok(())) => {}
                // The stop is void, so it needs no traceback.
                Err(Err(_))
                    if self.heap.input.get_missing().is_some() || self.heap.gas_reserve.is_interrupted.get() =>
                {
                    return Step::Yielded;
                }
                Err(Err(fault)) => return Step::Finished(self.fail(module, *fault)),
            }
        }
    }

    /// Returns `Flow::Continue` once the remaining gas is down to `slice_end`.
    fn execute_until_flow(&mut self, module: &Module, host: &mut dyn Host, slice_end: u64) -> Result<Flow> {
        loop {
            if self.heap.words.len() > self.collection_threshold {
                self.collect_garbage(module, CopyOptions::default())?;
            }
            let flow = match self.run_fast_paths(module, slice_end) {
                Ok(fast_path::Exit::Control) => self.execute_control_instruction(module, host),
                Ok(fast_path::Exit::Resume(generator)) => {
                    self.resume_generator(module, generator).map(|()| Flow::Continue)
                }
                Ok(fast_path::Exit::Yield(item)) => self.yield_item(module, item).map(|()| Flow::Continue),
                Ok(fast_path::Exit::HeapFull) => continue,
                Ok(fast_path::Exit::SliceEnd) if self.heap.gas_remaining.get() == 0 => {
                    self.heap.release_gas(1);
                    if self.heap.gas_remaining.get() > 0 {
                        continue;
                    }
                    Err(Fault::GasExhausted.into())
                }
                Ok(fast_path::Exit::SliceEnd) => return Ok(Flow::Continue),
                Err(fault) => Err(fault),
            };
            match flow.or_else(|fault| self.delegate_instruction(module, host, *fault))? {
                Flow::Continue => {}
                flow => return Ok(flow),
            }
        }
    }

    /// Follows a read of records, which the heap has from `start` on. They are all reachable, so a collection would only
    /// copy them, unless the nursery has much else.
    fn postpone_collection(&mut self, start: usize) {
        let length = self.heap.words.len();
        if start - self.heap.nursery_start < COLLECTION_INTERVAL_MIN && length - start < POSTPONING_READ_WORDS_MAX {
            self.collection_threshold = self.collection_threshold.max(length + (length - start));
        }
    }

    fn collect_garbage(&mut self, module: &Module, options: CopyOptions) -> Result<()> {
        let (stack_length, output) = (self.get_stack_length(module), self.stack[OUTPUT_SLOT]);
        // A failed collection ends the program and moves nothing, and the outcome still needs the output.
        let result = self.collector.collect_nursery(&mut self.heap, options, &mut self.stack[..stack_length]);
        result.inspect_err(|_| self.stack[OUTPUT_SLOT] = output)?;
        // The next collection waits for as much allocation as this one did work.
        let work = self.heap.words.len() - self.heap.nursery_start + self.heap.nursery_start / 4 + stack_length;
        // Garbage must leave room for an object as large as the memory limit, which is half of the heap.
        let room = (HEAP_WORDS_MAX / 2).saturating_sub(self.heap.words.len()).max(HEAP_WORDS_MAX / 16);
        self.collection_threshold = self.heap.words.len() + work.clamp(COLLECTION_INTERVAL_MIN, room);
        Ok(())
    }

    #[inline]
    fn get_frame(&self) -> Frame {
        self.frames[self.frames.len() - 1]
    }

    #[inline]
    fn get_frame_mut(&mut self) -> &mut Frame {
        let index = self.frames.len() - 1;
        &mut self.frames[index]
    }

    /// The number of stack slots in use.
    #[inline]
    fn get_stack_length(&self, module: &Module) -> usize {
        let frame = self.get_frame();
        frame.base + module.functions[frame.function].register_count
    }

    fn get_usage(&self) -> Usage {
        let gas_used = self.budget.gas.saturating_sub(self.heap.gas_remaining.get() + self.heap.gas_reserve.gas.get());
        Usage { gas_used, hop_count: self.stop.hop_count, write_count: self.stop.write_count }
    }
}

#[cold]
fn new_limit_error(subject: &str, length: usize, limit: usize) -> Box<Fault> {
    new_fatal("MemoryError", format_args!("{subject} has {length} bytes, and the limit is {limit}"))
}
