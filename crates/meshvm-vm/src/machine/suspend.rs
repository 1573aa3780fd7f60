//! `hop()` and `map_parallel()`: deciding what travels.

use super::children::PendingFork;
use super::image::HEADER_WORDS;
use super::{Interpreter, Machine, OUTPUT_SLOT, new_limit_error};
use crate::collector::CopyOptions;
use crate::fault::{Fault, Result, exception};
use crate::heap::WORD_BYTES;
use crate::limits::STATE_BYTES_MAX;
use crate::module::Module;
use crate::value::{Kind, Value};
use crate::{PARTITION_BYTES_MAX, State};

const HOP_GAS: usize = 200;
const IMAGE_BYTES_PER_GAS: usize = 64;
/// Less garbage than this, in words, is not worth the large difference between two images that compaction causes.
const GARBAGE_WORDS_MIN: usize = 256;
/// Besides growth, these hop counts and the multiples of the interval trigger a census, which finds dropped objects.
/// From the third on, one is skipped if the growth of its stop would trigger one before the hop count has doubled.
const CENSUS_HOP_COUNTS: [u32; 4] = [1, 2, 8, 24];
const CENSUS_HOP_INTERVAL: u32 = 64;
/// The input stops travelling once the referenced parts, which are then copied, are at most this fraction of it.
const INPUT_COPY_DIVISOR: usize = 4;
/// Larger parts stay in the input, because a copy counts against the limit of the state.
const INPUT_COPY_BYTES_MAX: usize = 64 << 10;
/// An input of this length may stay at its home. The first hop then copies the short strs that stop 0 has taken from it,
/// up to `SHORT_INPUT_COPY_BYTES`, because each would cost a later stop a round trip.
const REMOTE_INPUT_BYTES_MIN: usize = 8 << 10;
const SHORT_INPUT_COPY_BYTES: usize = 256;
/// A larger input and heap stay apart, so that the input cannot bring a state near its limit.
const ABSORPTION_BYTES_MAX: usize = STATE_BYTES_MAX / 8;

impl Machine {
    /// Whether the state that has just been resumed has no input, but can reach a part of one. For tests.
    #[doc(hidden)]
    pub fn refers_to_released_input(&mut self) -> bool {
        let (Some(module), interpreter) = (&self.module, &mut self.interpreter) else { return false };
        interpreter.heap.input.len() == 0
            && interpreter.copy_all_objects(module, CopyOptions::default()).is_ok()
            && interpreter.collector.input_bytes > 0
    }
}

impl Interpreter {
    pub(super) fn suspend_in_hop(&mut self, module: &Module, partition: Value) -> Result<State> {
        if !partition.has_tag(Kind::Str) {
            return Err(exception!(TypeError, "partition must be a str, not {}", self.heap.get_type_name(partition)));
        }
        let partition_bytes = partition.to_span().length;
        if partition_bytes > PARTITION_BYTES_MAX {
            return Err(exception!(
                ValueError,
                "partition has {partition_bytes} bytes, and the limit is {PARTITION_BYTES_MAX}"
            ));
        }
        let mut buffer = [0; PARTITION_BYTES_MAX];
        buffer[..partition_bytes].copy_from_slice(self.heap.get_bytes(partition)?);
        let partition =
            std::str::from_utf8(&buffer[..partition_bytes]).map_err(|_| crate::fault::new_corruption_error())?;
        self.suspend(module, partition, None)
    }

    #[cold]
    pub(super) fn suspend_in_fork(&mut self, module: &Module) -> Result<State> {
        let fork = self.pending_fork.take();
        self.suspend(module, &self.stop.partition.clone(), fork)
    }

    fn suspend(&mut self, module: &Module, partition: &str, fork: Option<PendingFork>) -> Result<State> {
        if self.stop.hop_count >= self.budget.hops {
            return Err(Fault::HopsExhausted.into());
        }
        let stack_length = self.get_stack_length(module);
        self.heap.charge(HOP_GAS + stack_length)?;
        self.save_output()?;
        self.clear_dead_registers(module);
        let hop_count = self.stop.hop_count + 1;
        let is_census_hop = CENSUS_HOP_COUNTS.contains(&hop_count) || hop_count.is_multiple_of(CENSUS_HOP_INTERVAL);
        if !(is_census_hop && self.try_absorb_input(module)?) {
            self.collect_at_hop(module, self.get_root_length(module, partition), is_census_hop)?;
        }
        // The collection adds patches when it packs a dict of the module, so the length is final only now.
        let root_length = self.get_root_length(module, partition);
        if root_length > self.layout.root_capacity as usize {
            // Each new root area is encoded whole, so a growing stack gets twice its room, unless the limit is near.
            let is_small = (self.get_image_length(module) + root_length) * WORD_BYTES < STATE_BYTES_MAX / 4;
            let capacity =
                root_length + if self.layout.root_capacity > 0 && is_small { root_length } else { root_length / 4 };
            (self.layout.root_offset, self.layout.root_capacity) =
                (self.get_image_length(module) as u32, capacity as u32);
            self.heap.words.resize(self.heap.words.len() + capacity, Value::ZERO);
        }
        let image_bytes = self.get_image_length(module) * WORD_BYTES;
        if image_bytes > STATE_BYTES_MAX {
            return Err(new_limit_error("the state of the program at this hop", image_bytes, STATE_BYTES_MAX));
        }
        self.heap.charge(image_bytes / IMAGE_BYTES_PER_GAS)?;
        let unchanged_read_bytes = self.stop.read_set.finish_stop(&self.heap, image_bytes)?;
        self.stop.hop_count = hop_count;
        if unchanged_read_bytes.is_none() {
            self.lineage.record_compaction();
        }
        let image = self.write_image(module, partition, unchanged_read_bytes, fork);
        Ok(self.heap.input.build_state(image, hop_count))
    }

