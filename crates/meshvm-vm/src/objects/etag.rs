//! The ETags of a dict or list: the hashes of the records that it was read or copied from. As in HTTP, `put` of such a value
//! is conditional on the record being unchanged. Other values are checked by the [read set](crate::read_set).
//!
//! An ETag starts as a `RecordSource`, which refers to bytes that the read has copied anyway, and the collector replaces
//! that with an `ETag` if the value survives. An `ETag` among the old objects therefore belongs to an earlier stop.
//!
//! A *weak* ETag marks a dict that the library has filled from a record one key at a time, such as `OrderedDict(record)`. That
//! is no plain copy, so by itself it is not checked. Beside an ETag of the same location, it is a second version that `put`
//! accepts, because the entries may come from either.
//!
//! The third field of a dict or list holds zero, its index, one ETag, or a `Storage` of `[index or zero, ETags..]`. The
//! index is a hash index, or the tuple of the keys of a packed dict. That `Storage` can end with an iteration token, which
//! [`Heap::open_iteration_token`] explains.

use bytemuck::{Pod, Zeroable};
use smallvec::SmallVec;
use twox_hash::XxHash3_64;

use crate::fault::{Result, new_corruption_error};
use crate::heap::{Heap, WORD_BYTES};
use crate::value::{Kind, Span, Value};

const METADATA_FIELD: usize = 2;
/// A dict that is merged from more records keeps the ETags of the first ones and of the last.
const ETAG_COUNT_MAX: usize = 4;

type ETags = SmallVec<[Value; ETAG_COUNT_MAX + 1]>;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct ETag {
    /// The hash of the partition and the key.
    location_hash: u64,
    content_hash: u64,
}

impl ETag {
    pub(crate) fn has_content(self, document: &[u8]) -> bool {
        self.content_hash == XxHash3_64::oneshot(document)
    }
}

/// The bytes of an ETag are no text, so the flag `is_known_ascii` of its span marks a weak one.
fn is_weak(etag: Value) -> bool {
    etag.to_span().is_known_ascii
}

fn make_weak(etag: Value) -> Value {
    Value::from_span(etag.kind(), Span { is_known_ascii: true, ..etag.to_span() })
}

impl Heap {
    pub(crate) fn set_partition(&mut self, partition: &str) {
        self.partition_hash = XxHash3_64::oneshot(partition.as_bytes());
    }

    fn hash_location(&self, key: &[u8]) -> u64 {
        XxHash3_64::oneshot_with_seed(self.partition_hash, key)
    }

    fn compute_etag(&self, key: &[u8], document: &[u8]) -> ETag {
        ETag { location_hash: self.hash_location(key), content_hash: XxHash3_64::oneshot(document) }
    }

    /// The hashes of a `RecordSource` or an `ETag`.
    pub(crate) fn read_etag(&self, etag: Value) -> Result<ETag> {
        let bytes = self.get_bytes(etag)?;
        if !etag.has_tag(Kind::RecordSource) {
            return bytemuck::try_pod_read_unaligned(bytes).map_err(|_| new_corruption_error());
        }
        let (key, document) = super::record::split_source(bytes).ok_or_else(new_corruption_error)?;
        Ok(self.compute_etag(key, document))
    }

    /// The index, or zero, in the last field of a dict.
    #[inline(always)]
    pub(super) fn get_key_index(&self, metadata: Value) -> Result<Value> {
        if metadata.has_tag(Kind::Storage) {
            return self.load(metadata.to_block().offset);
        }
        Ok(if metadata.has_tag(Kind::HashIndex) || metadata.has_tag(Kind::Tuple) { metadata } else { Value::ZERO })
    }

    /// Replaces the index of `dict`, and keeps its ETags.
    #[inline]
    pub(super) fn set_key_index(&mut self, dict: Value, index: Value) -> Result<()> {
        let [_, _, metadata] = self.read_fields(dict)?;
        if self.get_key_index(metadata)? == index {
            return Ok(());
        }
        self.store_metadata(dict, index, &self.unpack_etags(metadata)?)
    }

    fn store_metadata(&mut self, container: Value, index: Value, etags: &[Value]) -> Result<()> {
        self.store_metadata_parts(container, index, etags, self.find_iteration_token(container))
    }

    fn store_metadata_parts(
        &mut self,
        container: Value,
        index: Value,
        etags: &[Value],
        token: Option<Value>,
    ) -> Result<()> {
        let metadata = match (etags, token) {
            ([], None) => index,
            (&[etag], None) if index == Value::ZERO => etag,
            _ => {
                self.new_object(Kind::Storage, &[index].iter().chain(etags).copied().chain(token).collect::<ETags>())?
            }
        };
        self.store_field(container, METADATA_FIELD, metadata)
    }

