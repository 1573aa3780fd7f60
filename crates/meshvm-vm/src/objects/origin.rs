//! The origins of a dict or list: the records that it was read or copied from, by which `put` detects a lost update.
//!
//! Reading a record hashes nothing. Its origin is a `RecordSource`, which refers to bytes that the read has copied
//! anyway, and the collector replaces that with an `Origin` if the value survives. An `Origin` among the old objects
//! therefore belongs to an earlier stop.
//!
//! The third field of a dict or list holds zero, its index, one origin, or a `Storage` of
//! `[index or zero, first origin, tries of origins..]`, in which the first match for a location counts. The index is a hash
//! index, or the tuple of the keys of a packed dict.

use bytemuck::{Pod, Zeroable};
use smallvec::SmallVec;
use twox_hash::XxHash3_64;

use crate::fault::{Result, new_corruption_error};
use crate::heap::{Heap, WORD_BYTES};
use crate::value::{Kind, Value};

const METADATA_FIELD: usize = 2;
/// This build stores at most three tries for a value, and earlier ones stored up to four.
const TRIE_COUNT_MAX: usize = 4;
/// A value keeps one origin per item, but the limit is within these bounds. An origin takes about 46 bytes of the state.
const ORIGIN_LIMIT_MIN: usize = 1 << 12;
const ORIGIN_LIMIT_MAX: usize = 1 << 16;
const EMPTY_LIST_DOCUMENT: &[u8] = &[0x90];

/// Tries, of which the first is a single origin. See `origin_trie`.
type Origins = SmallVec<[Value; TRIE_COUNT_MAX + 1]>;

/// Whose origin remains if the source and the target of a copy have origins with the same location.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Precedence {
    Source,
    Target,
    /// The source's if only that one is from the current stop.
    CurrentStop,
    /// Like `CurrentStop`, but the target keeps its first origin: the record that it is a copy of.
    CurrentStopExceptFirst,
    /// For an empty target: the source's. Like `CurrentStop` if the target's record was an empty list, because the
    /// target then still has the whole record.
    EmptyTarget,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Origin {
    /// The hash of the partition and the key.
    location_hash: u64,
    content_hash: u64,
}

impl Origin {
    pub(crate) fn has_content(self, document: &[u8]) -> bool {
        self.content_hash == XxHash3_64::oneshot(document)
    }
}

impl Heap {
    pub(crate) fn set_partition(&mut self, partition: &str) {
        self.partition_hash = XxHash3_64::oneshot(partition.as_bytes());
    }

    fn hash_location(&self, key: &[u8]) -> u64 {
        XxHash3_64::oneshot_with_seed(self.partition_hash, key)
    }

    fn compute_origin(&self, key: &[u8], document: &[u8]) -> Origin {
        Origin { location_hash: self.hash_location(key), content_hash: XxHash3_64::oneshot(document) }
    }

    /// The hashes of a `RecordSource` or an `Origin`.
    pub(crate) fn read_origin(&self, origin: Value) -> Result<Origin> {
        let bytes = self.get_bytes(origin)?;
        if !origin.has_tag(Kind::RecordSource) {
            return bytemuck::try_pod_read_unaligned(bytes).map_err(|_| new_corruption_error());
        }
        let (key, document) = super::record::split_source(bytes).ok_or_else(new_corruption_error)?;
        Ok(self.compute_origin(key, document))
    }

    pub(super) fn read_location_hash(&self, origin: Value) -> Result<u64> {
        if !origin.has_tag(Kind::RecordSource) {
            return Ok(self.read_origin(origin)?.location_hash);
        }
        let (key, _) = super::record::split_source(self.get_bytes(origin)?).ok_or_else(new_corruption_error)?;
        self.charge_bytes(key.len()).map(|()| self.hash_location(key))
    }

    /// The index, or zero, in the last field of a dict.
    #[inline(always)]
    pub(super) fn get_key_index(&self, metadata: Value) -> Result<Value> {
        if metadata.has_tag(Kind::Storage) {
            return self.load(metadata.to_block().offset);
        }
        Ok(if metadata.has_tag(Kind::HashIndex) || metadata.has_tag(Kind::Tuple) { metadata } else { Value::ZERO })
    }

