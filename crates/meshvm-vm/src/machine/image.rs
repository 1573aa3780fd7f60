//! The format of an image: a [`Header`], followed by the [packed](crate::packing) words of the heap and the name of the
//! destination. Each segment of those words begins with a part of the [read set](crate::read_set). The earlier format
//! versions are still read: 2 has no read set, and 1 has the plain words. Version 4 is version 3 with a [`Trailer`] after
//! the name, and only the programs of a [tree](super::children) use it. Versions 1 to 4 belong to programs of VM version 1.
//! For VM version 2, version 5 replaces 3, and 6 replaces 4. That also has the [`TopLevels`] after the trailer.
//!
//! Objects keep their offsets. One of them is the root area, which holds the stack. It is rewritten in place at each
//! hop, so consecutive heaps differ only where the program changed something. If the module has a snapshot, the root
//! area ends with the patches to that.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;

use super::children::{Lineage, PendingFork, Suspension, TopLevels, Trailer, read_child_output};
use super::{FRAME_HEADER_LENGTH, Frame, GLOBALS_START, Interpreter, OUTPUT_SLOT, WINDOW_LENGTH};
use crate::bytecode::Instruction;
use crate::heap::{HEAP_WORDS_MAX, WORD_BYTES};
use crate::input::{Input, InputPart};
use crate::limits::{CALL_DEPTH_MAX, INPUT_BYTES_MAX, STATE_BYTES_MAX};
use crate::module::Module;
use crate::packing::{AppendedLog, PackedWords};
use crate::value::Value;
use crate::{Budget, State, Usage};

const _: () = assert!(cfg!(target_endian = "little") && usize::BITS == 64, "images are little-endian 64-bit words");

/// The last byte is the format version.
const MAGIC: [u8; 4] = *b"MSI\x05";
const TRAILER_MAGIC: [u8; 4] = *b"MSI\x06";
const VERSION_4_MAGIC: [u8; 4] = *b"MSI\x04";
const VERSION_3_MAGIC: [u8; 4] = *b"MSI\x03";
const VERSION_2_MAGIC: [u8; 4] = *b"MSI\x02";
const FLAT_MAGIC: [u8; 4] = *b"MSI\x01";
pub(super) const HEADER_WORDS: usize = size_of::<Header>() / WORD_BYTES;
/// A frame's position is its address, shifted by this, plus its function index.
const ADDRESS_SHIFT: u32 = 16;

/// Why a program cannot start or resume.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    #[error("the input has {length} bytes, and the limit is {INPUT_BYTES_MAX}")]
    InputTooLong { length: usize },
    #[error("the input is not a document")]
    MalformedInput,
    #[error("the state is not an image of format version 1 to {}", TRAILER_MAGIC[3])]
    UnknownFormat,
    #[error("the state belongs to another module")]
    ModuleMismatch,
    #[error("the state refers to an input of {expected_length} bytes, but its input has {actual_length}")]
    InputMismatch { expected_length: usize, actual_length: usize },
    #[error("the state has used {gas_used} gas, which exceeds the budget of {gas_budget}")]
    BudgetExceeded { gas_used: u64, gas_budget: u64 },
    #[error("the state waits for the children of map_parallel")]
    AwaitsChildren,
    #[error("the state is corrupt: its {part} is invalid")]
    Corrupt { part: &'static str },
}

/// What an image tells without its module.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary<'a> {
    /// The destination of the pending hop, or the partition at which `map_parallel` returns.
    pub partition: &'a str,
    /// False if the program has called `map_parallel` before its first `hop()`. `partition` is then empty.
    pub has_partition: bool,
    /// Present if the image is a [`crate::Fork`].
    pub child_count: Option<u32>,
    /// The calls of `map_parallel`, including a pending one.
    pub fork_count: u32,
    /// The counters, including the pending hop.
    pub usage: Usage,
    pub vm_version: u32,
}

