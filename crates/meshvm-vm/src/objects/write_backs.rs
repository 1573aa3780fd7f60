//! The writes of the current stop whose value had an indirect origin, or one from an earlier stop, in their record.
//!
//! That value is often a temporary, as in `put(key, list(queue))`. A *write-back* therefore replaces the origin in every
//! value that has it indirectly.

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::origin::{Origin, is_direct, is_reduced};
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

    /// The origin that a write of a value replaces, if the value has `origin` and then `other_origins`.
    pub(super) fn find_written_back_origin(
        &self,
        origin: Value,
        other_origins: &[Value],
        location_hash: u64,
    ) -> Result<Option<Origin>> {
        let charge_hashing = |origin: Value| {
            self.charge_bytes(if origin.has_tag(Kind::RecordSource) { origin.to_span().length } else { 0 })
        };
        // An indirect origin from an earlier stop becomes direct when its entries overwrite current ones.
        if !is_direct(origin) || self.is_from_earlier_stop(origin) {
            return charge_hashing(origin).and_then(|()| self.read_origin(origin)).map(Some);
        }
        // The current record may have received an indirect copy of its own version, as in `{**get(key), **copy}`.
        let Some((_, copied)) = self.find_origin(other_origins, location_hash)? else { return Ok(None) };
        charge_hashing(origin).and_then(|()| charge_hashing(copied))?;
        let is_same_version = self.read_latest_origin(copied)? == self.read_origin(origin)?;
        is_same_version.then(|| self.read_origin(copied)).transpose()
    }

    /// Whether the last write of its record is a write-back of `origin`, which is from an earlier stop.
    pub(super) fn is_written_back(&self, origin: Value) -> Result<bool> {
        Ok(!is_direct(origin) && self.rereads.write_backs.find_replacement(self.read_origin(origin)?).is_some())
    }

    /// Like [`Self::read_origin`], with the write-backs of this stop applied.
    pub(super) fn read_latest_origin(&self, reference: Value) -> Result<Origin> {
        let origin = self.read_origin(reference)?;
        Ok(self.rereads.write_backs.find_replacement(origin).filter(|_| !is_direct(reference)).unwrap_or(origin))
    }

    /// The bytes of the `Origin` that the collector stores for `value`, or `None` if it copies the bytes of `value`.
    #[inline]
    pub(crate) fn resolve_origin(&self, value: Value, drops_key: bool) -> Result<Option<SmallVec<[u8; 64]>>> {
        let may_change = value.has_tag(Kind::RecordSource)
            || (value.has_tag(Kind::Origin)
                && (drops_key || is_reduced(value) || !self.rereads.write_backs.is_empty()));
        if !may_change {
            return Ok(None);
        }
        let key = if drops_key { &[] } else { self.read_origin_key(value)? };
        Ok(Some(self.read_latest_origin(value)?.encode(key)))
    }
}