    /// Replaces the index of `dict`, and keeps its origins.
    #[inline]
    pub(super) fn set_key_index(&mut self, dict: Value, index: Value) -> Result<()> {
        let [_, _, metadata] = self.read_fields(dict)?;
        if self.get_key_index(metadata)? == index {
            return Ok(());
        }
        self.store_metadata(dict, index, &self.unpack_origins(metadata)?)
    }

    fn store_metadata(&mut self, container: Value, index: Value, origins: &[Value]) -> Result<()> {
        let metadata = match *origins {
            [] => index,
            [origin] if index == Value::ZERO => origin,
            _ => self.new_object(Kind::Storage, &[index].iter().chain(origins).copied().collect::<Origins>())?,
        };
        self.store_field(container, METADATA_FIELD, metadata)
    }

    fn unpack_origins(&self, metadata: Value) -> Result<Origins> {
        Ok(match metadata.kind() {
            Kind::RecordSource | Kind::Origin => Origins::from_slice(&[metadata]),
            Kind::Storage => self.read(metadata.to_block())?.iter().skip(1).take(TRIE_COUNT_MAX).copied().collect(),
            _ => Origins::new(),
        })
    }

    /// The dict or list that has, or would get, the origins of `value`.
    #[inline]
    fn find_origin_holder(&self, value: Value) -> Option<Value> {
        let value = self.unwrap_instance(value);
        match value.kind() {
            Kind::Dict | Kind::DictItems => Some(value),
            Kind::List => Some(self.find_list_body(value).unwrap_or(value)),
            Kind::Instance => self.try_read_fields(value).map(|[_, _, attributes]| attributes),
            _ => None,
        }
    }

    /// The builtin value that supplies the items of `iterable`. An exhausted iterator no longer refers to it.
    pub(crate) fn get_item_source(&self, iterable: Value) -> Value {
        self.unwrap_instance(self.find_iterated_container(iterable).unwrap_or(iterable))
    }

    /// The origins that a list of the items of `iterable` has. The keys of a dict are no copy of it.
    pub(crate) fn get_item_origins(&self, iterable: Value) -> Result<Origins> {
        let container = self.get_item_source(iterable);
        if container.has_tag(Kind::Dict) { Ok(Origins::new()) } else { self.get_origins(container) }
    }

    /// The origins of a container, or of the container of an iterator that is not exhausted.
    #[inline]
    pub(crate) fn get_origins(&self, value: Value) -> Result<Origins> {
        match self.find_origin_holder(self.find_iterated_container(value).unwrap_or(value)) {
            Some(holder) if holder.to_block().length > METADATA_FIELD => {
                self.unpack_origins(self.read_fields::<3>(holder)?[METADATA_FIELD])
            }
            _ => Ok(Origins::new()),
        }
    }

    fn set_origins(&mut self, container: Value, origins: &[Value]) -> Result<()> {
        let Some(mut holder) = self.find_origin_holder(container) else { return Ok(()) };
        if holder.to_block().length <= METADATA_FIELD {
            holder = self.create_list_body(holder)?;
        }
        let index = self.get_key_index(self.read_fields::<3>(holder)?[METADATA_FIELD])?;
        self.store_metadata(holder, index, origins)
    }

    /// The index of the first trie with an origin for `location_hash`, and that origin.
    fn find_origin(&self, origins: &[Value], location_hash: u64) -> Result<Option<(usize, Value)>> {
        for (index, trie) in origins.iter().enumerate() {
            if let Some(origin) = self.search_trie(*trie, location_hash)? {
                return Ok(Some((index, origin)));
            }
        }
        Ok(None)
    }

    fn is_from_earlier_stop(&self, origin: Value) -> bool {
        origin.to_span().offset < self.nursery_start * WORD_BYTES
    }

    /// The one of two origins with the same location that remains.
    pub(super) fn select_origin(&self, target: Value, source: Value, precedence: Precedence) -> Result<Value> {
        let selects_source = match precedence {
            Precedence::Source => true,
            Precedence::Target => false,
            _ if self.is_from_earlier_stop(target) && !self.is_from_earlier_stop(source) => true,
            Precedence::CurrentStop | Precedence::CurrentStopExceptFirst => false,
            Precedence::EmptyTarget => !self.is_empty_record(target)?,
        };
        Ok(if selects_source { source } else { target })
    }

