//! A dense range of the store that takes scattered writes, until they are merged into their own leaves.
//!
//! A write of 200 bytes to a leaf of its own costs a read and a write of 4 KiB. In the delta, it shares a leaf with a
//! dozen others (journal/large-stores.md). An entry of the delta hides the one with its key outside. The delta has no
//! tombstones, so a deletion removes both.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use either::Either;

use super::{Store, StoreSnapshot, StoreWriter, WriteBatch};
use crate::PageLoader;
use crate::files::report_corruption;

/// Precedes the keys of the delta, and follows all others. Its own value is their size, and is absent if that is 0.
const DELTA_PREFIX: &[u8] = &[0xfe];
/// A leaf that gets this many bytes from one batch is worth rewriting.
const DENSE_LEAF_BYTES: usize = 1536;
/// A batch is full with this many bytes for the delta, and adds no keys to the delta beyond four times as many.
const BUFFERED_BYTES_MAX: usize = 4 << 20;

type Entry<'a> = (&'a [u8], &'a [u8]);

fn build_delta_key(key: &[u8]) -> Vec<u8> {
    [DELTA_PREFIX, key].concat()
}

fn write_delta_size(batch: &mut WriteBatch<'_>, delta_bytes: usize) -> io::Result<()> {
    match delta_bytes as u64 {
        0 => batch.delete(DELTA_PREFIX),
        bytes => batch.put(DELTA_PREFIX, &bytes.to_le_bytes()),
    }
}

/// Like [`StoreSnapshot`], with the delta applied. Keys start with a byte below 0xfe.
pub struct MergedSnapshot {
    snapshot: StoreSnapshot,
    delta_bytes: usize,
}

impl MergedSnapshot {
    /// See [`Store::take_snapshot`].
    pub fn take(store: &Store) -> io::Result<Self> {
        let snapshot = store.take_snapshot()?;
        let size = snapshot.get(DELTA_PREFIX)?.map_or(Ok([0; 8]), TryInto::try_into);
        let size = size.map_err(|_| report_corruption("the size of the delta is malformed".to_owned()))?;
        Ok(Self { snapshot, delta_bytes: u64::from_le_bytes(size) as usize })
    }

    /// The total length of the delta's keys and values.
    pub fn get_delta_bytes(&self) -> usize {
        self.delta_bytes
    }

    fn scan_delta(&self, first_key: &[u8]) -> io::Result<impl Iterator<Item = io::Result<Entry<'_>>> + use<'_>> {
        let first_key = build_delta_key(first_key.max(&[0]));
        let entries = (self.delta_bytes > 0).then(|| self.snapshot.scan(&first_key)).transpose()?;
        Ok(entries.into_iter().flatten().map(|entry| entry.map(|(key, value)| (&key[DELTA_PREFIX.len()..], value))))
    }

    pub fn get(&self, key: &[u8]) -> io::Result<Option<&[u8]>> {
        if self.delta_bytes > 0
            && !key.is_empty()
            && let Some(value) = self.snapshot.get(&build_delta_key(key))?
        {
            return Ok(Some(value));
        }
        self.snapshot.get(key)
    }

    /// See [`StoreSnapshot::scan`].
    pub fn scan(&self, first_key: &[u8]) -> io::Result<impl Iterator<Item = io::Result<Entry<'_>>> + use<'_>> {
        let entries = self.snapshot.scan(first_key)?;
        if self.delta_bytes == 0 {
            return Ok(Either::Left(entries));
        }
        let mut older = entries.take_while(|entry| !matches!(entry, Ok((key, _)) if *key >= DELTA_PREFIX)).peekable();
        let mut newer = self.scan_delta(first_key)?.peekable();
        Ok(Either::Right(std::iter::from_fn(move || match (older.peek(), newer.peek()) {
            (Some(Ok((older_key, _))), Some(Ok((newer_key, _)))) if older_key >= newer_key => {
                if older_key == newer_key {
                    older.next();
                }
                newer.next()
            }
            (None, _) | (_, Some(Err(_))) => newer.next(),
            _ => older.next(),
        })))
    }

    /// See [`StoreSnapshot::prefetch`].
    pub fn prefetch(&self, first_key: &[u8], prefix: &[u8], bytes_max: usize, loader: &PageLoader) -> Option<u64> {
        let prefetch_delta =
            || self.snapshot.prefetch(&build_delta_key(first_key), &build_delta_key(prefix), bytes_max, loader);
        self.snapshot
            .prefetch(first_key, prefix, bytes_max, loader)
            .max((self.delta_bytes > 0).then(prefetch_delta).flatten())
    }
}

/// The leaf outside the delta into which the last put fell.
#[derive(Default)]
struct Leaf {
    keys: Range<Vec<u8>>,
    written_bytes: usize,
    /// What the batch has added to the delta instead.
    diverted_keys: Vec<Vec<u8>>,
}

/// Like [`WriteBatch`], for the view of a [`MergedSnapshot`].
pub struct DeltaBatch<'a> {
    batch: WriteBatch<'a>,
    previous: MergedSnapshot,
    may_grow_delta: bool,
    leaf: Leaf,
    /// The delta of `previous` has none of these keys.
    absent_keys: Range<Vec<u8>>,
    /// Each with the size of the entry that it replaces in the delta. `None` is a deletion.
    delta_writes: BTreeMap<Vec<u8>, (usize, Option<Vec<u8>>)>,
    buffered_bytes: usize,
}

