//! The origins of a dict or list: the records that it was read or copied from, by which `put` detects a lost update.
//!
//! Reading a record hashes nothing. Its origin is a `RecordSource`, which refers to bytes that the read has copied
//! anyway, and the collector replaces that with an `Origin` if the value survives. An `Origin` among the old objects
//! therefore belongs to an earlier stop. In a program that can scan, its key follows it until the state reaches its limit.
//!
//! An origin is *direct* in the record itself and in its plain copies, and *indirect* in every other value that received
//! its items together. `put` always checks a direct origin. An indirect one only says that the value may be outdated: it
//! ends with a [reread](super::rereads), with the last item of the value, and when the program has too many.
//!
//! The third field of a dict or list holds zero, its index, one origin, or a `Storage` of
//! `[index or zero, direct origins.., tries of indirect origins..]`, in which the first match for a location counts. The
//! index is a hash index, or the tuple of the keys of a packed dict.

use bytemuck::{Pod, Zeroable};
use smallvec::SmallVec;
use twox_hash::XxHash3_64;

use super::origin_trie::Precedence;
use crate::fault::{Result, new_corruption_error};
use crate::heap::{Heap, WORD_BYTES};
use crate::host::KEY_BYTES_MAX;
use crate::value::{Kind, Span, Value};

const METADATA_FIELD: usize = 2;
/// Equals the content of no record, because MessagePack does not use this byte.
const INVALID_DOCUMENT: &[u8] = &[0xc1];
pub(super) const DIRECT_COUNT_MAX: usize = 4;
/// The direct origins, and the tries of indirect ones.
const TRIE_COUNT_MAX: usize = DIRECT_COUNT_MAX + 2;

/// Tries, which can be single origins. See `origin_trie`.
pub(super) type Origins = SmallVec<[Value; TRIE_COUNT_MAX + 1]>;

/// A reference to an origin is no text, so its ASCII flag marks it as indirect.
pub(super) fn is_direct(trie: Value) -> bool {
    !trie.has_tag(Kind::Tuple) && !trie.to_span().is_known_ascii
}

/// Whether the dict with the direct `origin` has lost an entry since it was read or written. The appendable flag marks that.
pub(super) fn is_reduced(origin: Value) -> bool {
    origin.is_appendable()
}

pub(super) fn mark_direct(origin: Value) -> Value {
    Value::from_span(origin.kind(), Span { is_known_ascii: false, ..origin.to_span() })
        .with_appendable_flag(is_reduced(origin))
}