/// The fields of the header that only garbage collection changes. Offsets and lengths count words of the image.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Layout {
    pub root_offset: u32,
    /// Zero if there is no root area.
    pub root_capacity: u32,
    /// The image length beyond which the garbage among old objects is measured.
    pub census_threshold: u32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    magic: [u8; 4],
    module_fingerprint: u32,
    gas_used: u64,
    write_count: u64,
    hop_count: u32,
    /// The length of the header and the unpacked words.
    image_bytes: u32,
    input_bytes: u32,
    output_bytes: u32,
    partition_bytes: u32,
    stack_length: u32,
    layout: Layout,
    /// The heap offset of the image, in words. The constants of the module precede it.
    image_start: u32,
}

/// Offsets in an image also depend on the length of the constants that precede it.
fn get_fingerprint(module: &Module) -> u32 {
    let [first, second, third, fourth, ..] = module.hash();
    u32::from_le_bytes([first, second, third, fourth]) ^ module.shared_words.len() as u32
}

/// An image whose lengths are consistent.
pub(super) struct Image<'a> {
    header: Header,
    partition: &'a str,
    body: Body<'a>,
    pub trailer: Trailer,
    /// Encoded. Only format version 6 has them.
    top_levels: Option<&'a [u8]>,
    pub payload: &'a [u8],
}

enum Body<'a> {
    /// Format version 1: the words after the header.
    Flat(&'a [u8]),
    Packed(PackedWords<'a>),
}

impl Header {
    /// The bytes of the root area in which format version 1 has the name of the destination.
    fn locate_partition(&self) -> Range<usize> {
        let stack_end = (self.layout.root_offset as usize + self.stack_length as usize) * WORD_BYTES;
        stack_end..stack_end + self.partition_bytes as usize
    }
}

impl<'a> Image<'a> {
    pub(super) fn parse(image: &'a [u8]) -> Result<Self, StateError> {
        let (header, rest) = image.split_at_checked(size_of::<Header>()).ok_or(StateError::UnknownFormat)?;
        let header: Header = bytemuck::pod_read_unaligned(header);
        let (image_bytes, partition_range) = (header.image_bytes as usize, header.locate_partition());
        let (mut trailer, mut top_levels, mut payload) = (Trailer::PLAIN, None, &[][..]);
        let parts = match header.magic {
            FLAT_MAGIC => (image.len() == image_bytes).then(|| (image.get(partition_range.clone()), Body::Flat(rest))),
            MAGIC | VERSION_3_MAGIC | VERSION_2_MAGIC => PackedWords::parse(rest, header.magic != VERSION_2_MAGIC)
                .filter(|(_, partition)| partition.len() == partition_range.len())
                .map(|(words, partition)| (Some(partition), Body::Packed(words))),
            TRAILER_MAGIC | VERSION_4_MAGIC => PackedWords::parse(rest, true).and_then(|(words, suffix)| {
                let (partition, rest) = suffix.split_at_checked(partition_range.len())?;
                (trailer, payload) = postcard::take_from_bytes(rest).ok()?;
                if header.magic == TRAILER_MAGIC {
                    (top_levels, payload) =
                        postcard::take_from_bytes(payload).ok().map(|(bytes, rest)| (Some(bytes), rest))?;
                }
                Some((Some(partition), Body::Packed(words)))
            }),
            _ => return Err(StateError::UnknownFormat),
        };
        let is_valid_length =
            (size_of::<Header>()..=STATE_BYTES_MAX).contains(&image_bytes) && image_bytes.is_multiple_of(WORD_BYTES);
        let (partition, body) = parts.filter(|_| is_valid_length).ok_or(StateError::Corrupt { part: "length" })?;
        let roots_end = (header.layout.root_offset as usize + header.layout.root_capacity as usize) * WORD_BYTES;
        let partition = (partition.filter(|_| partition_range.end <= roots_end && roots_end <= image_bytes))
            .and_then(|bytes| std::str::from_utf8(bytes).ok())
            .ok_or(StateError::Corrupt { part: "root area" })?;
        Ok(Self { header, partition, body, trailer, top_levels, payload })
    }

    pub(super) fn get_vm_version(&self) -> u32 {
        if self.header.magic[3] >= MAGIC[3] { 2 } else { 1 }
    }

    pub(super) fn get_usage(&self) -> Usage {
        let Header { gas_used, hop_count, write_count, .. } = self.header;
        Usage { gas_used, hop_count, write_count }
    }

    /// Returns a copy of an image that has a trailer, with the same heap.
    pub(super) fn replace_trailer(&self, usage: Usage, trailer: Trailer, payload: &[u8]) -> Bytes {
        let (Usage { gas_used, hop_count, write_count }, Body::Packed(words)) = (usage, &self.body) else {
            unreachable!("an image with a trailer is packed")
        };
        let header = Header { gas_used, hop_count, write_count, ..self.header };
        words.repack(bytemuck::bytes_of(&header), &trailer.encode_suffix(self.partition, self.top_levels, payload))
    }

    /// Makes `words` the first `start` of its words, followed by those of the image. The header's words are zero.
    /// Appends the read set to `read_log`.
    fn unpack_into(&self, words: &mut Vec<Value>, start: usize, read_log: &mut Vec<u8>) -> Result<(), StateError> {
        words.truncate(start);
        words.resize(start + self.header.image_bytes as usize / WORD_BYTES, Value::ZERO);
        let objects = &mut words[start + HEADER_WORDS..];
        match &self.body {
            Body::Flat(bytes) => bytemuck::cast_slice_mut(objects).copy_from_slice(bytes),
            Body::Packed(packed) => {
                packed.unpack_into(objects, read_log).ok_or(StateError::Corrupt { part: "heap" })?
            }
        }
        Ok(())
    }
}

/// Reads the destination and the counters of an image, in constant time.
pub fn read_summary(image: &[u8]) -> Result<Summary<'_>, StateError> {
    let image @ Image { partition, trailer: Trailer { lineage, has_partition, suspension }, .. } = Image::parse(image)?;
    let child_count = if let Suspension::Fork { child_count, .. } = suspension { Some(child_count) } else { None };
    Ok(Summary {
        partition,
        has_partition,
        child_count,
        fork_count: lineage.fork_count,
        usage: image.get_usage(),
        vm_version: image.get_vm_version(),
    })
}