    /// The words that the root area needs for the stack, the name `partition` and the patches.
    fn get_root_length(&self, module: &Module, partition: &str) -> usize {
        let patch_length = if module.snapshot.is_some() { self.heap.patches.get_saved_length() } else { 0 };
        self.get_stack_length(module) + partition.len().div_ceil(WORD_BYTES) + patch_length
    }

    /// In words.
    fn get_image_length(&self, module: &Module) -> usize {
        self.heap.words.len() - module.shared_words.len()
    }

    fn collect_at_hop(&mut self, module: &Module, root_length: usize, is_census_hop: bool) -> Result<()> {
        let is_first_hop = self.stop.hop_count == 0;
        let may_leave_input = is_first_hop && self.heap.input.len() >= REMOTE_INPUT_BYTES_MIN;
        let short_input_bytes = if may_leave_input { SHORT_INPUT_COPY_BYTES } else { 0 };
        self.collect_garbage(module, CopyOptions { packs_dicts: true, short_input_bytes, ..CopyOptions::default() })?;
        let image_length = self.get_image_length(module);
        let is_too_long = (image_length + 2 * root_length) * WORD_BYTES > STATE_BYTES_MAX;
        let growth = self.heap.words.len() - self.heap.nursery_start;
        let is_census_near = self.stop.hop_count >= CENSUS_HOP_COUNTS[1]
            && image_length + growth * self.stop.hop_count as usize > self.layout.census_threshold as usize;
        // At the first hop, the collection above has seen nearly all objects.
        if is_first_hop && !is_too_long && self.collector.input_bytes > self.heap.input.len() / INPUT_COPY_DIVISOR {
            self.layout.census_threshold = (image_length * 2 + root_length + GARBAGE_WORDS_MIN) as u32;
        } else if is_too_long
            || (is_census_hop && !is_census_near)
            || image_length > self.layout.census_threshold as usize
        {
            self.take_census(module, is_too_long)?;
        }
        Ok(())
    }

    /// If the stop has used dicts all over the input, compacts the heap, decodes all small dicts of the input into it,
    /// and drops the input. Otherwise, the program would carry both the input and a reference to each dict.
    fn try_absorb_input(&mut self, module: &Module) -> Result<bool> {
        let byte_count = self.get_image_length(module) * WORD_BYTES + self.heap.input.len();
        if !self.heap.input.has_scattered_uses() || byte_count > ABSORPTION_BYTES_MAX {
            return Ok(false);
        }
        // Long strs are better left in the input, which no link repeats.
        let input_copy_bytes_max = self.heap.input.len() / 2;
        let options =
            CopyOptions { input_copy_bytes_max, packs_dicts: true, decodes_input: true, ..Default::default() };
        let roots = self.copy_all_objects(module, options)?;
        let image_length = self.collector.get_end() - module.shared_words.len();
        if self.collector.input_bytes > input_copy_bytes_max || image_length * WORD_BYTES > ABSORPTION_BYTES_MAX {
            return Ok(false);
        }
        self.commit_compaction(module, &roots);
        self.heap.input.release();
        self.layout.census_threshold = (image_length * 2 + GARBAGE_WORDS_MIN) as u32;
        Ok(true)
    }

    /// Copies all that is reachable into the collector. Returns the new stack, followed by the new patched values.
    fn copy_all_objects(&mut self, module: &Module, options: CopyOptions) -> Result<Vec<Value>> {
        let patched_values = self.heap.patches.iterate_value_offsets().map(|offset| self.heap.words[offset]);
        let stack = &self.stack[..self.get_stack_length(module)];
        let mut roots: Vec<_> = stack.iter().copied().chain(patched_values).collect();
        self.collector.copy_reachable(&self.heap, module.shared_words.len() + HEADER_WORDS, options, &mut roots)?;
        Ok(roots)
    }