    #[inline]
    pub(super) fn find_iteration_token(&self, dict: Value) -> Option<Value> {
        let [_, _, metadata] = self.try_read_fields(dict).filter(|[_, _, metadata]| metadata.has_tag(Kind::Storage))?;
        self.words.get(metadata.to_block().to_range())?.last().copied().filter(|last| last.has_tag(Kind::Cell))
    }

    pub(super) fn set_iteration_token(&mut self, dict: Value, token: Option<Value>) -> Result<()> {
        let [_, _, metadata] = self.read_fields(dict)?;
        self.store_metadata_parts(dict, self.get_key_index(metadata)?, &self.unpack_etags(metadata)?, token)
    }

    /// Returns the object that the ordered `dict` shares with its iterators. The dict drops it whenever its modification count
    /// wraps, so an iterator cannot take a later version for its own.
    pub(super) fn open_iteration_token(&mut self, dict: Value) -> Result<Value> {
        if let Some(token) = self.find_iteration_token(dict) {
            return Ok(token);
        }
        let token = self.new_object(Kind::Cell, &[Value::NONE])?;
        self.set_iteration_token(dict, Some(token)).map(|()| token)
    }

    pub(crate) fn unpack_etags(&self, metadata: Value) -> Result<ETags> {
        Ok(match metadata.kind() {
            Kind::RecordSource | Kind::ETag => ETags::from_slice(&[metadata]),
            Kind::Storage => {
                let fields = self.read(metadata.to_block())?.iter().skip(1).take(ETAG_COUNT_MAX);
                fields.copied().take_while(|field| !field.has_tag(Kind::Cell)).collect()
            }
            _ => ETags::new(),
        })
    }

    fn get_etags(&self, value: Value) -> Result<ETags> {
        let value = self.unwrap_instance(value);
        if !matches!(value.kind(), Kind::Dict | Kind::DictItems | Kind::List)
            || value.to_block().length <= METADATA_FIELD
        {
            return Ok(ETags::new());
        }
        self.unpack_etags(self.read_fields::<3>(value)?[METADATA_FIELD])
    }

    pub(crate) fn has_etags(&self, value: Value) -> bool {
        self.get_etags(value).is_ok_and(|etags| !etags.is_empty())
    }

    pub(crate) fn set_etags(&mut self, container: Value, etags: &[Value]) -> Result<()> {
        let index = self.get_key_index(self.read_fields::<3>(container)?[METADATA_FIELD])?;
        self.store_metadata(container, index, etags)
    }

    fn read_location_hash(&self, etag: Value) -> Result<u64> {
        if !etag.has_tag(Kind::RecordSource) {
            return Ok(self.read_etag(etag)?.location_hash);
        }
        let (key, _) = super::record::split_source(self.get_bytes(etag)?).ok_or_else(new_corruption_error)?;
        self.charge_bytes(key.len()).map(|()| self.hash_location(key))
    }

    /// The index in `etags` of the one with `location_hash` that is not weak.
    fn find_location(&self, etags: &[Value], location_hash: u64) -> Result<Option<usize>> {
        self.find_index(etags, location_hash, false)
    }

