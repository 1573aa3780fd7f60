//! Launch inputs in the [`SharedFile`] of their home's leader, from which a stop on the same host reads them while it runs
//! (journal/decisions/shared-inputs.md).
//!
//! An input's home and serial determine its offset in the file. Nothing orders the reads and the writes, so each block has
//! a checksum that also covers the input's hash and the block's index. A stop whose block fails it asks the home instead.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use meshvm_protocol::ShardId;
use meshvm_vm::{InputPart, InputSource, MissingInput};
use twox_hash::XxHash3_64;

use crate::context::Context;
use crate::io::SharedFile;
use crate::token::{InputHash, InputReference, ProgramKey};

const BLOCK_BYTES: usize = 512;
const CHECKSUM_BYTES: usize = size_of::<u64>();
const DATA_BYTES: usize = BLOCK_BYTES - CHECKSUM_BYTES;
const PAGE_BYTES: usize = 4 << 10;
/// The distance between the inputs of consecutive serials, and so the limit on a shared input.
const SLOT_BYTES: usize = 4 << 20;
const INPUT_BYTES_MAX: usize = SLOT_BYTES / BLOCK_BYTES * DATA_BYTES;
/// By home. A later input replaces the one whose serial is this much lower.
const SLOT_COUNT: u64 = 1 << 24;
const HOME_COUNT: u64 = 1 << 16;
/// A stop that needs more parts reads the whole input.
const PART_COUNT_MAX: usize = 8;
/// Each stop would read it again, so a larger input is requested once, and carried.
const WHOLE_READ_BYTES_MAX: usize = 128 << 10;

/// Where one input should be.
#[derive(Debug)]
pub(crate) struct InputSlot {
    file: Arc<dyn SharedFile>,
    offset: u64,
    hash: InputHash,
}

/// Returns the length of the blocks that hold the first `length` bytes of an input.
fn measure_blocks(length: usize) -> usize {
    length + length.div_ceil(DATA_BYTES) * CHECKSUM_BYTES
}

impl InputSlot {
    fn new(file: Arc<dyn SharedFile>, home: ShardId, serial: u64, hash: InputHash) -> Self {
        let slot_index = u64::from(home.0) % HOME_COUNT * SLOT_COUNT + serial % SLOT_COUNT;
        Self { file, offset: slot_index * SLOT_BYTES as u64, hash }
    }

    /// Returns the slot at the presumed leader of the program's home, if `input` is there.
    pub(crate) fn find(program: ProgramKey, input: InputReference, context: &Context) -> Option<Self> {
        let (InputReference::AtHome(hash), files) = (input, context.shared_files.as_ref()?) else { return None };
        let leader = context.has_shard(program.home).then(|| context.get_presumed_leader(program.home))?;
        Some(Self::new(files.open_file(leader, context.now)?, program.home, program.serial, hash))
    }

    fn compute_checksum(&self, block_index: usize, data: &[u8]) -> [u8; CHECKSUM_BYTES] {
        (XxHash3_64::oneshot(data) ^ self.hash.to_u64().wrapping_add(block_index as u64)).to_le_bytes()
    }

    /// Returns the whole blocks around `range` of an input of `input_length` bytes, unless one fails its checksum.
    fn read_blocks(&self, range: Range<usize>, input_length: usize) -> Option<InputPart> {
        let first_index = range.start / DATA_BYTES;
        let (start, end) = (first_index * DATA_BYTES, range.end.next_multiple_of(DATA_BYTES).min(input_length));
        if range.end > input_length || input_length > INPUT_BYTES_MAX {
            return None;
        }
        let mut buffer = vec![0; measure_blocks(end - start)];
        self.file.read_at(self.offset + (first_index * BLOCK_BYTES) as u64, &mut buffer).then_some(())?;
        for (index, block_start) in (0..buffer.len()).step_by(BLOCK_BYTES).enumerate() {
            let data_end = buffer.len().min(block_start + BLOCK_BYTES) - CHECKSUM_BYTES;
            let checksum = self.compute_checksum(first_index + index, &buffer[block_start..data_end]);
            if buffer[data_end..][..CHECKSUM_BYTES] != checksum {
                return None;
            }
            if index > 0 {
                buffer.copy_within(block_start..data_end, index * DATA_BYTES);
            }
        }
        buffer.truncate(end - start);
        Some(InputPart::new(start, buffer.into()))
    }
}

impl InputSource for InputSlot {
    fn read_part(&self, MissingInput { range, input_length }: MissingInput, part_count: usize) -> Option<InputPart> {
        let is_part_cheaper = part_count < PART_COUNT_MAX && range.len() <= input_length / 4;
        let range = if is_part_cheaper { range } else { 0..input_length };
        (range.len() <= WHOLE_READ_BYTES_MAX).then(|| self.read_blocks(range, input_length))?
    }
}

/// An input in this node's file. Dropping it frees the memory.
pub(crate) struct SharedInput {
    slot: InputSlot,
    length: usize,
}

