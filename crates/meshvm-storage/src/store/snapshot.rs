//! Verified reads of one commit.

use std::io;
use std::ops::Bound;

use heed::{RoTxn, WithoutTls};

use super::Store;
use super::entry::{Entry, SUMMARY_KEY, Summary, report_damage};

/// LMDB refuses the empty key, so no key is less than this.
pub(super) const LEAST_KEY: &[u8] = &[0];

/// An immutable view. It may move between threads.
pub struct StoreSnapshot {
    transaction: RoTxn<'static, WithoutTls>,
    /// `None` before the first commit.
    summary: Option<Summary>,
    store: Store,
}

impl StoreSnapshot {
    pub(super) fn new(store: Store) -> heed::Result<Self> {
        let transaction = store.environment.clone().static_read_txn()?;
        let id = transaction.id() as u64;
        let summary = (id > 0).then(|| Summary::read(id, store.database, &transaction)).transpose()?;
        Ok(Self { transaction, summary, store })
    }

    pub fn get(&self, key: &[u8]) -> io::Result<Option<&[u8]>> {
        if self.summary.is_none() || !(LEAST_KEY..SUMMARY_KEY).contains(&key) {
            return Ok(None);
        }
        let find_entry = || Entry::find_lower_bound(key, self.store.database, &self.transaction);
        let entry = self.store.paths.call_lmdb(find_entry)?;
        Ok((entry.key == key).then_some(entry.value))
    }

    /// Returns the entries from `first_key` on, in ascending key order. An error is the last item.
    pub fn scan(&self, first_key: &[u8]) -> io::Result<impl Iterator<Item = io::Result<(&[u8], &[u8])>> + use<'_>> {
        Ok(self.scan_entries(first_key)?.map(|entry| entry.map(|entry| (entry.key, entry.value))))
    }

    fn scan_entries(&self, first_key: &[u8]) -> io::Result<impl Iterator<Item = io::Result<Entry<'_>>> + use<'_>> {
        let (Store { database, paths, .. }, first_key) = (&self.store, first_key.clamp(LEAST_KEY, SUMMARY_KEY));
        let (mut cursor, mut first_entry) = paths.call_lmdb(|| {
            let mut cursor = database.range(&self.transaction, &(Bound::Included(first_key), Bound::Unbounded))?;
            let first_entry = self.summary.map(|_| Entry::parse(cursor.next().transpose()?)).transpose()?;
            first_entry
                .iter()
                .try_for_each(|entry| entry.check_lower_bound(first_key, *database, &self.transaction))?;
            Ok((cursor, first_entry))
        })?;
        // `None` before the first entry, and after the end.
        let mut previous_key_hash = None;
        Ok(std::iter::from_fn(move || {
            let result = match previous_key_hash.take() {
                None => Ok(first_entry.take()?),
                Some(expected_hash) => paths.call_lmdb(|| {
                    let entry = Entry::parse(cursor.next().transpose()?)?;
                    entry.check_previous_key(expected_hash).map(|()| entry)
                }),
            };
            if let Ok(entry) = &result {
                previous_key_hash = Some((entry.key != SUMMARY_KEY).then_some(entry.key_hash)?);
            }
            Some(result)
        }))
    }

    /// Reads every entry, and compares their totals with the summary.
    pub(super) fn verify_entries(&self) -> io::Result<()> {
        let Some(expected) = self.summary else { return Ok(()) };
        let mut actual = Summary { transaction_id: expected.transaction_id, ..Summary::default() };
        for entry in self.scan_entries(&[])? {
            actual.add_entry(entry?.trailer.checksum);
        }
        let problem = format!("the entries add up to {actual:?}, not to {expected:?}");
        self.store
            .paths
            .call_lmdb(|| if actual == expected { Ok(()) } else { Err(report_damage(&problem, SUMMARY_KEY)) })
    }
}
