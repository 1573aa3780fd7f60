//! The division of a node's memory budget, and the accounting of each part.
//!
//! The parts add up to more than the budget, because they are rarely full together, and they omit the allocator's
//! overhead. So the driver measures the process, and the limits shrink as it nears the budget.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use meshvm_protocol::NodeId;

use super::CheckpointLag;
use crate::io::Timestamp;

/// The part of the budget above which the limits shrink.
pub const MEMORY_PRESSURE_PERCENT: usize = 60;
/// The part of the budget at which they reach `SCALE_MIN`.
const FULL_PRESSURE_PERCENT: usize = 80;
const SCALE_MIN: f64 = 0.2;
/// The memory that one link takes in a memtable.
const LINK_MEMTABLE_BYTES: u64 = 120;
/// The entries in flight when writes begin to wait for a checkpoint may add this much to the memtables.
const APPLY_MARGIN_BYTES: usize = 2 << 20;
/// A checkpoint that has blocked all writes for this long counts as stalled. Under load, a few seconds are normal.
pub const CHECKPOINT_STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// A byte count with a limit. The limit is soft: one item may exceed it, so an item of any size makes progress.
#[derive(Default)]
pub(crate) struct Pool {
    used: Rc<Cell<usize>>,
    pub limit: usize,
}

impl Pool {
    pub(crate) fn new(limit: usize) -> Self {
        Self { used: Rc::default(), limit }
    }

    pub(crate) fn used(&self) -> usize {
        self.used.get()
    }

    pub(crate) fn is_below_limit(&self) -> bool {
        self.used() < self.limit
    }

    pub(crate) fn reserve(&self, bytes: usize) -> Reservation {
        let mut reservation = Reservation { used: self.used.clone(), bytes: 0 };
        reservation.grow(bytes);
        reservation
    }

    pub(crate) fn try_reserve(&self, bytes: usize) -> Option<Reservation> {
        self.is_below_limit().then(|| self.reserve(bytes))
    }
}

/// Bytes of a [`Pool`], returned on drop.
pub(crate) struct Reservation {
    used: Rc<Cell<usize>>,
    bytes: usize,
}

impl Reservation {
    pub(crate) fn resize(&mut self, bytes: usize) {
        self.used.set(self.used.get() - self.bytes + bytes);
        self.bytes = bytes;
    }

    pub(crate) fn grow(&mut self, bytes: usize) {
        self.resize(self.bytes + bytes);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.used.set(self.used.get() - self.bytes);
    }
}

pub(crate) struct Memory {
    /// States that wait to run.
    pub inbox: Pool,
    /// The part of the inbox's limit that is promised to states on their way.
    pub requested_states: Pool,
    /// The same by the node that has them.
    pub requested_states_by_node: BTreeMap<NodeId, Pool>,
    /// The share of `inbox` that one partition may take.
    pub partition_limit: usize,
    /// Tokens whose state waits at the sender.
    pub waiting_tokens: Pool,
    /// The states of stops that run on a worker or wait for one.
    pub long_stops: Pool,
    /// Records and outbound states of stops that are not committed yet.
    pub uncommitted_stops: Pool,
    /// Launches and imports that are not committed yet.
    pub uncommitted_requests: Pool,
    /// Outdated import batches that wait for `ConfirmBatch`.
    pub retained_batches: Pool,
    /// Ghosts whose acknowledgement is expected soon.
    pub moving_ghosts: Pool,
    /// Ghosts of transfers to a congested or silent destination.
    pub waiting_ghosts: Pool,
    /// States that this node holds as a delegate, and of which the custodian has no ghost.
    pub delegated_states: Pool,
    /// States for hot partitions that wait on this node for a grant or a refresh, and its copies of partitions.
    pub diverted_states: Pool,
    /// The leaders' lists of the keys that have changed since a delegate's copy.
    pub copy_versions: Pool,
    pub rebuilds: Pool,
    /// Copies of uncommitted states, and the parts of inputs that have arrived before their stops.
    pub previews: Pool,
    /// The states of programs that this node runs ahead.
    pub run_ahead: Pool,
    /// Its copies of their partitions.
    pub run_ahead_records: Pool,
    /// The unpacked inputs that programs have left at their home.
    pub resident_inputs: Pool,
    /// The leaders' copies of scanned partitions.
    pub partition_copies: Pool,
    /// Inputs of queued launches, which would otherwise be read back from the log.
    pub launch_inputs: Pool,
    /// The locks and provisional writes of atomic programs, and the stops that wait for them.
    pub locks: Pool,
    /// The states of those stops.
    pub blocked_states: Pool,
    /// New programs start only while the programs in motion take less than this.
    start_limit: usize,
    /// The states of one job that may wait for congested or silent destinations before it starts no more programs.
    pub job_delay_limit: usize,
    /// The size of the active memtables that triggers a checkpoint.
    pub memtable_limit: usize,
    /// The size of the active memtables, as of the last step or applied entry.
    pub memtable_bytes: usize,
    pub checkpoint_lag: CheckpointLag,
    /// What remains of the two checkpoint intervals by which the log may grow while one checkpoint is being written.
    pub remaining_log_bytes: u64,
    /// What the log gets at the end of this step.
    pub unlogged_bytes: u64,
    /// Since when writes have been waiting for the checkpoint in progress.
    pub checkpoint_wait_start: Option<Timestamp>,
    /// Of the checkpoint in progress.
    pub checkpoint_start: Option<Timestamp>,
    /// The links of all replicas, as of the last heartbeat.
    pub link_count: u64,
    /// The unsynced log bytes beyond which appends from leaders are dropped.
    pub log_backlog_limit: u64,
}