/// Converts `image` to format version 1, whose length is what [`STATE_BYTES_MAX`] limits. It has no read set.
pub fn unpack_image(image: &[u8]) -> Result<Vec<u8>, StateError> {
    let (image, mut words) = (Image::parse(image)?, Vec::new());
    image.unpack_into(&mut words, 0, &mut Vec::new())?;
    words[..HEADER_WORDS].copy_from_slice(bytemuck::cast_slice(&[Header { magic: FLAT_MAGIC, ..image.header }]));
    let mut bytes = bytemuck::cast_slice(&words).to_vec();
    bytes[image.header.locate_partition()].copy_from_slice(image.partition.as_bytes());
    Ok(bytes)
}

/// Reads what the program has printed up to the hop that produced `image`.
pub fn read_output(image: &[u8]) -> Result<String, StateError> {
    let image @ Image { header, trailer, payload, .. } = Image::parse(image)?;
    let child_output = if trailer.suspension == Suspension::Join { read_child_output(payload)? } else { String::new() };
    if header.output_bytes == 0 && child_output.is_empty() {
        return Ok(String::new());
    }
    let image_start = header.image_start as usize;
    if image_start + header.image_bytes as usize / WORD_BYTES > HEAP_WORDS_MAX || header.stack_length == 0 {
        return Err(StateError::Corrupt { part: "output" });
    }
    // The output consists of objects of the image, so the constants are not needed.
    let mut interpreter = Interpreter::default();
    image.unpack_into(&mut interpreter.heap.words, image_start, &mut Vec::new())?;
    interpreter.stack = vec![interpreter.heap.words[image_start + header.layout.root_offset as usize + OUTPUT_SLOT]];
    interpreter.stop.output_bytes = header.output_bytes as usize;
    interpreter.stop.append_output(&child_output);
    Ok(interpreter.collect_output())
}