impl SharedInput {
    /// A file allocates whole pages, and a shorter input is cheaper to carry.
    pub(crate) const LENGTHS: RangeInclusive<usize> = PAGE_BYTES..=INPUT_BYTES_MAX;

    /// Returns `None` if `input` is too long, or the write has failed.
    pub(crate) fn write(
        file: Arc<dyn SharedFile>,
        home: ShardId,
        serial: u64,
        input: &[u8],
        hash: InputHash,
    ) -> Option<Self> {
        if input.len() > INPUT_BYTES_MAX {
            return None;
        }
        let shared = Self { slot: InputSlot::new(file, home, serial, hash), length: input.len() };
        let mut blocks = Vec::with_capacity(measure_blocks(input.len()));
        for (index, data) in input.chunks(DATA_BYTES).enumerate() {
            blocks.extend_from_slice(data);
            blocks.extend_from_slice(&shared.slot.compute_checksum(index, data));
        }
        shared.slot.file.write_at(shared.slot.offset, &blocks).then_some(shared)
    }

    pub(crate) fn len(&self) -> usize {
        self.length
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        measure_blocks(self.length).next_multiple_of(PAGE_BYTES)
    }

    /// Returns `None` if `range` is outside the input, or if another input has taken the slot.
    pub(crate) fn read_range(&self, range: Range<usize>) -> Option<Bytes> {
        let part = (range.start <= range.end).then(|| self.slot.read_blocks(range.clone(), self.length))??;
        Some(part.bytes.slice(range.start - part.offset..range.end - part.offset))
    }
}

impl Drop for SharedInput {
    fn drop(&mut self) {
        self.slot.file.discard_range(self.slot.offset..self.slot.offset + SLOT_BYTES as u64);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    /// Has only the slot at offset 0.
    #[derive(Debug, Default)]
    struct MemoryFile(Mutex<Vec<u8>>);

    impl SharedFile for MemoryFile {
        fn read_at(&self, offset: u64, buffer: &mut [u8]) -> bool {
            let content = self.0.lock().unwrap();
            content
                .get(offset as usize..offset as usize + buffer.len())
                .map(|bytes| buffer.copy_from_slice(bytes))
                .is_some()
        }

        fn write_at(&self, _: u64, bytes: &[u8]) -> bool {
            *self.0.lock().unwrap() = bytes.to_vec();
            true
        }

        fn discard_range(&self, _: Range<u64>) {
            self.0.lock().unwrap().fill(0);
        }
    }

    fn create_input(length: usize) -> Vec<u8> {
        (0..length).map(|index| (index % 251) as u8).collect()
    }

    fn write_input(file: &Arc<MemoryFile>, input: &[u8]) -> SharedInput {
        SharedInput::write(file.clone(), ShardId(0), 0, input, InputHash::compute(input)).unwrap()
    }

    #[test]
    fn every_range_around_the_block_boundaries_is_read() {
        for length in [2 * DATA_BYTES - 1, 2 * DATA_BYTES, 2 * DATA_BYTES + 1] {
            let input = create_input(length);
            let shared = write_input(&Arc::default(), &input);
            let offsets = [0, 1, DATA_BYTES - 1, DATA_BYTES, DATA_BYTES + 1, length - 1, length, length + 1];
            for range in offsets.into_iter().flat_map(|start| offsets.map(|end| start..end)) {
                assert_eq!(
                    shared.read_range(range.clone()).as_deref(),
                    input.get(range.clone()),
                    "{range:?} of {length}"
                );
            }
        }
    }

    #[test]
    fn block_that_is_torn_misplaced_replaced_or_discarded_is_refused() {
        let (file, input) = (Arc::<MemoryFile>::default(), create_input(3 * DATA_BYTES));
        let shared = write_input(&file, &input);
        let list_readable_blocks =
            || [0, 1, 2].map(|index| shared.read_range(index * DATA_BYTES..index * DATA_BYTES + 1).is_some());
        file.0.lock().unwrap()[100] ^= 1;
        assert_eq!(list_readable_blocks(), [false, true, true]);
        file.0.lock().unwrap().copy_within(2 * BLOCK_BYTES.., BLOCK_BYTES);
        assert_eq!(list_readable_blocks(), [false, false, true]);
        let _other = write_input(&file, &create_input(4 * DATA_BYTES));
        assert_eq!(list_readable_blocks(), [false; 3]);
        drop(write_input(&file, &input));
        assert_eq!(list_readable_blocks(), [false; 3]);
    }

    #[test]
    fn stop_with_many_parts_reads_the_whole_input_unless_that_is_large() {
        for (input_length, part_count, expected_length) in [
            (10_000, PART_COUNT_MAX - 1, Some(DATA_BYTES)),
            (10_000, PART_COUNT_MAX, Some(10_000)),
            (WHOLE_READ_BYTES_MAX + 1, PART_COUNT_MAX, None),
        ] {
            let shared = write_input(&Arc::default(), &create_input(input_length));
            let part = shared.slot.read_part(MissingInput { range: 600..632, input_length }, part_count);
            assert_eq!(part.map(|part| part.bytes.len()), expected_length);
        }
    }
}