impl<'a> DeltaBatch<'a> {
    /// Without `may_grow_delta`, only the keys that are in the delta are written there.
    pub fn begin(writer: &'a StoreWriter, may_grow_delta: bool) -> io::Result<Self> {
        Ok(Self {
            previous: MergedSnapshot::take(writer.store())?,
            batch: writer.begin_batch()?,
            may_grow_delta,
            leaf: Leaf::default(),
            absent_keys: Range::default(),
            delta_writes: BTreeMap::new(),
            buffered_bytes: 0,
        })
    }

    pub fn put(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        if self.replace_in_delta(key, Some(value))? {
            return Ok(());
        }
        if self.may_grow_delta && self.buffered_bytes < 4 * BUFFERED_BYTES_MAX {
            if !(&*self.leaf.keys.start..&*self.leaf.keys.end).contains(&key) {
                self.leaf = Leaf { keys: key.to_vec()..self.previous.snapshot.find_leaf_end(key)?, ..Leaf::default() };
            }
            self.leaf.written_bytes += key.len() + value.len();
            if self.leaf.written_bytes < DENSE_LEAF_BYTES {
                self.leaf.diverted_keys.push(key.to_vec());
                self.buffer_write(key, 0, Some(value));
                return Ok(());
            }
            for key in self.leaf.diverted_keys.drain(..) {
                if let Some((_, Some(value))) = self.delta_writes.remove(&key) {
                    self.buffered_bytes -= key.len() + value.len();
                    self.batch.put(&key, &value)?;
                }
            }
        }
        self.batch.put(key, value)
    }

    pub fn delete(&mut self, key: &[u8]) -> io::Result<()> {
        self.replace_in_delta(key, None)?;
        self.batch.delete(key)
    }

    pub fn delete_prefix(&mut self, prefix: &[u8]) -> io::Result<()> {
        let buffered_writes = self.delta_writes.range_mut(prefix.to_vec()..);
        buffered_writes.take_while(|(key, _)| key.starts_with(prefix)).for_each(|(_, (_, value))| *value = None);
        for entry in self.previous.scan_delta(prefix)? {
            match entry? {
                (key, value) if key.starts_with(prefix) => {
                    self.delta_writes.insert(key.to_vec(), (key.len() + value.len(), None))
                }
                _ => break,
            };
        }
        self.batch.delete_prefix(prefix)
    }

    /// Whether further writes are faster in a new batch.
    pub fn is_full(&self) -> bool {
        self.batch.is_full() || self.buffered_bytes >= BUFFERED_BYTES_MAX
    }

    /// See [`WriteBatch::commit`].
    pub fn commit(mut self) -> io::Result<u64> {
        let mut delta_bytes = self.previous.delta_bytes;
        for (key, (replaced_bytes, value)) in &self.delta_writes {
            delta_bytes -= replaced_bytes;
            match value {
                Some(value) => {
                    delta_bytes += key.len() + value.len();
                    self.batch.put(&build_delta_key(key), value)?;
                }
                None => self.batch.delete(&build_delta_key(key))?,
            }
        }
        if delta_bytes != self.previous.delta_bytes {
            write_delta_size(&mut self.batch, delta_bytes)?;
        }
        self.batch.commit()
    }

    fn buffer_write(&mut self, key: &[u8], replaced_bytes: usize, value: Option<&[u8]>) {
        self.buffered_bytes += key.len() + value.map_or(0, <[u8]>::len);
        self.delta_writes.insert(key.to_vec(), (replaced_bytes, value.map(<[u8]>::to_vec)));
    }

    /// Writes `value` to the delta if that has `key`, and returns whether it does.
    fn replace_in_delta(&mut self, key: &[u8], value: Option<&[u8]>) -> io::Result<bool> {
        let mut replaced_bytes = self.delta_writes.get(key).map(|(replaced_bytes, _)| *replaced_bytes);
        if replaced_bytes.is_none() && !(&*self.absent_keys.start..&*self.absent_keys.end).contains(&key) {
            match self.previous.scan_delta(key)?.next().transpose()? {
                Some((next_key, old_value)) if next_key == key => replaced_bytes = Some(key.len() + old_value.len()),
                next => self.absent_keys = key.to_vec()..next.map_or(DELTA_PREFIX, |(next_key, _)| next_key).to_vec(),
            }
        }
        Ok(replaced_bytes.map(|replaced_bytes| self.buffer_write(key, replaced_bytes, value)).is_some())
    }
}

/// Moves about `bytes_max` of the delta from `next_key` on into their own leaves, which changes no [`MergedSnapshot`].
/// `next_key` goes round the delta, so the entries that it meets have had the most time to be replaced.
pub fn merge_delta(writer: &StoreWriter, next_key: &mut Vec<u8>, bytes_max: usize) -> io::Result<()> {
    let (previous, mut batch) = (MergedSnapshot::take(writer.store())?, writer.begin_batch()?);
    let (mut merged_keys, mut merged_bytes) = (Vec::new(), 0);
    for entry in previous.scan_delta(&std::mem::take(next_key))? {
        let (key, value) = entry?;
        if merged_bytes >= bytes_max {
            *next_key = key.to_vec();
            break;
        }
        batch.put(key, value)?;
        merged_keys.push(key);
        merged_bytes += key.len() + value.len();
    }
    merged_keys.into_iter().try_for_each(|key| batch.delete(&build_delta_key(key)))?;
    write_delta_size(&mut batch, previous.delta_bytes - merged_bytes)?;
    batch.commit().map(drop)
}