    fn find_index(&self, etags: &[Value], location_hash: u64, expects_weak: bool) -> Result<Option<usize>> {
        for (index, etag) in etags.iter().enumerate().filter(|(_, etag)| is_weak(**etag) == expects_weak) {
            if self.read_location_hash(*etag)? == location_hash {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// Adds the ETags of `source` to `dict`, which has received its entries. Of two ETags with the same location,
    /// that of `source` remains, as its entries do.
    pub(crate) fn merge_etags(&mut self, dict: Value, source: Value) -> Result<()> {
        self.add_etags(dict, self.get_etags(source)?)
    }

    /// Like [`Self::merge_dict_etags`], but `destination` gets weak ETags.
    pub(crate) fn merge_weak_etags(&mut self, destination: Value, source: Value) -> Result<()> {
        let [destination, source] = [destination, source].map(|value| self.unwrap_instance(value));
        if !destination.has_tag(Kind::Dict) || !matches!(source.kind(), Kind::Dict | Kind::DictItems) {
            return Ok(());
        }
        self.add_etags(destination, self.get_etags(source)?.into_iter().map(make_weak).collect())
    }

    fn add_etags(&mut self, dict: Value, mut added_etags: ETags) -> Result<()> {
        if added_etags.is_empty() {
            return Ok(());
        }
        let mut etags = self.get_etags(dict)?;
        if etags.is_empty() && !added_etags.iter().copied().any(is_weak) {
            return self.set_etags(dict, &added_etags);
        }
        added_etags.sort_by_key(|etag| is_weak(*etag));
        for added in added_etags {
            let location_hash = self.read_location_hash(added)?;
            if let Some(index) = self.find_index(&etags, location_hash, true)? {
                etags.remove(index);
            }
            if is_weak(added) {
                etags.extend((etags.len() < ETAG_COUNT_MAX).then_some(added));
            } else if let Some(index) = self.find_location(&etags, location_hash)? {
                etags[index] = added;
            } else {
                etags.sort_by_key(|etag| is_weak(*etag));
                etags.truncate(ETAG_COUNT_MAX - 1);
                etags.push(added);
            }
        }
        self.set_etags(dict, &etags)
    }

    /// From VM version 2 on, [`Self::merge_etags`] if both values are dicts, or instances of subclasses of `dict`.
    pub(crate) fn merge_dict_etags(&mut self, destination: Value, source: Value) -> Result<()> {
        let [destination, source] = [destination, source].map(|value| self.unwrap_instance(value));
        let are_dicts = destination.has_tag(Kind::Dict) && source.has_tag(Kind::Dict);
        if are_dicts && self.vm_version >= 2 { self.merge_etags(destination, source) } else { Ok(()) }
    }

    /// Follows the replacement of the content of `container` with that of `source`. It is then no plain copy of a record
    /// of which both came from different versions. Of two reads of one version, that of the current stop counts.
    pub(crate) fn remove_replaced_etags(&mut self, container: Value, source: Value) -> Result<()> {
        let mut etags = self.get_etags(container)?;
        if etags.is_empty() {
            return Ok(());
        }
        let (weak_etags, replacements): (ETags, ETags) =
            self.get_etags(source)?.into_iter().partition(|etag| is_weak(*etag));
        for replacement in replacements {
            let Some(index) = self.find_location(&etags, self.read_location_hash(replacement)?)? else { continue };
            if self.vm_version == 1 || !self.have_same_content(etags[index], replacement)? {
                etags.remove(index);
            } else if !self.is_from_earlier_stop(replacement) {
                etags[index] = replacement;
            }
        }
        self.set_etags(container, &etags)?;
        if container.has_tag(Kind::Dict) { self.add_etags(container, weak_etags) } else { Ok(()) }
    }

    fn have_same_content(&self, first: Value, second: Value) -> Result<bool> {
        if first == second {
            return Ok(true);
        }
        self.charge_bytes(first.to_span().length + second.to_span().length)?;
        Ok(self.read_etag(first)?.content_hash == self.read_etag(second)?.content_hash)
    }

    /// Returns the new sequence `copy`. If it is a list, it gets the ETag of the first list in `sources` with one.
    pub(crate) fn inherit_list_etag(&mut self, copy: Value, sources: &[Value]) -> Result<Value> {
        let find_etag = |source: &Value| match *self.read(source.to_block()).ok()? {
            [_, _, etag] if source.has_tag(Kind::List) && etag != Value::ZERO => Some(etag),
            _ => None,
        };
        let Some(etag) = sources.iter().find_map(find_etag).filter(|_| copy.has_tag(Kind::List)) else {
            return Ok(copy);
        };
        let [length, storage] = self.read_fields(copy)?;
        self.new_object(Kind::List, &[length, storage, etag])
    }

    pub(crate) fn is_from_earlier_stop(&self, etag: Value) -> bool {
        etag.to_span().offset < self.stop_start * WORD_BYTES
    }

    /// The ETag that `value` has for `key` of the current partition, followed by a weak one. Without the first, it is empty.
    pub(crate) fn find_etags(&self, value: Value, key: &str) -> Result<ETags> {
        let etags = self.get_etags(value)?;
        if etags.is_empty() {
            return Ok(etags);
        }
        let location_hash = self.hash_location(key.as_bytes());
        let Some(index) = self.find_location(&etags, location_hash)? else { return Ok(ETags::new()) };
        Ok([index].into_iter().chain(self.find_index(&etags, location_hash, true)?).map(|index| etags[index]).collect())
    }

    /// Records that `value` has been written to `key` as `document`, if it came from that record.
    pub(crate) fn refresh_etag(&mut self, value: Value, key: &str, document: &[u8]) -> Result<()> {
        let mut etags = self.get_etags(value)?;
        if etags.is_empty() {
            return Ok(());
        }
        let Some(index) = self.find_location(&etags, self.hash_location(key.as_bytes()))? else { return Ok(()) };
        let etag = self.compute_etag(key.as_bytes(), document);
        etags[index] = Value::from_span(Kind::ETag, self.new_span(bytemuck::bytes_of(&etag))?);
        if let Some(index) = self.find_index(&etags, etag.location_hash, true)? {
            etags.remove(index);
        }
        self.set_etags(self.unwrap_instance(value), &etags)
    }
}
