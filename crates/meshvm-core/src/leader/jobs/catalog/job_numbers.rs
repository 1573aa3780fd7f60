//! Assigns job numbers.
//!
//! All data of a job on other shards, and its module in the nodes' caches, is keyed by its number. A client can hold the
//! number of a job that a rollback of this shard has lost. So the first job of each history skips a random count of numbers.

use meshvm_protocol::{HistoryId, Incarnation, JobNumber};
use twox_hash::XxHash3_64;

use super::Catalog;
use crate::codec::{decode, decode_next, encode};
use crate::error::Result;
use crate::state::Shard;
use crate::store::{TableReader, keys};

/// A skip takes at most this part of the incarnation's remaining numbers, which is at least 2^27 at first.
const SKIP_DIVISOR: u64 = 1 << 16;

/// The process that leads the metadata shard.
#[derive(Clone, Copy, Default)]
pub(crate) struct LeaderProcess {
    pub boot_id: u64,
    /// The part of this leadership that the retention's clock lacks.
    pub unmeasured_time: std::time::Duration,
    pub history: HistoryId,
}

/// Returns the last assigned number and the history in which it was assigned. Earlier format versions stored only the number.
fn read_counter(reader: &TableReader<'_>) -> Result<(JobNumber, HistoryId)> {
    reader.get_inline(&keys::encode_job_counter())?.map_or(Ok(Default::default()), decode_counter)
}

pub(super) fn decode_counter(mut stored: &[u8]) -> Result<(JobNumber, HistoryId)> {
    Ok((decode_next(&mut stored)?, if stored.is_empty() { None } else { decode(stored)? }))
}

/// Returns the highest job number that the metadata shard may have assigned.
pub(crate) fn read_last_job(shard: &Shard, reader: &TableReader<'_>) -> Result<JobNumber> {
    Ok(JobNumber(shard.ledger.incarnation.get_first_number()).max(read_counter(reader)?.0).max(shard.ledger.last_job))
}

/// `boot_id` is random, and its process never loses the job that it has numbered after `last_job`.
fn compute_skipped_count(last_job: JobNumber, boot_id: u64) -> u64 {
    let next_incarnation = Incarnation(Incarnation::from_number(last_job.0).0.saturating_add(1));
    let count_max = next_incarnation.get_first_number().saturating_sub(last_job.0) / SKIP_DIVISOR;
    XxHash3_64::oneshot_with_seed(boot_id, &last_job.0.to_le_bytes()) % (count_max + 1)
}

/// Returns the first suitable number from `least` on. A job loses its colocation if the incarnation has no such number left.
fn choose_number(least: JobNumber, is_colocated: bool) -> JobNumber {
    let colocated = least.find_colocated();
    if is_colocated && Incarnation::from_number(colocated.0) == Incarnation::from_number(least.0) {
        return colocated;
    }
    JobNumber(least.0 + u64::from(least.is_colocated()))
}

/// `last_history` is the history in which `last_job` was assigned.
fn choose_next_number(
    last_job: JobNumber,
    last_history: HistoryId,
    process: LeaderProcess,
    is_colocated: bool,
) -> JobNumber {
    // The first colocated job leaves the lower half, and with it the effect of all earlier skips.
    let base = if is_colocated && process.history.is_some() { last_job.advance_to_upper_half() } else { last_job };
    let is_skipping = last_history != process.history || base != last_job;
    let skipped_count = if is_skipping { compute_skipped_count(base, process.boot_id) } else { 0 };
    choose_number(JobNumber(base.0 + skipped_count + 1), is_colocated)
}

impl Catalog<'_> {
    pub(super) fn assign_job_number(&mut self, is_colocated: bool) -> Result<JobNumber> {
        let (last_job, last_history) = (read_last_job(self.shard, &self.reader)?, read_counter(&self.reader)?.1);
        let number = choose_next_number(last_job, last_history, self.process, is_colocated);
        self.writes.put(keys::encode_job_counter(), encode(&(number, self.process.history))[..].into());
        Ok(number)
    }
}

#[test]
fn skips_never_reach_the_next_incarnation() {
    let mut last_job = JobNumber(Incarnation(1).get_first_number());
    for boot_id in 0..500_000 {
        last_job.0 += compute_skipped_count(last_job, boot_id) + 1;
    }
    assert_eq!(Incarnation::from_number(last_job.0), Incarnation(1));
}

#[test]
fn numbers_ascend_within_their_incarnation_and_have_the_requested_colocation() {
    let mut last_job = JobNumber(Incarnation(1).get_first_number());
    for index in 0..300_000 {
        let is_colocated = [7, 8, 150_000].contains(&index);
        let number = choose_number(JobNumber(last_job.0 + 1), is_colocated);
        assert!(number > last_job && number.is_colocated() == is_colocated, "{number} follows {last_job}");
        last_job = number;
    }
    assert_eq!(Incarnation::from_number(last_job.0), Incarnation(1));
    let late_number = JobNumber(Incarnation(2).get_first_number() - 5);
    assert_eq!(choose_number(late_number, true), late_number);
}

#[test]
fn first_colocated_job_does_not_get_the_number_of_a_lost_one() {
    for has_plain_job in [false, true] {
        let numbers = [None, Some(1), Some(2)].map(|history| {
            let process = LeaderProcess { boot_id: history.unwrap_or_default(), history, ..Default::default() };
            let plain_job = choose_next_number(JobNumber(0), None, process, false);
            let (last_job, last_history) = if has_plain_job { (plain_job, history) } else { (JobNumber(0), None) };
            choose_next_number(last_job, last_history, process, true)
        });
        assert!(numbers.iter().all(|number| number.is_colocated()), "{numbers:?}");
        assert_eq!(std::collections::BTreeSet::from(numbers).len(), numbers.len(), "{numbers:?}");
    }
}
