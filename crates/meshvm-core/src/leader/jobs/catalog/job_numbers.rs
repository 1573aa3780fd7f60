//! Assigns job numbers.
//!
//! All data of a job on other shards, and its module in the nodes' caches, is keyed by its number. A client can hold the
//! number of a job that a rollback of this shard has lost. So the first job of each `ContinuityId` skips a random count of numbers.
//! While this shard defers a comparison (see `recovery::stall`), it stores those numbers, because a job with one of them proves a loss.

use std::ops::Range;

use meshvm_protocol::{ContinuityId, Incarnation, JobNumber};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::Catalog;
use crate::codec::{decode_next, encode};
use crate::error::Result;
use crate::state::Shard;
use crate::store::{TableReader, keys};

/// The random part of a skip takes at most this part of the incarnation's remaining numbers, which is at least 2^27 at first.
const SKIP_DIVISOR: u64 = 1 << 16;

/// The process that leads the metadata shard.
#[derive(Clone, Copy, Default)]
pub(crate) struct LeaderProcess {
    pub boot_id: u64,
    pub continuity_id: ContinuityId,
}

#[derive(Default, Serialize)]
struct JobCounter {
    last_job: JobNumber,
    /// The one in which `last_job` was assigned.
    continuity_id: ContinuityId,
    /// Empty unless the shard deferred a comparison at that time.
    skipped_jobs: Vec<Range<JobNumber>>,
}

/// Earlier format versions stored fewer fields.
fn read_counter(reader: &TableReader<'_>) -> Result<JobCounter> {
    fn decode_field<'a, T: Default + Deserialize<'a>>(stored: &mut &'a [u8]) -> Result<T> {
        if stored.is_empty() { Ok(T::default()) } else { decode_next(stored) }
    }
    let stored = &mut reader.get_inline(&keys::encode_job_counter())?.unwrap_or_default();
    let (last_job, continuity_id) = (decode_field(stored)?, decode_field(stored)?);
    Ok(JobCounter { last_job, continuity_id, skipped_jobs: decode_field(stored)? })
}

/// Returns the highest job number that the metadata shard may have assigned.
pub(crate) fn read_last_job(shard: &Shard, reader: &TableReader<'_>) -> Result<JobNumber> {
    Ok(JobNumber(shard.ledger.incarnation.get_first_number())
        .max(read_counter(reader)?.last_job)
        .max(shard.ledger.last_job))
}

/// The numbers that the metadata shard may have assigned.
#[derive(Clone)]
pub(crate) struct AssignedJobs {
    last_job: JobNumber,
    skipped_jobs: Vec<Range<JobNumber>>,
}

impl AssignedJobs {
    pub(crate) fn read(shard: &Shard) -> Result<Self> {
        let reader = shard.table.read();
        let mut skipped_jobs = read_counter(&reader)?.skipped_jobs;
        skipped_jobs.retain(|jobs| !shard.ledger.is_abandoned(jobs.start));
        Ok(Self { last_job: read_last_job(shard, &reader)?, skipped_jobs })
    }

    pub(crate) fn contains(&self, job: JobNumber) -> bool {
        job <= self.last_job && !self.skipped_jobs.iter().any(|jobs| jobs.contains(&job))
    }
}

/// `boot_id` is random, and its process never loses the job that it has numbered after `last_job`.
/// With `is_provisional`, the skip exceeds any other, so the jobs of a lost history with a skip of its own lie well within it.
fn compute_skipped_count(last_job: JobNumber, boot_id: u64, is_provisional: bool) -> u64 {
    let next_incarnation = Incarnation(Incarnation::from_number(last_job.0).0.saturating_add(1));
    let count_max = next_incarnation.get_first_number().saturating_sub(last_job.0) / SKIP_DIVISOR;
    let count_min = if is_provisional { 2 * count_max } else { 0 };
    count_min + XxHash3_64::oneshot_with_seed(boot_id, &last_job.0.to_le_bytes()) % (count_max + 1)
}

/// Returns the first suitable number from `least` on. A job loses its colocation if the incarnation has no such number left.
fn choose_number(least: JobNumber, is_colocated: bool) -> JobNumber {
    let colocated = least.find_colocated();
    if is_colocated && Incarnation::from_number(colocated.0) == Incarnation::from_number(least.0) {
        return colocated;
    }
    JobNumber(least.0 + u64::from(least.is_colocated()))
}

impl JobCounter {
    fn advance(self, process: LeaderProcess, is_colocated: bool, is_provisional: bool) -> Self {
        let (last_job, LeaderProcess { boot_id, continuity_id }) = (self.last_job, process);
        // The first colocated job leaves the lower half, and with it the effect of all earlier skips.
        let base = if is_colocated && continuity_id.is_some() { last_job.advance_to_upper_half() } else { last_job };
        let is_skipping = self.continuity_id != continuity_id || base != last_job;
        let skipped_count = if is_skipping { compute_skipped_count(base, boot_id, is_provisional) } else { 0 };
        let number = choose_number(JobNumber(base.0 + skipped_count + 1), is_colocated);
        let new_skip = is_skipping.then_some(JobNumber(last_job.0 + 1)..number);
        let skipped_jobs = self.skipped_jobs.into_iter().chain(new_skip).filter(|_| is_provisional).collect();
        Self { last_job: number, continuity_id, skipped_jobs }
    }
}

impl Catalog<'_> {
    pub(super) fn assign_job_number(&mut self, is_colocated: bool) -> Result<JobNumber> {
        let counter = JobCounter { last_job: read_last_job(self.shard, &self.reader)?, ..read_counter(&self.reader)? };
        let counter = counter.advance(self.process, is_colocated, !self.shard.ledger.deferred_comparisons.is_empty());
        self.writes.put(keys::encode_job_counter(), encode(&counter)[..].into());
        Ok(counter.last_job)
    }
}

#[test]
fn first_colocated_job_does_not_get_the_number_of_a_lost_one() {
    for plain_job_count in [0, 1] {
        let numbers = [None, Some(1), Some(2)].map(|continuity_id| {
            let process = LeaderProcess { boot_id: continuity_id.unwrap_or_default(), continuity_id };
            let counter =
                (0..plain_job_count).fold(JobCounter::default(), |counter, _| counter.advance(process, false, false));
            counter.advance(process, true, false).last_job
        });
        assert!(numbers.iter().all(|number| number.is_colocated()), "{numbers:?}");
        assert_eq!(std::collections::BTreeSet::from(numbers).len(), numbers.len(), "{numbers:?}");
    }
}

#[test]
fn skips_never_reach_the_next_incarnation() {
    let mut last_job = JobNumber(Incarnation(1).get_first_number());
    for boot_id in 0..500_000 {
        last_job.0 += compute_skipped_count(last_job, boot_id, boot_id % 100 == 0) + 1;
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