    /// Replaces the heap with the result of [`Self::copy_all_objects`].
    fn commit_compaction(&mut self, module: &Module, roots: &[Value]) {
        self.collector.commit(&mut self.heap);
        let (stack, patched_values) = roots.split_at(self.get_stack_length(module));
        self.stack[..stack.len()].copy_from_slice(stack);
        for (offset, value) in self.heap.patches.iterate_value_offsets().zip(patched_values) {
            self.heap.words[offset] = *value;
        }
        self.layout.root_capacity = 0;
        self.packer.reset();
    }

    fn save_output(&mut self) -> Result<()> {
        if !self.stop.output.is_empty() {
            let text = self.heap.new_str(&self.stop.output)?;
            self.stack[OUTPUT_SLOT] = self.heap.new_tuple(&[text, self.stack[OUTPUT_SLOT]])?;
            self.stop.is_output_saved = true;
        }
        Ok(())
    }

    pub(super) fn clear_dead_registers(&mut self, module: &Module) {
        for (depth, frame) in self.frames.iter().enumerate() {
            let function = &module.functions[frame.function];
            // An instruction that waits for a generator or for replies may run again, so it still needs its operands.
            let may_repeat = self.frames.get(depth + 1).is_some_and(|callee| {
                module.functions[callee.function].code.is_generator
                    || module.symbols.runtime.repeats_caller(callee.function)
            });
            for (register, value) in self.stack[frame.base..][..function.register_count].iter_mut().enumerate() {
                let is_needed = if may_repeat {
                    function.liveness.is_live(frame.address, register)
                } else {
                    function.is_live_after(frame.address, register, Some(frame.result_register))
                };
                if !is_needed {
                    *value = Value::UNBOUND;
                }
            }
        }
    }

    /// Whether more than `INPUT_COPY_BYTES_MAX` of the state could return to the input. Scalars do not refer to it.
    fn has_large_decoded_input(&self, module: &Module) -> Result<bool> {
        let word_count_max = INPUT_COPY_BYTES_MAX / WORD_BYTES;
        Ok(self.get_image_length(module) > word_count_max
            && self.heap.count_hinted_words(&self.stack[..self.get_stack_length(module)])? > word_count_max)
    }

    /// Measures what is reachable, and compacts the heap if garbage dominates or the input can be dropped.
    fn take_census(&mut self, module: &Module, must_compact: bool) -> Result<()> {
        let (image_start, stack_length) = (module.shared_words.len(), self.get_stack_length(module));
        // Pruning traverses the module's objects too, which is not worthwhile if they are most of the work.
        let has_patches = !self.heap.patches.list.is_empty();
        if must_compact || (has_patches && self.get_image_length(module) > image_start) {
            self.heap.prune_objects(&self.stack[..stack_length], must_compact)?;
        }
        let options = CopyOptions { trims_capacity: must_compact, packs_dicts: true, ..CopyOptions::default() };
        let mut roots = self.copy_all_objects(module, options)?;
        let is_near_limit = (self.collector.get_end() - image_start + stack_length) * WORD_BYTES > STATE_BYTES_MAX / 2;
        let copy_bytes_max = if is_near_limit { 0 } else { INPUT_COPY_BYTES_MAX };
        let input_length = self.heap.input.len();
        let drops_input = input_length > 0
            && self.collector.input_bytes <= copy_bytes_max.min(input_length / INPUT_COPY_DIVISOR)
            && !self.has_large_decoded_input(module)?;
        if drops_input && self.collector.input_bytes > 0 {
            roots = self.copy_all_objects(module, CopyOptions { input_copy_bytes_max: usize::MAX, ..options })?;
        }
        let live_length = self.collector.get_end() - image_start + stack_length + 2 * self.heap.patches.list.len();
        let garbage_length = (self.heap.words.len() - image_start).saturating_sub(live_length);
        // If this stop created most of what is reachable, the images differ that much with or without compaction.
        let is_rewritten = self.heap.words.len() - self.heap.nursery_start > live_length / 2;
        let garbage_length_max = if is_rewritten { live_length / 2 } else { live_length };
        // Only the copy is independent of the input: packing a dict replaces its keys without counting them.
        if must_compact || drops_input || garbage_length > garbage_length_max.max(GARBAGE_WORDS_MIN) {
            self.commit_compaction(module, &roots);
        }
        if drops_input {
            self.heap.input.release();
        }
        // An image that grows without garbage is measured less often.
        let growth = if garbage_length < live_length / 4 && !is_rewritten { live_length } else { live_length / 2 };
        self.layout.census_threshold = (self.heap.words.len() - image_start + growth + GARBAGE_WORDS_MIN) as u32;
        Ok(())
    }
}