impl Interpreter {
    fn get_root_end(&self, module: &Module) -> usize {
        module.shared_words.len() + self.layout.root_offset as usize + self.layout.root_capacity as usize
    }

    /// Writes the root area, which is large enough, and packs the image. The previous image has the first
    /// `unchanged_read_bytes` of the read set, unless that has been compacted.
    pub(super) fn write_image(
        &mut self,
        module: &Module,
        partition: &str,
        unchanged_read_bytes: Option<usize>,
        fork: Option<PendingFork>,
    ) -> Bytes {
        let has_trailer =
            fork.is_some() || self.lineage != Lineage::default() || self.top_levels != TopLevels::default();
        let suffix = has_trailer.then(|| {
            let has_partition = fork.is_none() || self.stop.has_partition;
            let (suspension, payload) = fork.map(|fork| self.encode_fork(fork)).unwrap_or_default();
            let top_levels = (self.heap.vm_version >= 2).then(|| self.top_levels.encode());
            Trailer { lineage: self.lineage, has_partition, suspension }.encode_suffix(
                partition,
                top_levels.as_deref(),
                &payload,
            )
        });
        for frame in &self.frames {
            self.stack[frame.base - FRAME_HEADER_LENGTH] =
                Value::from_usize(frame.address << ADDRESS_SHIFT | frame.function);
        }
        let (usage, stack_length) = (self.get_usage(), self.get_stack_length(module));
        if module.snapshot.is_some() {
            self.heap.save_patches(self.get_root_end(module));
        }
        let image = &mut self.heap.words[module.shared_words.len()..];
        image[self.layout.root_offset as usize..][..stack_length].copy_from_slice(&self.stack[..stack_length]);
        let header = Header {
            magic: match (self.heap.vm_version, has_trailer) {
                (1, false) => VERSION_3_MAGIC,
                (1, true) => VERSION_4_MAGIC,
                (_, false) => MAGIC,
                (_, true) => TRAILER_MAGIC,
            },
            module_fingerprint: get_fingerprint(module),
            gas_used: usage.gas_used,
            write_count: usage.write_count,
            hop_count: usage.hop_count,
            image_bytes: size_of_val(image) as u32,
            input_bytes: self.heap.input.len() as u32,
            output_bytes: self.stop.output_bytes as u32,
            partition_bytes: partition.len() as u32,
            stack_length: stack_length as u32,
            layout: self.layout,
            image_start: module.shared_words.len() as u32,
        };
        let log = AppendedLog { bytes: &self.stop.read_set.log, previous_length: unchanged_read_bytes };
        self.packer.pack(
            bytemuck::bytes_of(&header),
            &image[HEADER_WORDS..],
            log,
            suffix.as_deref().unwrap_or(partition.as_bytes()),
        )
    }

