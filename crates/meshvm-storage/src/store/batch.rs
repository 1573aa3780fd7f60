//! The writes of one checkpoint: it reads their leaves ahead, and repeats them in the copy of a compaction.

use std::io;

use super::compaction::Compaction;
use super::{Store, StoreTransaction};
use crate::page_loader::QUEUE_DEPTH;

const QUEUED_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Copy)]
enum Operation {
    Put,
    Delete,
    DeletePrefix,
}

impl Operation {
    fn apply(self, transaction: &mut StoreTransaction<'_>, key: &[u8], value: &[u8]) -> io::Result<()> {
        match self {
            Self::Put => transaction.put(key, value),
            Self::Delete => transaction.delete(key),
            Self::DeletePrefix => transaction.delete_prefix(key),
        }
    }
}

/// Like [`StoreTransaction`], but a later call may report the error of a write.
pub struct WriteBatch<'a> {
    store: &'a Store,
    transaction: StoreTransaction<'a>,
    copy: Option<(&'a Compaction, StoreTransaction<'a>)>,
    /// The writes whose leaves are being read, with the lengths of their keys and values in `queued_bytes`.
    queue: Vec<(Operation, usize, usize)>,
    queued_bytes: Vec<u8>,
    read_count: usize,
}

impl<'a> WriteBatch<'a> {
    pub(super) fn new(store: &'a Store, compaction: Option<&'a Compaction>) -> io::Result<Self> {
        let copy = compaction.filter(|compaction| compaction.failure.get().is_none()).and_then(|compaction| {
            let transaction = compaction.target.begin_transaction().map_err(|error| compaction.failure.set(error));
            Some((compaction, transaction.ok()?))
        });
        let transaction = store.begin_transaction()?;
        Ok(Self { store, transaction, copy, queue: Vec::new(), queued_bytes: Vec::new(), read_count: 0 })
    }

    pub fn put(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        self.queue_write(Operation::Put, key, value)
    }

    pub fn delete(&mut self, key: &[u8]) -> io::Result<()> {
        self.queue_write(Operation::Delete, key, &[])
    }

    pub fn delete_prefix(&mut self, prefix: &[u8]) -> io::Result<()> {
        self.queue_write(Operation::DeletePrefix, prefix, &[])
    }

    /// Returns, once the changes are durable, the total length of the entries that were put.
    pub fn commit(mut self) -> io::Result<u64> {
        self.apply_queued_writes()?;
        let written_bytes = self.transaction.commit()?;
        if let Some((compaction, transaction)) = self.copy {
            let _ = transaction.commit().map_err(|error| compaction.failure.set(error));
        }
        Ok(written_bytes)
    }

    fn queue_write(&mut self, operation: Operation, key: &[u8], value: &[u8]) -> io::Result<()> {
        self.read_count += self.store.paths.call_lmdb(|| Ok(self.transaction.request_leaf(key)))?;
        self.queue.push((operation, key.len(), value.len()));
        self.queued_bytes.extend_from_slice(key);
        self.queued_bytes.extend_from_slice(value);
        if self.read_count >= QUEUE_DEPTH || self.queued_bytes.len() >= QUEUED_BYTES_MAX {
            self.apply_queued_writes()?;
        }
        Ok(())
    }

    fn apply_queued_writes(&mut self) -> io::Result<()> {
        let mut offset = 0;
        for (operation, key_length, value_length) in self.queue.drain(..) {
            let (key, value) = self.queued_bytes[offset..][..key_length + value_length].split_at(key_length);
            offset += key_length + value_length;
            operation.apply(&mut self.transaction, key, value)?;
            if let Some((compaction, transaction)) = &mut self.copy
                && compaction.has_copied(key)
                && let Err(error) = operation.apply(transaction, key, value)
            {
                let _ = compaction.failure.set(error);
                self.copy = None;
            }
        }
        self.queued_bytes.clear();
        self.read_count = 0;
        Ok(())
    }
}
