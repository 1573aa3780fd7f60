//! The records that an earlier stop has read, and whose items the current stop has used again.
//!
//! Items carry no origins, so any value may have received those items. A *reread* therefore makes all indirect origins
//! of its record current. Testing whether a record exists, formatting it, or reading its length or a field of a dict, is no
//! reread.

use std::collections::BTreeSet;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::origin::{Origin, is_direct, mark_indirect, split_origin};
use super::write_backs::WriteBacks;
use crate::fault::Result;
use crate::heap::Heap;
use crate::value::{Kind, Value};

/// Stands for the content of a record that does not exist. No document is empty.
pub(crate) const MISSING_DOCUMENT: &[u8] = &[];
/// Further scans of a stop widen its last range.
const SCANNED_RANGE_COUNT_MAX: usize = 256;

#[derive(Clone, Copy, Debug)]
struct Reread {
    /// The reference from which `origin` was computed, so that a loop does not hash the record again.
    source: Value,
    origin: Origin,
}

#[derive(Debug, Default)]
pub(crate) struct Rereads {
    /// Has an entry for the location of each origin from an earlier stop, which bounds its size. `None` until needed.
    locations: Option<FxHashMap<u64, Option<Reread>>>,
    /// The keys of the origins from earlier stops in the current partition, unless a scan has found their records
    /// missing since their last reread. `None` until a scan needs them.
    earlier_keys: Option<BTreeSet<Vec<u8>>>,
    /// The key ranges of the scans of this stop, in which `put` looks up the record of an origin that has no key.
    scanned_ranges: Vec<Range<Vec<u8>>>,
    /// Whether this stop has deferred a reread. See `unused_items`.
    pub(super) has_unused_items: bool,
    is_suspended: bool,
    /// What this stop has used of `origin_transfer::MERGED_COUNT_MAX`.
    pub(super) merged_count: usize,
    pub(super) write_backs: WriteBacks,
}

impl Rereads {
    fn find_origin(&self, location_hash: u64) -> Option<Origin> {
        self.locations.as_ref()?.get(&location_hash)?.map(|reread| reread.origin)
    }

    pub(super) fn contains(&self, location_hash: u64) -> bool {
        self.find_origin(location_hash).is_some()
    }

    pub(crate) fn get_buffer_bytes(&self) -> usize {
        self.locations.as_ref().map_or(0, |locations| locations.capacity() * size_of::<(u64, Option<Reread>)>())
            + self.scanned_ranges.iter().map(|range| range.start.capacity() + range.end.capacity()).sum::<usize>()
            + self.earlier_keys.iter().flatten().map(|key| size_of_val(key) + key.capacity()).sum::<usize>()
            + self.write_backs.get_buffer_bytes()
    }

    fn add_scanned_range(&mut self, range: Range<Vec<u8>>) {
        let is_full = self.scanned_ranges.len() == SCANNED_RANGE_COUNT_MAX;
        let range = match self.scanned_ranges.pop_if(|_| is_full) {
            Some(last) => last.start.min(range.start)..last.end.max(range.end),
            None => range,
        };
        self.scanned_ranges.push(range);
    }

    pub(crate) fn has_scanned(&self, key: &str) -> bool {
        self.scanned_ranges.iter().any(|range| (&range.start[..]..&range.end[..]).contains(&key.as_bytes()))
    }
}

impl Heap {
    /// The words of the program that look like references to origins from earlier stops. They include garbage.
    fn iterate_earlier_origins(&self) -> impl Iterator<Item = (Value, Origin)> {
        let patched_words = self.patches.iterate_value_offsets().map(|offset| &self.words[offset]);
        let words = self.words[self.patches.shared_length..].iter().chain(patched_words);
        words.filter_map(|&word| Some((word, self.try_read_earlier_origin(word)?)))
    }

    #[inline]
    fn try_read_earlier_origin(&self, word: Value) -> Option<Origin> {
        let is_origin = word.has_tag(Kind::Origin) && !word.to_span().is_in_input && self.is_from_earlier_stop(word);
        split_origin(is_origin.then(|| self.try_read_span(word.to_span()))??).map(|(origin, _)| origin)
    }

    fn get_earlier_locations(&mut self) -> &mut FxHashMap<u64, Option<Reread>> {
        if self.rereads.locations.is_none() && self.symbols.can_put {
            let entries = self.iterate_earlier_origins().map(|(_, origin)| (origin.location_hash, None));
            self.rereads.locations = Some(entries.collect());
        }
        self.rereads.locations.get_or_insert_default()
    }

    /// Must precede the first access to the items of a list, and every iteration over or copy of a dict.
    #[inline]
    pub(crate) fn record_reread(&mut self, container: Value) -> Result<()> {
        match self.read(container.to_block())? {
            &[_, _, metadata] if metadata != Value::ZERO => self.record_direct_origins(metadata),
            _ => Ok(()),
        }
    }

    /// Runs `read`, which must pass no item of a dict to the program, without recording rereads.
    pub(crate) fn run_without_rereads<T>(&mut self, read: impl FnOnce(&mut Self) -> T) -> T {
        let was_suspended = std::mem::replace(&mut self.rereads.is_suspended, true);
        let result = read(self);
        self.rereads.is_suspended = was_suspended;
        result
    }