impl Memory {
    pub(crate) fn new(budget_bytes: usize) -> Self {
        let share = |divisor: usize| (budget_bytes / divisor).max(1);
        let memtable_limit = share(7);
        Self {
            inbox: Pool::new(share(10)),
            requested_states: Pool::new(share(10)),
            requested_states_by_node: BTreeMap::new(),
            partition_limit: share(48),
            waiting_tokens: Pool::new(share(32)),
            long_stops: Pool::new(share(16)),
            uncommitted_stops: Pool::new(share(10)),
            uncommitted_requests: Pool::new(share(16)),
            retained_batches: Pool::new(share(32)),
            moving_ghosts: Pool::new(share(12)),
            waiting_ghosts: Pool::new(share(8)),
            delegated_states: Pool::new(share(12)),
            diverted_states: Pool::new(share(8)),
            copy_versions: Pool::new(share(64)),
            previews: Pool::new(share(16)),
            run_ahead: Pool::new(share(64)),
            run_ahead_records: Pool::new(share(256)),
            rebuilds: Pool::new(share(32)),
            partition_copies: Pool::new(share(16)),
            resident_inputs: Pool::new(share(4)),
            launch_inputs: Pool::new(share(32)),
            locks: Pool::new(share(8)),
            blocked_states: Pool::new(share(32)),
            start_limit: share(24),
            job_delay_limit: share(128),
            memtable_limit,
            memtable_bytes: 0,
            checkpoint_lag: CheckpointLag::new(memtable_limit),
            remaining_log_bytes: u64::MAX,
            unlogged_bytes: 0,
            checkpoint_wait_start: None,
            checkpoint_start: None,
            link_count: 0,
            log_backlog_limit: share(8) as u64,
        }
    }

    /// Sets the limits of the queues and caches that drain by themselves, for a process of `measured_bytes`. They
    /// share what `record_file_bytes`, the indexes and the cache of the record files, leaves of the budget.
    pub(crate) fn scale_limits(&mut self, budget_bytes: usize, record_file_bytes: usize, measured_bytes: usize) {
        let excess_percent = 100.0 * measured_bytes as f64 / budget_bytes as f64 - MEMORY_PRESSURE_PERCENT as f64;
        let pressure = (excess_percent / (FULL_PRESSURE_PERCENT - MEMORY_PRESSURE_PERCENT) as f64).clamp(0.0, 1.0);
        let scale = (1.0 - pressure * (1.0 - SCALE_MIN)).min(1.0 - record_file_bytes as f64 / budget_bytes as f64);
        let mut scaled = Self::new((budget_bytes as f64 * scale.max(SCALE_MIN)) as usize);
        for (limit, scaled_limit) in self.list_scalable_limits().zip(scaled.list_scalable_limits()) {
            *limit = *scaled_limit;
        }
    }

