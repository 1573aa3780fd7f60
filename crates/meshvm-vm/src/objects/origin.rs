//! The origins of a dict or list: the records that it was read or copied from, by which `put` detects a lost update.
//!
//! Reading a record hashes nothing. Its origin is a `RecordSource`, which refers to bytes that the read has copied
//! anyway, and the collector replaces that with an `Origin` if the value survives. An `Origin` among the old objects
//! therefore belongs to an earlier stop.
//!
//! The last field of a dict holds zero, its index, one origin, or a `Storage` of `[index or zero, origins..]`. The index
//! is a hash index, or the tuple of the keys of a packed dict.

use bytemuck::{Pod, Zeroable};
use smallvec::SmallVec;
use twox_hash::XxHash3_64;

use crate::fault::{Result, new_corruption_error};
use crate::heap::{Heap, WORD_BYTES};
use crate::value::{Kind, Value};

const METADATA_FIELD: usize = 2;
/// A dict that is merged from more records keeps the origins of the first ones and of the last.
const ORIGIN_COUNT_MAX: usize = 4;

type Origins = SmallVec<[Value; ORIGIN_COUNT_MAX + 1]>;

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
            Kind::Storage => self.read(metadata.to_block())?.iter().skip(1).take(ORIGIN_COUNT_MAX).copied().collect(),
            _ => Origins::new(),
        })
    }

    fn get_origins(&self, value: Value) -> Result<Origins> {
        let value = self.unwrap_instance(value);
        if !matches!(value.kind(), Kind::Dict | Kind::List) || value.to_block().length <= METADATA_FIELD {
            return Ok(Origins::new());
        }
        self.unpack_origins(self.read_fields::<3>(value)?[METADATA_FIELD])
    }

    fn set_origins(&mut self, container: Value, origins: &[Value]) -> Result<()> {
        let index = self.get_key_index(self.read_fields::<3>(container)?[METADATA_FIELD])?;
        self.store_metadata(container, index, origins)
    }

    /// The index in `origins` of the one with `location_hash`, and its hashes.
    fn find_origin(&self, origins: &[Value], location_hash: u64) -> Result<Option<(usize, Origin)>> {
        for (index, origin) in origins.iter().enumerate() {
            self.charge_bytes(origin.to_span().length)?;
            let origin = self.read_origin(*origin)?;
            if origin.location_hash == location_hash {
                return Ok(Some((index, origin)));
            }
        }
        Ok(None)
    }

    /// Adds the origins of `source` to `dict`, which has received its entries. Of two origins with the same location,
    /// that of `source` remains, as its entries do.
    pub(crate) fn merge_origins(&mut self, dict: Value, source: Value) -> Result<()> {
        let added_origins = self.get_origins(source)?;
        if added_origins.is_empty() {
            return Ok(());
        }
        let mut origins = self.get_origins(dict)?;
        if origins.is_empty() {
            return self.set_origins(dict, &added_origins);
        }
        for added in added_origins {
            self.charge_bytes(added.to_span().length)?;
            if let Some((index, _)) = self.find_origin(&origins, self.read_origin(added)?.location_hash)? {
                origins[index] = added;
            } else {
                origins.truncate(ORIGIN_COUNT_MAX - 1);
                origins.push(added);
            }
        }
        self.set_origins(dict, &origins)
    }

    /// Returns the new sequence `copy`. If it is a list, it gets the origin of the first list in `sources` with one.
    pub(crate) fn inherit_list_origin(&mut self, copy: Value, sources: &[Value]) -> Result<Value> {
        let has_origin = |source: &&Value| source.has_tag(Kind::List) && source.to_block().length > METADATA_FIELD;
        let Some(source) = sources.iter().find(has_origin).filter(|_| copy.has_tag(Kind::List)) else {
            return Ok(copy);
        };
        let ([length, storage], [_, _, origin]) = (self.read_fields(copy)?, self.read_fields(*source)?);
        self.new_object(Kind::List, &[length, storage, origin])
    }

    /// The origin of `value` if an earlier stop read it from, or wrote it to, `key` of the current partition.
    pub(crate) fn find_earlier_origin(&self, value: Value, key: &str) -> Result<Option<Origin>> {
        let mut origins = self.get_origins(value)?;
        origins.retain(|origin| origin.to_span().offset < self.nursery_start * WORD_BYTES);
        if origins.is_empty() {
            return Ok(None);
        }
        Ok(self.find_origin(&origins, self.hash_location(key.as_bytes()))?.map(|(_, origin)| origin))
    }

    /// Records that `value` has been written to `key` as `document`, if it came from that record.
    pub(crate) fn refresh_origin(&mut self, value: Value, key: &str, document: &[u8]) -> Result<()> {
        let mut origins = self.get_origins(value)?;
        if origins.is_empty() {
            return Ok(());
        }
        let origin = self.compute_origin(key.as_bytes(), document);
        let Some((index, _)) = self.find_origin(&origins, origin.location_hash)? else { return Ok(()) };
        origins[index] = Value::from_span(Kind::Origin, self.new_span(bytemuck::bytes_of(&origin))?);
        self.set_origins(value, &origins)
    }
}