pub(super) fn mark_indirect(trie: Value) -> Value {
    if is_direct(trie) { Value::from_span(trie.kind(), Span { is_known_ascii: true, ..trie.to_span() }) } else { trie }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Origin {
    /// The hash of the partition and the key.
    pub(super) location_hash: u64,
    content_hash: u64,
}

impl Origin {
    pub(crate) fn encode(self, key: &[u8]) -> SmallVec<[u8; 64]> {
        let mut bytes = SmallVec::from_slice(bytemuck::bytes_of(&self));
        bytes.extend_from_slice(key);
        bytes
    }

    pub(crate) fn has_content(self, document: &[u8]) -> bool {
        self.content_hash == XxHash3_64::oneshot(document)
    }
}

/// The hashes and the key in the bytes of an `Origin`.
pub(super) fn split_origin(bytes: &[u8]) -> Option<(Origin, &[u8])> {
    let (hashes, key) = bytes.split_at_checked(size_of::<Origin>())?;
    (key.len() <= KEY_BYTES_MAX).then(|| (bytemuck::pod_read_unaligned(hashes), key))
}

impl Heap {
    pub(crate) fn set_partition(&mut self, partition: &str) {
        self.partition_hash = XxHash3_64::oneshot(partition.as_bytes());
    }

    pub(super) fn hash_location(&self, key: &[u8]) -> u64 {
        XxHash3_64::oneshot_with_seed(self.partition_hash, key)
    }

    pub(super) fn compute_origin(&self, key: &[u8], document: &[u8]) -> Origin {
        Origin { location_hash: self.hash_location(key), content_hash: XxHash3_64::oneshot(document) }
    }

    /// The hashes of a `RecordSource` or an `Origin`.
    pub(crate) fn read_origin(&self, origin: Value) -> Result<Origin> {
        let bytes = self.get_bytes(origin)?;
        if !origin.has_tag(Kind::RecordSource) {
            return split_origin(bytes).map(|(origin, _)| origin).ok_or_else(new_corruption_error);
        }
        let (key, document) = super::record::split_source(bytes).ok_or_else(new_corruption_error)?;
        Ok(self.compute_origin(key, document))
    }

    /// The part of `key` that an `Origin` stores. Only a scan needs it, to find that the record is missing.
    fn select_stored_key<'a>(&self, key: &'a [u8]) -> &'a [u8] {
        if self.symbols.can_put && self.symbols.can_scan { key } else { &[] }
    }

    /// The key that is stored with a `RecordSource` or an `Origin`, which may be empty.
    pub(crate) fn read_origin_key(&self, origin: Value) -> Result<&[u8]> {
        let bytes = self.get_bytes(origin)?;
        let key = if origin.has_tag(Kind::RecordSource) {
            super::record::split_source(bytes).map(|(key, _)| key)
        } else {
            split_origin(bytes).map(|(_, key)| key)
        };
        key.map(|key| self.select_stored_key(key)).ok_or_else(new_corruption_error)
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
            [origin] if index == Value::ZERO && !origin.has_tag(Kind::Tuple) => origin,
            _ => self.new_object(Kind::Storage, &[index].iter().chain(origins).copied().collect::<Origins>())?,
        };
        self.store_field(container, METADATA_FIELD, metadata)
    }

    pub(super) fn unpack_origins(&self, metadata: Value) -> Result<Origins> {
        Ok(match metadata.kind() {
            Kind::RecordSource | Kind::Origin => Origins::from_slice(&[metadata]),
            Kind::Storage => self.read(metadata.to_block())?.iter().skip(1).take(TRIE_COUNT_MAX).copied().collect(),
            _ => Origins::new(),
        })
    }

    /// The dict or list that has, or would get, the origins of `value`.
    #[inline]
    pub(crate) fn find_origin_holder(&self, value: Value) -> Option<Value> {
        let value = self.unwrap_instance(value);
        match value.kind() {
            Kind::Dict | Kind::DictItems => Some(value),
            Kind::List => Some(self.find_list_body(value).unwrap_or(value)),
            Kind::Instance => self.try_read_fields(value).map(|[_, _, attributes]| attributes),
            _ => None,
        }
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

    pub(super) fn set_origins(&mut self, container: Value, origins: &[Value]) -> Result<()> {
        let Some(mut holder) = self.find_origin_holder(container) else { return Ok(()) };
        if holder.to_block().length <= METADATA_FIELD {
            holder = self.create_list_body(holder)?;
        }
        let index = self.get_key_index(self.read_fields::<3>(holder)?[METADATA_FIELD])?;
        self.store_metadata(holder, index, origins)
    }

    /// The index of the first trie with an origin for `location_hash`, and that origin.
    pub(super) fn find_origin(&self, origins: &[Value], location_hash: u64) -> Result<Option<(usize, Value)>> {
        for (index, trie) in origins.iter().enumerate() {
            if let Some(origin) = self.search_trie(*trie, location_hash)? {
                return Ok(Some((index, origin)));
            }
        }
        Ok(None)
    }

    pub(super) fn is_from_earlier_stop(&self, origin: Value) -> bool {
        origin.to_span().offset < self.stop_start * WORD_BYTES
    }

    pub(super) fn new_origin(&mut self, origin: Origin, key: &[u8]) -> Result<Value> {
        Ok(Value::from_span(Kind::Origin, self.new_span(&origin.encode(self.select_stored_key(key)))?))
    }

    pub(crate) fn count_indirect_origins(&self, container: Value) -> Result<usize> {
        let tries = self.get_origins(container)?.into_iter().filter(|trie| !is_direct(*trie));
        tries.map(|trie| self.count_origins(trie)).sum()
    }

    pub(crate) fn remove_indirect_origins(&mut self, container: Value) -> Result<()> {
        let origins = self.get_origins(container)?;
        let direct_count = origins.iter().take_while(|origin| is_direct(**origin)).count();
        if direct_count == origins.len() {
            Ok(())
        } else if container.has_tag(Kind::List) && self.find_list_body(container).is_some() {
            self.remove_list_body(container)
        } else {
            self.set_origins(container, &origins[..direct_count])
        }
    }

    /// Follows the removal of an entry from `dict`.
    #[inline]
    pub(super) fn mark_origins_reduced(&mut self, dict: Value) -> Result<()> {
        if !self.symbols.can_put {
            return Ok(());
        }
        let origins = self.get_origins(dict)?;
        let mark_reduced =
            |origin: &Value| if is_direct(*origin) { origin.with_appendable_flag(true) } else { *origin };
        let marked_origins: Origins = origins.iter().map(mark_reduced).collect();
        if marked_origins == origins { Ok(()) } else { self.set_origins(dict, &marked_origins) }
    }

    /// Whether the direct `origins` from earlier stops have different contents for `location_hash`.
    fn has_two_versions(&self, origins: &[Value], location_hash: u64) -> Result<bool> {
        let mut first = None;
        for origin in origins.iter().filter(|origin| is_direct(**origin) && self.is_from_earlier_stop(**origin)) {
            let origin = self.read_origin(*origin)?;
            if origin.location_hash == location_hash && *first.get_or_insert(origin) != origin {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The origin of `value` if an earlier stop read it from, or wrote it to, `key` of the current partition, and
    /// whether it is direct.
    pub(crate) fn find_earlier_origin(&self, value: Value, key: &str) -> Result<Option<(Origin, bool)>> {
        let origins = self.get_origins(value)?;
        if origins.iter().all(|trie| trie.has_tag(Kind::RecordSource)) {
            return Ok(None);
        }
        let location_hash = self.hash_location(key.as_bytes());
        if self.has_two_versions(&origins, location_hash)? {
            return Ok(Some((self.compute_origin(key.as_bytes(), INVALID_DOCUMENT), true)));
        }
        let origin = self.find_origin(&origins, location_hash)?.map(|(_, origin)| origin).filter(|origin| {
            self.is_from_earlier_stop(*origin) && (is_direct(*origin) || !self.rereads.contains(location_hash))
        });
        origin.map(|origin| Ok((self.read_latest_origin(origin)?, is_direct(origin)))).transpose()
    }

    /// Records that `value` has been written to `key` as `document`, if it came from that record.
    pub(crate) fn refresh_origin(&mut self, value: Value, key: &str, document: &[u8]) -> Result<()> {
        let mut origins = self.get_origins(value)?;
        let location_hash = if origins.is_empty() { 0 } else { self.hash_location(key.as_bytes()) };
        let Some((index, previous)) = self.find_origin(&origins, location_hash)? else {
            self.invalidate_write_back(key);
            return Ok(());
        };
        let replaced = self.find_written_back_origin(previous, &origins[index + 1..], location_hash)?;
        let origin = self.compute_origin(key.as_bytes(), document);
        match replaced {
            Some(replaced) => self.rereads.write_backs.insert(replaced, origin),
            None => self.invalidate_write_back(key),
        }
        let origin = self.new_origin(origin, key.as_bytes())?;
        let origin = if is_direct(previous) { origin } else { mark_indirect(origin) };
        origins[index] = self.merge_tries(origins[index], origin, Precedence::Source)?;
        self.set_origins(value, &origins)
    }
}
