//! The hashes of the pages that one commit uses. They expose an intact but outdated page, as a lost write leaves it.
//!
//! A walk of the changed pages updates them after each commit. A start that finds none in `hash_file` walks the whole
//! tree. The commit's [`Summary`] proves that those walks have read current pages.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::sync::Arc;

use heed::RoTxn;
use twox_hash::XxHash3_64;

use super::Database;
use super::data_file::{Commit, Tree, TreeWalk, Visitor, report_page};
use super::entry::{Entry, SUMMARY_KEY, Summary, TRAILER_BYTES};
use crate::files::report_corruption;

/// Commits share the chunks in which they do not differ.
pub(super) const CHUNK_LENGTH: usize = 1024;
/// Stands for the hash of a page that the commit does not use.
const UNUSED: u32 = 0;

fn hash_page(content: &[u8]) -> u32 {
    (XxHash3_64::oneshot(content) as u32).max(UNUSED + 1)
}

/// A hash for each page number.
#[derive(Clone, Default)]
pub(super) struct HashTable(pub(super) Vec<Arc<[u32; CHUNK_LENGTH]>>);

impl HashTable {
    fn get(&self, number: u64) -> u32 {
        self.0.get(number as usize / CHUNK_LENGTH).map_or(UNUSED, |chunk| chunk[number as usize % CHUNK_LENGTH])
    }

    /// Returns the previous hash.
    fn replace(&mut self, number: u64, hash: u32) -> u32 {
        let chunk_index = number as usize / CHUNK_LENGTH;
        if chunk_index >= self.0.len() {
            self.0.resize(chunk_index + 1, Arc::new([UNUSED; CHUNK_LENGTH]));
        }
        std::mem::replace(&mut Arc::make_mut(&mut self.0[chunk_index])[number as usize % CHUNK_LENGTH], hash)
    }
}

/// The default describes a store without a commit.
#[derive(Default)]
pub(super) struct PageHashes {
    pub(super) table: HashTable,
    pub(super) commit: Option<Commit>,
    pub(super) checksum_sum: u64,
    /// The position in the file of the summary's key.
    pub(super) summary_position: Option<u64>,
    /// About the size of the pages that the commit has added.
    pub(super) written_bytes: u64,
}

/// Walks first the pages that a commit has added, and then those that it has freed.
struct Update<'a> {
    previous: &'a HashTable,
    table: HashTable,
    checksum_sum: u64,
    /// The roots of the subtrees that both commits have.
    shared_pages: HashSet<u64>,
    is_adding: bool,
    page_bytes: usize,
    visited_bytes: u64,
}

impl Visitor for Update<'_> {
    fn enter_page(&mut self, number: u64) -> bool {
        // LMDB never changes a page that the previous commit uses.
        if self.is_adding && self.previous.get(number) != UNUSED {
            self.shared_pages.insert(number);
        }
        !self.shared_pages.contains(&number)
    }

    /// A freed page is checked too, because LMDB has copied its entries to the new pages.
    fn visit_page(&mut self, number: u64, content: &[u8]) -> io::Result<()> {
        let (expected, next) = if self.is_adding { (UNUSED, hash_page(content)) } else { (hash_page(content), UNUSED) };
        self.visited_bytes += content.len() as u64;
        if self.table.replace(number, next) != expected {
            return Err(report_page(number, "is damaged, outdated or used twice"));
        }
        Ok(())
    }

    fn visit_value(&mut self, _: u64, length: usize, end: [u8; 4]) -> io::Result<()> {
        // `visit_page` sees only the last page of a large value.
        self.visited_bytes += (length - length % self.page_bytes) as u64;
        let checksum = i64::from(u32::from_le_bytes(end));
        self.checksum_sum = self.checksum_sum.wrapping_add_signed(if self.is_adding { checksum } else { -checksum });
        Ok(())
    }
}