    fn is_empty_record(&self, origin: Value) -> Result<bool> {
        self.charge_bytes(origin.to_span().length)?;
        Ok(self.read_origin(origin)?.has_content(EMPTY_LIST_DOCUMENT))
    }

    /// Whether `iterable` has no items although the record of its first origin had some, like an empty slice.
    fn omits_all_items(&self, iterable: Value) -> Result<bool> {
        let Some(&first) = self.get_origins(iterable)?.first() else { return Ok(false) };
        Ok(self.count_source_items(iterable)? == 0 && !self.is_empty_record(first)?)
    }

    /// Adds the origins of `source` to those of `target`. Beyond the limit, `target` keeps its first origin, the
    /// largest trie of both, and the first origin of `source`.
    pub(crate) fn add_origins(&mut self, target: Value, source: Value, precedence: Precedence) -> Result<()> {
        let added = self.get_origins(source)?;
        if added.is_empty() || !self.symbols.can_put {
            return Ok(());
        }
        let origins = self.get_origins(target)?;
        let Some((&first, others)) = origins.split_first() else { return self.set_origins(target, &added) };
        let duplicate = self.find_origin(&added, self.read_location_hash(first)?)?.map(|(_, origin)| origin);
        let first = match duplicate.filter(|_| precedence != Precedence::CurrentStopExceptFirst) {
            Some(duplicate) => self.select_origin(first, duplicate, precedence)?,
            None => first,
        };
        let (mut merged, mut largest) = (Value::ZERO, Value::ZERO);
        for &trie in others.iter().chain(&added).filter(|trie| Some(**trie) != duplicate) {
            merged = self.merge_tries(merged, trie, precedence)?;
            if self.count_origins(trie)? > self.count_origins(largest)? {
                largest = trie;
            }
        }
        if merged == Value::ZERO {
            return self.set_origins(target, &[first]);
        }
        let item_count = self.count_source_items(target)? + self.count_source_items(source)?;
        if self.count_origins(merged)? < item_count.clamp(ORIGIN_LIMIT_MIN, ORIGIN_LIMIT_MAX) {
            return self.set_origins(target, &[first, merged]);
        }
        let location_hash = self.read_location_hash(added[0])?;
        match self.search_trie(merged, location_hash)? {
            Some(last) if self.search_trie(largest, location_hash)?.is_none() => {
                self.set_origins(target, &[first, largest, last])
            }
            last => {
                let largest = self.merge_tries(largest, last.unwrap_or(Value::ZERO), Precedence::Source)?;
                self.set_origins(target, &[first, largest])
            }
        }
    }

    /// The length of [`Self::get_item_source`], or 1 if that is no builtin container.
    fn count_source_items(&self, iterable: Value) -> Result<usize> {
        Ok(self.get_container_length(self.get_item_source(iterable))?.unwrap_or(1))
    }

    /// Adds the origins of the items of `iterable` to `target`, which is the list `base` before it receives those
    /// items, or the concatenation of both.
    pub(crate) fn add_item_origins(&mut self, target: Value, base: Value, iterable: Value) -> Result<()> {
        if self.get_item_origins(iterable)?.is_empty() {
            return Ok(());
        }
        let source = self.get_item_source(iterable);
        let precedence = if self.count_source_items(base)? == 0 {
            if self.count_source_items(source)? == 0 { Precedence::CurrentStop } else { Precedence::EmptyTarget }
        } else if self.omits_all_items(source)? {
            Precedence::Target
        } else if self.has_dict_entries(base) && self.has_dict_entries(source) {
            Precedence::Source
        } else if self.find_list_body(base).is_some() {
            Precedence::CurrentStop
        } else {
            Precedence::CurrentStopExceptFirst
        };
        self.add_origins(target, source, precedence)
    }

    /// Returns the new `sequence`, which is `left + right`, with the origins of both. Its first origin is that of the
    /// first operand that was created as a copy of a record.
    pub(crate) fn inherit_operand_origins(&mut self, sequence: Value, left: Value, right: Value) -> Result<Value> {
        let is_copy = |list: Value| list.has_tag(Kind::List) && list.to_block().length > METADATA_FIELD;
        if is_copy(left) || !is_copy(right) {
            let sequence = self.inherit_list_origin(sequence, &self.get_origins(left)?)?;
            return self.add_item_origins(sequence, left, right).map(|()| sequence);
        }
        let sequence = self.inherit_list_origin(sequence, &self.get_origins(right)?)?;
        let prefers_left = self.find_list_body(left).is_some() && self.omits_all_items(right)?;
        let precedence = if prefers_left { Precedence::Source } else { Precedence::Target };
        self.add_origins(sequence, left, precedence).map(|()| sequence)
    }