    /// Omits the memtables, whose checkpoint needs memory, and the pools that programs hold for long.
    fn list_scalable_limits(&mut self) -> impl Iterator<Item = &mut usize> {
        let pools = [
            &mut self.inbox,
            &mut self.requested_states,
            &mut self.uncommitted_stops,
            &mut self.uncommitted_requests,
            &mut self.retained_batches,
            &mut self.moving_ghosts,
            &mut self.waiting_ghosts,
            &mut self.delegated_states,
            &mut self.diverted_states,
            &mut self.copy_versions,
            &mut self.rebuilds,
            &mut self.previews,
            &mut self.partition_copies,
            &mut self.launch_inputs,
            &mut self.resident_inputs,
        ];
        pools.into_iter().map(|pool| &mut pool.limit).chain([&mut self.partition_limit, &mut self.start_limit])
    }

    /// Each lower priority with work may have taken the limit already.
    pub(crate) fn can_start_program(&self, lower_priority_count: usize) -> bool {
        let pools = [&self.inbox, &self.uncommitted_stops, &self.moving_ghosts, &self.delegated_states];
        pools.into_iter().map(Pool::used).sum::<usize>() < self.start_limit * (1 + lower_priority_count)
    }

    pub(crate) fn can_request_state(&self) -> bool {
        self.inbox.used() + self.requested_states.used() < self.inbox.limit
    }

    /// A node queues a sixteenth of its budget for one peer, and drops further states. It counts a batch until all of it
    /// is written, so two windows must fit.
    pub(crate) fn can_request_state_from(&self, node: NodeId) -> bool {
        self.requested_states_by_node.get(&node).is_none_or(|pool| pool.used() <= self.requested_states.limit / 4)
    }

    pub(crate) fn can_run_stop(&self) -> bool {
        self.uncommitted_stops.is_below_limit() && !self.must_await_checkpoint()
    }

    /// Whether links take about a third of the memtables.
    pub(crate) fn has_many_links(&self) -> bool {
        self.link_count * 3 * LINK_MEMTABLE_BYTES >= self.memtable_limit as u64
    }

    /// Counts bytes that the log gets only at the end of the step.
    pub(crate) fn reserve_log_bytes(&mut self, byte_count: usize) {
        self.remaining_log_bytes = self.remaining_log_bytes.saturating_sub(byte_count as u64);
        self.unlogged_bytes += byte_count as u64;
    }

    /// Whether writes must wait for a checkpoint.
    pub(crate) fn must_await_checkpoint(&self) -> bool {
        self.remaining_log_bytes == 0 || self.memtable_bytes > self.get_write_limit()
    }

    /// Requests that wait for other programs must not take the memory of those that can proceed.
    pub(crate) fn has_room_for_waiting_request(&self) -> bool {
        self.uncommitted_requests.used() <= self.uncommitted_requests.limit / 2
    }

    fn get_write_limit(&self) -> usize {
        self.memtable_limit + self.memtable_limit / 2
    }

    /// The size of the active memtables beyond which followers apply no entries. The other limits on catching up count
    /// compressed bytes.
    pub(crate) fn get_apply_limit(&self) -> usize {
        self.get_write_limit() + APPLY_MARGIN_BYTES
    }

    /// Unlike `is_checkpoint_stalled`, this also holds while the memtables have room. A received snapshot waits all the same.
    pub(crate) fn is_checkpoint_overdue(&self, now: Timestamp) -> bool {
        self.checkpoint_start.is_some_and(|start_time| now - start_time > CHECKPOINT_STALL_TIMEOUT)
    }

    pub(crate) fn is_checkpoint_stalled(&self, now: Timestamp) -> bool {
        self.checkpoint_wait_start.is_some_and(|start_time| now - start_time > CHECKPOINT_STALL_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_shrink_near_the_budget_and_recover() {
        const BUDGET_BYTES: usize = 500 << 20;
        let mut memory = Memory::new(BUDGET_BYTES);
        let (full_limit, memtable_limit) = (memory.inbox.limit, memory.memtable_limit);
        let _reservation = memory.inbox.reserve(full_limit / 2);
        for (measured_percent, expected_percent) in [(60, 100), (70, 60), (80, 20), (500, 20), (10, 100)] {
            memory.scale_limits(BUDGET_BYTES, 0, BUDGET_BYTES / 100 * measured_percent);
            assert!(memory.inbox.limit.abs_diff(full_limit / 100 * expected_percent) <= 1, "at {measured_percent}%");
            assert_eq!(memory.inbox.is_below_limit(), expected_percent > 50);
            assert_eq!(memory.memtable_limit, memtable_limit);
        }
        memory.scale_limits(BUDGET_BYTES, BUDGET_BYTES / 4, BUDGET_BYTES / 4);
        assert_eq!(memory.inbox.limit, full_limit / 4 * 3);
    }
}