    /// Unpacks an image. Only the header and the frames are checked; objects are checked when they are accessed.
    pub(super) fn load_image(
        &mut self,
        module: &Module,
        state: &State,
        parts: Option<&[InputPart]>,
    ) -> Result<(), StateError> {
        let image @ Image { header, partition, trailer, payload, .. } = Image::parse(&state.image)?;
        let has_read_set = header.magic[3] >= VERSION_3_MAGIC[3];
        self.heap.vm_version = image.get_vm_version();
        if let Some(bytes) = image.top_levels {
            self.top_levels =
                postcard::from_bytes(bytes).map_err(|_| StateError::Corrupt { part: "list of top levels" })?;
        }
        if let Suspension::Fork { .. } = trailer.suspension {
            return Err(StateError::AwaitsChildren);
        }
        (self.lineage, self.stop.has_partition) = (trailer.lineage, trailer.has_partition);
        if let Some(child) = self.lineage.child {
            self.stop.read_set.is_inherited = true;
            self.budget = Budget { gas: child.budget.gas.min(self.budget.gas), ..child.budget };
        }
        let image_start = module.shared_words.len();
        let heap_length = image_start + header.image_bytes as usize / WORD_BYTES;
        if header.module_fingerprint != get_fingerprint(module) || heap_length > HEAP_WORDS_MAX {
            return Err(StateError::ModuleMismatch);
        }
        let (expected_length, actual_length) = (header.input_bytes as usize, state.input.len());
        let input = match parts {
            _ if expected_length == actual_length => Input::from(state.input.clone()),
            Some(parts) if actual_length == 0 => Input::from_parts(expected_length, parts),
            _ => return Err(StateError::InputMismatch { expected_length, actual_length }),
        };
        let (gas_used, gas_budget) = (header.gas_used, self.budget.gas);
        let gas_remaining =
            gas_budget.checked_sub(gas_used).ok_or(StateError::BudgetExceeded { gas_used, gas_budget })?;

        image.unpack_into(&mut self.heap.words, image_start, &mut self.stop.read_set.log)?;
        if let (Body::Packed(packed), true) = (&image.body, has_read_set) {
            self.packer.set_previous(&state.image, packed, &self.heap.words[image_start + HEADER_WORDS..]);
        }
        self.begin_stop(input, gas_remaining);
        self.layout = header.layout;
        if module.snapshot.is_some() {
            self.heap.load_patches(self.get_root_end(module)).ok_or(StateError::Corrupt { part: "patch list" })?;
        }
        self.heap.set_partition(partition);
        partition.clone_into(&mut self.stop.partition);
        (self.stop.hop_count, self.stop.write_count) = (header.hop_count, header.write_count);
        self.stop.output_bytes = header.output_bytes as usize;

        let stack_length = header.stack_length as usize;
        self.stack.resize(self.stack.len().max(stack_length + WINDOW_LENGTH), Value::UNBOUND);
        let stack = &self.heap.words[image_start + header.layout.root_offset as usize..][..stack_length];
        self.stack[..stack_length].copy_from_slice(stack);
        self.load_frames(module, stack_length).ok_or(StateError::Corrupt { part: "call stack" })?;
        if !has_read_set {
            self.heap.gas_remaining.set(u64::MAX);
            super::legacy_etags::remove_indirect_etags(&mut self.heap, &self.stack[..stack_length])
                .map_err(|_| StateError::Corrupt { part: "heap" })?;
            self.heap.gas_remaining.set(gas_remaining);
        }
        if trailer.suspension == Suspension::Join {
            self.pending_join = Some(state.image.slice_ref(payload));
        } else {
            self.complete_call(Value::NONE);
        }
        Ok(())
    }

    /// Rebuilds `frames`, and checks that each one that will get a result is at a call.
    fn load_frames(&mut self, module: &Module, stack_length: usize) -> Option<()> {
        let mut start = GLOBALS_START + module.global_names.len();
        // Whether the previous frame is at a call. The first frame cannot be a generator.
        let mut is_at_call = true;
        while start < stack_length && self.frames.len() < CALL_DEPTH_MAX {
            let position = self.stack[start].to_usize();
            let (index, address) = (position & ((1 << ADDRESS_SHIFT) - 1), position >> ADDRESS_SHIFT);
            let function = module.functions.get(index)?;
            let is_caller_valid = if function.code.is_generator { !self.frames.is_empty() } else { is_at_call };
            let destination = match *function.code.instructions.get(address).filter(|_| is_caller_valid)? {
                Instruction::Call { destination, .. } => Some(destination.into()),
                // Any instruction may call a special method.
                _ => function.find_result_register(address),
            };
            is_at_call = destination.is_some();
            let base = start + FRAME_HEADER_LENGTH;
            self.frames.push(Frame { function: index, address, base, result_register: destination.unwrap_or(0) });
            start = base + function.register_count;
        }
        (start == stack_length && is_at_call && !self.frames.is_empty()).then_some(())
    }
}