    pub(super) fn record_direct_origins(&mut self, metadata: Value) -> Result<()> {
        if self.rereads.is_suspended {
            return Ok(());
        }
        for source in self.unpack_origins(metadata)? {
            if !is_direct(source) || self.is_from_earlier_stop(source) || self.get_earlier_locations().is_empty() {
                continue;
            }
            let location_hash = self.read_location_hash(source)?;
            let entry = self.get_earlier_locations().get(&location_hash);
            if entry.is_some_and(|reread| reread.is_none_or(|reread| reread.source != source)) {
                self.charge_bytes(source.to_span().length)?;
                if self.rereads.earlier_keys.is_some() {
                    let key = self.read_origin_key(source)?.to_vec();
                    self.rereads.earlier_keys.get_or_insert_default().extend((!key.is_empty()).then_some(key));
                }
                let origin = self.read_origin(source)?;
                self.get_earlier_locations().insert(location_hash, Some(Reread { source, origin }));
            }
        }
        Ok(())
    }

    /// Whether this stop has read `list` again without using its items. Its origin must then hide no earlier one.
    pub(crate) fn awaits_reread(&mut self, list: Value) -> Result<bool> {
        let first = self.get_origins(list)?.first().copied();
        let Some(origin) = first.filter(|origin| is_direct(*origin) && !self.is_from_earlier_stop(*origin)) else {
            return Ok(false);
        };
        let location_hash = self.read_location_hash(origin)?;
        Ok(matches!(self.get_earlier_locations().get(&location_hash), Some(None)))
    }

    /// Follows a read of `key`. A `record` that is missing, `None` or empty is reread at once, because it has no items to use.
    #[inline]
    pub(crate) fn record_read(&mut self, key: Value, record: Option<Value>) -> Result<()> {
        let document = match record {
            None => MISSING_DOCUMENT,
            Some(record) if record == Value::NONE => meshvm_document::NIL,
            Some(record) => {
                let is_empty = (record.has_tag(Kind::Dict) || record.has_tag(Kind::List))
                    && self.read_fields(record)? == [Value::ZERO];
                return if is_empty { self.record_reread(record) } else { Ok(()) };
            }
        };
        let origin = self.compute_origin(self.get_bytes(self.unwrap_instance(key))?, document);
        self.record_itemless_reread(origin);
        Ok(())
    }

    fn record_itemless_reread(&mut self, origin: Origin) {
        if let Some(entry) = self.get_earlier_locations().get_mut(&origin.location_hash) {
            *entry = Some(Reread { source: Value::NONE, origin });
        }
    }

    fn collect_earlier_keys(&self) -> BTreeSet<Vec<u8>> {
        let find_key = |(word, origin): (Value, Origin)| {
            self.read_origin_key(word).ok().filter(|key| self.hash_location(key) == origin.location_hash)
        };
        self.iterate_earlier_origins().filter_map(find_key).map(<[u8]>::to_vec).collect()
    }

    /// Follows a scan of `range` that has returned the tuples `records`. It rereads the records that it lacks.
    pub(crate) fn record_scanned_range(&mut self, range: Range<Vec<u8>>, records: &[Value]) -> Result<()> {
        if range.is_empty() || self.get_earlier_locations().is_empty() {
            return Ok(());
        }
        let mut earlier_keys = self.rereads.earlier_keys.take().unwrap_or_else(|| self.collect_earlier_keys());
        let read_key = |pair: &Value| self.get_bytes(self.read_fields::<1>(*pair).ok()?[0]).ok();
        let is_missing = |key: &Vec<u8>| records.binary_search_by(|pair| read_key(pair).cmp(&Some(&key[..]))).is_err();
        // This needs no gas: each key is in `records`, or leaves the set, for whose origins the hop has paid.
        for key in Vec::from_iter(earlier_keys.extract_if(range.clone(), is_missing)) {
            self.record_itemless_reread(self.compute_origin(&key, MISSING_DOCUMENT));
        }
        self.rereads.earlier_keys = Some(earlier_keys);
        self.rereads.add_scanned_range(range);
        Ok(())
    }

    /// The result of a write-back or reread that replaces `word`, if that is an outdated indirect origin.
    fn find_newer_origin(&self, word: Value) -> Option<Origin> {
        let origin = self.try_read_earlier_origin(word).filter(|_| !is_direct(word))?;
        let write_backs = &self.rereads.write_backs;
        // A write-back of the reread version must not make an older version current.
        let is_current = |reread: &Origin| write_backs.find_replacement(*reread).is_none_or(|other| other == *reread);
        let reread = self.rereads.find_origin(origin.location_hash).filter(is_current);
        write_backs.find_replacement(origin).or(reread).filter(|newer_origin| *newer_origin != origin)
    }

    /// Before a hop, updates the indirect origins that `roots` reach, so that the rereads need not travel.
    pub(crate) fn apply_rereads(&mut self, roots: &[Value]) -> Result<()> {
        self.record_surviving_rereads(roots)?;
        let has_rereads = self.rereads.locations.iter().flatten().any(|(_, reread)| reread.is_some());
        if (!has_rereads && self.rereads.write_backs.is_empty())
            || self.iterate_earlier_origins().all(|(word, _)| self.find_newer_origin(word).is_none())
        {
            return Ok(());
        }
        let patched_offsets: Vec<_> = self.patches.iterate_value_offsets().collect();
        let objects = self.list_reachable_objects(roots, self.patches.shared_length)?;
        let mut replacements = FxHashMap::default();
        for offset in objects.iter().flat_map(|object| object.to_block().to_range()).chain(patched_offsets) {
            let word = self.load(offset)?;
            let Some(origin) = self.find_newer_origin(word) else { continue };
            let replacement = match replacements.get(&origin.location_hash) {
                Some(replacement) => *replacement,
                None => {
                    let key = self.read_origin_key(word)?.to_vec();
                    mark_indirect(self.new_origin(origin, &key)?)
                }
            };
            replacements.insert(origin.location_hash, replacement);
            self.store(offset, replacement)?;
        }
        Ok(())
    }
}