    /// Adds the origins of `operand` to a `Counter` or `deque`. It can aggregate any number of records, so it keeps
    /// the origins of only two operands.
    pub(crate) fn merge_operand_origins(&mut self, target: Value, operand: Value) -> Result<()> {
        let origins = self.get_origins(target)?;
        if origins.len() >= 2 {
            let [added] = self.get_origins(operand)?[..] else { return Ok(()) };
            if self.find_origin(&origins, self.read_location_hash(added)?)?.is_none() {
                return Ok(());
            }
        }
        let adds_items = self.get_item_source(operand).has_tag(Kind::List) && !self.omits_all_items(operand)?;
        self.add_origins(target, operand, if adds_items { Precedence::CurrentStop } else { Precedence::Target })
    }

    pub(crate) fn clear_origins(&mut self, container: Value) -> Result<()> {
        if self.get_origins(container)?.is_empty() { Ok(()) } else { self.set_origins(container, &[]) }
    }

    /// Whether `container` ends with the `items()` of a dict. A list record contains no tuples.
    fn has_dict_entries(&self, container: Value) -> bool {
        let last_item = self.try_get_item_block(container).and_then(|items| self.read(items).ok()?.last());
        container.has_tag(Kind::DictItems) || last_item.is_some_and(|item| item.has_tag(Kind::Tuple))
    }

    /// Adds the origins of `source` to `dict`, which receives its entries. Of two origins with the same location,
    /// that of `source` remains, as its entries do.
    pub(crate) fn merge_origins(&mut self, dict: Value, source: Value) -> Result<()> {
        self.add_origins(dict, source, Precedence::Source)
    }

    /// Follows `clear()`, so that a reused buffer does not accumulate origins.
    pub(crate) fn keep_first_origin(&mut self, container: Value) -> Result<()> {
        match self.get_origins(container)?[..] {
            [first, _, ..] => self.set_origins(container, &[first]),
            _ => Ok(()),
        }
    }

    /// Returns the new sequence `copy`. If it is a list, it gets `origins`, a result of [`Self::get_origins`].
    pub(crate) fn inherit_list_origin(&mut self, copy: Value, origins: &[Value]) -> Result<Value> {
        if origins.is_empty() || !copy.has_tag(Kind::List) {
            return Ok(copy);
        }
        let [length, storage] = self.read_fields(copy)?;
        let copy = self.new_object(Kind::List, &[length, storage, Value::ZERO])?;
        self.set_origins(copy, origins).map(|()| copy)
    }

    /// The origin of `value` if an earlier stop read it from, or wrote it to, `key` of the current partition.
    pub(crate) fn find_earlier_origin(&self, value: Value, key: &str) -> Result<Option<Origin>> {
        let origins = self.get_origins(value)?;
        if origins.iter().all(|trie| trie.has_tag(Kind::RecordSource)) {
            return Ok(None);
        }
        let origin = self.find_origin(&origins, self.hash_location(key.as_bytes()))?.map(|(_, origin)| origin);
        let origin = origin.filter(|origin| self.is_from_earlier_stop(*origin));
        origin.map(|origin| self.read_origin(origin)).transpose()
    }

    /// Records that `value` has been written to `key` as `document`, if it came from that record.
    pub(crate) fn refresh_origin(&mut self, value: Value, key: &str, document: &[u8]) -> Result<()> {
        let mut origins = self.get_origins(value)?;
        if origins.is_empty() {
            return Ok(());
        }
        let origin = self.compute_origin(key.as_bytes(), document);
        let Some((index, _)) = self.find_origin(&origins, origin.location_hash)? else { return Ok(()) };
        let origin = Value::from_span(Kind::Origin, self.new_span(bytemuck::bytes_of(&origin))?);
        origins[index] = self.merge_tries(origins[index], origin, Precedence::Source)?;
        self.set_origins(value, &origins)
    }
}
