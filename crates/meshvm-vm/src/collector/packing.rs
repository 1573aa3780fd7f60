//! Packing small dicts while they are copied, so that those with the same keys share them. See `objects::dict`.

use super::Collector;
use crate::fault::Result;
use crate::heap::{Heap, WORD_BYTES};
use crate::objects::{
    FIELD_NAME_BYTES_MAX, LINEAR_SEARCH_CAPACITY_MAX, are_bytes_equal, get_packable_entries, new_counts,
};
use crate::value::{Block, Kind, Value};

const RECENT_LAYOUT_COUNT_MAX: usize = 8;

type Keys = smallvec::SmallVec<[Value; LINEAR_SEARCH_CAPACITY_MAX]>;

#[derive(Debug)]
pub(super) struct KeyLayout {
    /// As they are in the source.
    keys: Keys,
    tuple: Value,
}

impl Collector {
    /// Packs the old dicts whose entries are in the nursery.
    pub(super) fn pack_old_dicts(&mut self, heap: &mut Heap) -> Result<()> {
        while let Some(dict) = heap.expanded_dicts.pop() {
            let Some(fields) = self.pack_dict(heap, heap.read_fields(dict)?)? else { continue };
            for (offset, field) in (dict.to_block().offset..).zip(fields) {
                heap.store(offset, field)?;
                // The field already refers to a copy.
                heap.remembered.get_mut(offset / 64).into_iter().for_each(|bits| *bits &= !(1 << (offset % 64)));
            }
        }
        Ok(())
    }

    /// Copies what the dict with `fields` refers to, and returns its new fields. `None` if it cannot be packed.
    pub(super) fn pack_dict(
        &mut self,
        heap: &Heap,
        fields @ [counts, storage, metadata]: [Value; 3],
    ) -> Result<Option<[Value; 3]>> {
        let is_in_input = storage.has_tag(Kind::Document) && storage.to_span().is_in_input;
        if self.options.decodes_input && is_in_input && metadata == Value::ZERO {
            let mut entries = [Value::ZERO; 2 * LINEAR_SEARCH_CAPACITY_MAX];
            let Some(length @ 1..) = heap.read_entries(storage.to_span(), &mut entries) else { return Ok(None) };
            return self.pack_entries(heap, new_counts(length / 2), &entries[..length]);
        }
        let Some(entries) = get_packable_entries(fields).filter(|entries| entries.offset >= self.start) else {
            return Ok(None);
        };
        let Some([_, values, keys]) = self.pack_entries(heap, counts, heap.read(entries)?)? else { return Ok(None) };
        if !matches!(metadata.kind(), Kind::RecordSource | Kind::ETag) {
            return Ok(Some([counts, values, keys]));
        }
        let etag = self.forward(heap, metadata)?;
        Ok(Some([counts, values, self.append_block(Kind::Storage, [keys, etag].into_iter())?]))
    }

    /// Like [`Self::pack_dict`], for a dict with the first field `counts`, `entries` and no ETag.
    #[inline(always)]
    fn pack_entries(&mut self, heap: &Heap, counts: Value, entries: &[Value]) -> Result<Option<[Value; 3]>> {
        let entries = entries.as_chunks().0;
        let Some(keys) = self.intern_keys(heap, entries)? else { return Ok(None) };
        self.pending_blocks.push_back(Block { offset: self.survivors.len(), length: entries.len() });
        let values = self.append_block(Kind::PackedValues, entries.iter().map(|[_, value]| *value))?;
        Ok(Some([counts, values, keys]))
    }

    /// The copied tuple of the keys of `entries`, if all are short strs.
    fn intern_keys(&mut self, heap: &Heap, entries: &[[Value; 2]]) -> Result<Option<Value>> {
        let keys = entries.iter().map(|[key, _]| *key);
        let is_same_key = |(key, &other): (Value, &Value)| {
            let read_bytes = |text: Value| heap.try_read_span(text.to_span());
            key == other
                || (key.has_tag(Kind::Str)
                    && read_bytes(key).zip(read_bytes(other)).is_some_and(|(key, other)| are_bytes_equal(key, other)))
        };
        for (rank, layout) in self.recent_layouts.iter().enumerate() {
            if layout.keys.len() == entries.len() && keys.clone().zip(&layout.keys).all(is_same_key) {
                let tuple = layout.tuple;
                if rank > 0 {
                    self.recent_layouts.swap(rank, rank / 2);
                }
                return Ok(Some(tuple));
            }
        }
        if !keys.clone().all(|key| key.has_tag(Kind::Str) && key.to_span().length <= FIELD_NAME_BYTES_MAX) {
            return Ok(None);
        }
        // A key in the input would make a lookup in one dict read the part of the input that holds another.
        let copy_key = |key: Value| match key.to_span() {
            span if !span.is_in_input || span.length == 0 => self.forward(heap, key),
            span if span.length <= WORD_BYTES => self.forward_short_span(heap, key),
            _ => Ok(key.with_span_offset(self.append_bytes(heap.get_bytes(key)?)?)),
        };
        let copies: Keys = keys.clone().map(copy_key).collect::<Result<_>>()?;
        let tuple = self.append_block(Kind::Tuple, copies.into_iter())?;
        self.recent_layouts.truncate(RECENT_LAYOUT_COUNT_MAX - 1);
        self.recent_layouts.insert(0, KeyLayout { keys: keys.collect(), tuple });
        Ok(Some(tuple))
    }

    fn append_block(&mut self, kind: Kind, words: impl ExactSizeIterator<Item = Value>) -> Result<Value> {
        let block = Block { offset: self.reserve(words.len())?, length: words.len() };
        self.survivors.extend(words);
        Ok(Value::from_block(kind, block))
    }
}