impl PageHashes {
    /// Returns the hashes of the last commit of `file`, which `check_summary` must confirm. `self` is that of the
    /// commit before it, or the default.
    pub(super) fn advance(&self, file: &File) -> io::Result<Self> {
        let commit = Commit::read(file)?;
        let mut update = Update {
            previous: &self.table,
            table: self.table.clone(),
            checksum_sum: self.checksum_sum,
            shared_pages: HashSet::new(),
            is_adding: true,
            page_bytes: commit.page_bytes,
            visited_bytes: 0,
        };
        let summary_position = TreeWalk::new(file, commit).run(commit.data_tree, &mut update)?;
        let written_bytes = update.visited_bytes;
        if let Some(previous) = self.commit {
            update.is_adding = false;
            TreeWalk::new(file, previous).run(previous.data_tree, &mut update)?;
        }
        let Update { table, checksum_sum, .. } = update;
        Ok(Self { table, commit: Some(commit), checksum_sum, summary_position, written_bytes })
    }

    pub(super) fn check_summary(&self, summary: Summary) -> io::Result<()> {
        if self.summary_position.is_none() || self.checksum_sum != summary.checksum_sum {
            return Err(report_corruption(format!("the entries add up to {}, not to {summary:?}", self.checksum_sum)));
        }
        Ok(())
    }
}

/// Verifies the pages of one commit where LMDB has mapped them.
pub(super) struct PageVerifier {
    hashes: Arc<PageHashes>,
    pub(super) map_address: usize,
    pub(super) page_bytes: usize,
}

impl PageVerifier {
    /// `transaction` sees the commit of `hashes`, and has written nothing.
    pub(super) fn new(hashes: Arc<PageHashes>, database: Database, transaction: &RoTxn) -> heed::Result<Self> {
        let summary = database.get_greater_than_or_equal_to(transaction, SUMMARY_KEY)?;
        let summary_key = summary.map(|(key, _)| key).filter(|_| hashes.commit.is_some());
        let summary_address = summary_key.map_or(0, |key| key.as_ptr().expose_provenance());
        let map_address = summary_address.wrapping_sub(hashes.summary_position.unwrap_or(0) as usize);
        let verifier = Self { map_address, page_bytes: hashes.commit.map_or(1, |commit| commit.page_bytes), hashes };
        // If a damaged branch has led to another leaf, `map_address` is wrong.
        summary_key.map_or(Ok(()), |key| verifier.verify_page(key.as_ptr()))?;
        Ok(verifier)
    }

    /// Verifies the pages with the key and the checksum of `entry`; the checksum covers the rest. Skips
    /// `verified_page`, and updates it.
    pub(super) fn verify_entry(&self, entry: &Entry<'_>, verified_page: &mut Option<u64>) -> io::Result<()> {
        let last_byte = entry.value.as_ptr().wrapping_add(entry.value.len() + TRAILER_BYTES - 1);
        for byte in [entry.key.as_ptr(), last_byte] {
            let number = self.locate_page(byte);
            if *verified_page != Some(number) {
                self.verify_page(byte)?;
                *verified_page = Some(number);
            }
        }
        Ok(())
    }

    /// Verifies the leaf of `entry` unless a write transaction has made it. Changing a damaged one can corrupt the
    /// heap.
    pub(super) fn verify_committed_leaf(&self, entry: &Entry<'_>) -> io::Result<()> {
        let byte = entry.key.as_ptr();
        if self.hashes.table.get(self.locate_page(byte)) == UNUSED {
            return Ok(());
        }
        self.verify_page(byte)
    }

    fn locate_page(&self, byte: *const u8) -> u64 {
        (byte.addr().wrapping_sub(self.map_address) / self.page_bytes) as u64
    }

    pub(super) fn get_tree(&self) -> Option<Tree> {
        self.hashes.commit.map(|commit| commit.data_tree)
    }

    /// Returns the unverified content of a page that the commit uses, without accessing it.
    #[allow(unsafe_code)]
    pub(super) fn get_page(&self, number: u64) -> Option<&[u8]> {
        (self.hashes.table.get(number) != UNUSED).then(|| {
            let address = self.map_address.wrapping_add(number as usize * self.page_bytes);
            // SAFETY: a page that has a hash is within the map, and LMDB does not change it while its commit is in use.
            unsafe { std::slice::from_raw_parts(std::ptr::with_exposed_provenance(address), self.page_bytes) }
        })
    }

    fn verify_page(&self, byte: *const u8) -> io::Result<()> {
        let number = self.locate_page(byte);
        if self.get_page(number).map(hash_page) != Some(self.hashes.table.get(number)) {
            return Err(report_page(number, "is damaged or outdated"));
        }
        Ok(())
    }
}
