//! The writes of the current stop whose value had an indirect origin, or one from an earlier stop, in their record.
//!
//! That value is often a temporary, as in `put(key, list(queue))`. A *write-back* therefore replaces the origin in every
//! value that has it indirectly.

use rustc_hash::{FxHashMap, FxHashSet};

use super::origin::{Origin, is_direct};
use crate::fault::Result;
use crate::heap::Heap;
use crate::value::{Kind, Value};

/// The write limit of a stop bounds its size.
#[derive(Debug, Default)]
pub(super) struct WriteBacks {
    replaced_origins: FxHashSet<Origin>,
    /// By location hash, the records whose last write is a write-back.
    current_origins: FxHashMap<u64, Origin>,
}

impl WriteBacks {
    pub(super) fn is_empty(&self) -> bool {
        self.current_origins.is_empty()
    }

    pub(super) fn insert(&mut self, replaced: Origin, written: Origin) {
        self.replaced_origins.insert(replaced);
        self.current_origins.insert(written.location_hash, written);
    }

    pub(super) fn find_replacement(&self, origin: Origin) -> Option<Origin> {
        self.current_origins.get(&origin.location_hash).copied().filter(|_| self.replaced_origins.contains(&origin))
    }

    pub(super) fn get_buffer_bytes(&self) -> usize {
        self.replaced_origins.capacity() * size_of::<Origin>()
            + self.current_origins.capacity() * size_of::<(u64, Origin)>()
    }
}

impl Heap {
    /// Must accompany every write of `key`.
    #[inline]
    pub(crate) fn invalidate_write_back(&mut self, key: &str) {
        if !self.rereads.write_backs.is_empty() {
            let location_hash = self.hash_location(key.as_bytes());
            self.rereads.write_backs.current_origins.remove(&location_hash);
        }
    }

    /// Like [`Self::read_origin`], with the write-backs of this stop applied.
    pub(super) fn read_latest_origin(&self, reference: Value) -> Result<Origin> {
        let origin = self.read_origin(reference)?;
        Ok(self.rereads.write_backs.find_replacement(origin).filter(|_| !is_direct(reference)).unwrap_or(origin))
    }

    /// The `Origin` that the collector stores for `value`, or `None` if it copies the bytes of `value`.
    #[inline]
    pub(crate) fn resolve_origin(&self, value: Value) -> Result<Option<Origin>> {
        let may_change =
            value.has_tag(Kind::RecordSource) || (value.has_tag(Kind::Origin) && !self.rereads.write_backs.is_empty());
        may_change.then(|| self.read_latest_origin(value)).transpose()
    }
}
