//! The words of the module's objects that a program has changed.
//!
//! Every heap of a module starts with the same words: its constants and its snapshot. A program carries only those that
//! it has overwritten, and a machine restores only those before the next stop.

use crate::heap::Heap;
use crate::value::Value;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Patch {
    pub offset: usize,
    /// False for a word of a hash index, which the collector must not interpret.
    pub is_value: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Patches {
    /// The number of words at the start of the heap that belong to the module.
    pub shared_length: usize,
    /// In the order of the first write, so that consecutive images differ little.
    pub list: Vec<Patch>,
    /// One bit per word that is in `list`.
    bits: Vec<u64>,
}

impl Patches {
    /// Must accompany every write to the word at `offset`.
    #[inline]
    pub(crate) fn record_write(&mut self, offset: usize, is_value: bool) {
        if offset < self.shared_length {
            self.add_patch(Patch { offset, is_value });
        }
    }

    #[cold]
    fn add_patch(&mut self, patch: Patch) {
        self.bits.resize(self.shared_length.div_ceil(64), 0);
        let (bits, mask) = (&mut self.bits[patch.offset / 64], 1 << (patch.offset % 64));
        if *bits & mask == 0 {
            *bits |= mask;
            self.list.push(patch);
        }
    }

    pub(crate) fn iterate_value_offsets(&self) -> impl Iterator<Item = usize> {
        self.list.iter().filter(|patch| patch.is_value).map(|patch| patch.offset)
    }

    /// The number of words that [`Heap::save_patches`] writes.
    pub(crate) fn get_saved_length(&self) -> usize {
        1 + 2 * self.list.len()
    }
}

impl Heap {
    /// Makes the shared words equal to `original` again.
    pub(crate) fn revert_patches(&mut self, original: &[Value]) {
        for Patch { offset, .. } in self.patches.list.drain(..) {
            (self.words[offset], self.patches.bits[offset / 64]) = (original[offset], 0);
        }
    }

    /// Writes the number of patches, and then each patch and its word, backward from the heap offset `end`.
    pub(crate) fn save_patches(&mut self, end: usize) {
        self.words[end - 1] = Value::from_usize(self.patches.list.len());
        for (index, patch) in self.patches.list.iter().enumerate() {
            self.words[end - 2 - 2 * index] = Value::from_usize(patch.offset << 1 | usize::from(patch.is_value));
            self.words[end - 3 - 2 * index] = self.words[patch.offset];
        }
    }

    /// Applies what [`Self::save_patches`] wrote. `None` if that is corrupt.
    pub(crate) fn load_patches(&mut self, end: usize) -> Option<()> {
        let patch_count = self.words.get(end.checked_sub(1)?)?.to_usize();
        end.checked_sub(1 + 2 * patch_count)?;
        for index in 0..patch_count {
            let (position, word) = (self.words[end - 2 - 2 * index].to_usize(), self.words[end - 3 - 2 * index]);
            let offset = Some(position >> 1).filter(|offset| *offset < self.patches.shared_length)?;
            self.patches.record_write(offset, position & 1 == 1);
            self.words[offset] = word;
        }
        Some(())
    }
}
