//! The evidence that a shard has lost entries (see `audit`), and the effect of a recovery on a shard (see
//! `meshvm_protocol::RecoveryPlan`).

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};

use meshvm_protocol::{Incarnation, JobNumber, RecoveryStep, ShardId};

use super::{Ledger, Shard};
use crate::error::Result;
use crate::store::policy::{Recovery, iter_prefixes};
use crate::store::{Key, keys};
use crate::token::{FencingToken, TransferId, TransferKind};

impl Ledger {
    pub(crate) fn is_abandoned(&self, job: JobNumber) -> bool {
        job.0 < self.incarnation.get_first_number()
    }

    /// Whether the transfer is consumed, or may have been by an entry that is lost. A repeated decision does no harm.
    pub(crate) fn is_obsolete(&self, FencingToken { id, transfer, .. }: &FencingToken) -> bool {
        self.is_consumed(*id)
            || (self.is_abandoned(transfer.program.job) && !matches!(transfer.kind, TransferKind::Decision { .. }))
    }

    pub(crate) fn iter_consumed(&self) -> impl Iterator<Item = TransferId> {
        let sets = self.consumed.iter();
        sets.flat_map(|(&source, sequences)| sequences.iter().map(move |sequence| TransferId { source, sequence }))
    }

    /// Yields those of `sequences` that the shard has not consumed from `source`.
    pub(crate) fn iter_unconsumed(&self, source: ShardId, sequences: Range<u64>) -> impl Iterator<Item = u64> {
        let (consumed, mut next_sequence) = (self.consumed.get(&source), sequences.start);
        std::iter::from_fn(move || {
            let sequence = consumed.map_or(next_sequence, |consumed| consumed.find_next_missing(next_sequence));
            next_sequence = sequence + 1;
            (sequence < sequences.end).then_some(sequence)
        })
    }

    pub(crate) fn get_last_consumed(&self, source: ShardId) -> Option<u64> {
        self.consumed.get(&source)?.get_last()
    }

    /// A recovery empties the outbox without acknowledgements, so only the current incarnation counts.
    pub(crate) fn get_last_acknowledged(&self, destination: ShardId) -> Option<u64> {
        let mut sequences = (self.incarnation.get_first_number()..self.outbox.get_next_sequence(destination)).rev();
        sequences.find(|&sequence| !self.outbox.unacknowledged.contains_key(&(destination, sequence)))
    }

    /// Whether the shard knows nothing of a transfer that `destination` has consumed.
    pub(crate) fn has_lost_outbound(&self, destination: ShardId, sequence: u64) -> bool {
        sequence >= self.get_offered_end(destination).max(self.incarnation.get_first_number())
    }

    /// The transfers that wait for a deferred comparison may have taken the numbers of lost ones.
    fn get_offered_end(&self, destination: ShardId) -> u64 {
        let deferred_end = self.deferred_comparisons.get(&destination).copied();
        deferred_end.unwrap_or_else(|| self.outbox.get_next_sequence(destination))
    }

    pub(super) fn defer_comparisons(&mut self, shards: BTreeSet<ShardId>) {
        self.deferred_comparisons = shards.into_iter().map(|shard| (shard, self.get_offered_end(shard))).collect();
    }

    /// Whether the shard knows nothing of a transfer that it has acknowledged to `source`.
    pub(crate) fn has_lost_inbound(&self, source: ShardId, sequence: u64) -> bool {
        sequence >= self.incarnation.get_first_number() && !self.is_consumed(TransferId { source, sequence })
    }

    pub(crate) fn has_committed(&self, incarnation: Incarnation, step: RecoveryStep) -> bool {
        (self.incarnation, self.recovery_step) >= (incarnation, step)
    }
}

impl Shard {
    pub(crate) fn apply_recovery_step(&mut self, incarnation: Incarnation, step: RecoveryStep) -> Result<()> {
        if self.ledger.has_committed(incarnation, step) {
            return Ok(());
        }
        if incarnation > self.ledger.incarnation {
            self.abandon_programs(incarnation)?;
        }
        (self.ledger.incarnation, self.ledger.recovery_step) = (incarnation, step);
        if step == RecoveryStep::DropLocks {
            self.ledger.footprint_count = 0;
            self.table.index_footprints();
            self.delete_spaces(Recovery::DeletedWithLocks)?;
        }
        Ok(())
    }

    fn abandon_programs(&mut self, incarnation: Incarnation) -> Result<()> {
        self.abandon_forks();
        let ledger = &mut self.ledger;
        ledger.deferred_comparisons.clear();
        ledger.outbox.unacknowledged.retain(|_, transfer| matches!(transfer.kind, TransferKind::Decision { .. }));
        for job in ledger.jobs.values_mut() {
            (job.progress.queued_count, job.queued_serials) = Default::default();
        }
        ledger.next_serial = incarnation.get_first_number();
        // This lets all shards collect the links.
        ledger.finished_serials.insert(0..ledger.next_serial);
        // The other launch inputs are retained for retries.
        for key in self.delete_prefix(&keys::get_program_id_prefix())? {
            self.table.active.delete(keys::encode_launch_input(keys::decode_first_number(&key)?));
        }
        self.delete_spaces(Recovery::DeletedWithPrograms)
    }

    fn delete_spaces(&mut self, recovery: Recovery) -> Result<()> {
        iter_prefixes(|policy| policy.recovery == recovery).try_for_each(|prefix| self.delete_prefix(&prefix).map(drop))
    }

    /// Returns the keys. The limits on locks and on queued launches bound their number.
    fn delete_prefix(&mut self, prefix: &[u8]) -> Result<Vec<Key>> {
        let mut keys = Vec::new();
        self.table.read().scan(prefix, prefix, |key, _| {
            keys.push(Key::from_slice(key));
            Ok(ControlFlow::Continue(()))
        })?;
        keys.iter().for_each(|key| self.table.active.delete(key.clone()));
        Ok(keys)
    }
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::rc::Rc;

    use super::*;
    use crate::io::{StoreCursor, StoreView};
    use crate::store::{StoreState, Table, TableId};
    use crate::token::AttemptId;

    struct EmptyStore;

    impl StoreView for EmptyStore {
        fn get(&self, _: &[u8]) -> io::Result<Option<&[u8]>> {
            Ok(None)
        }

        fn scan(&self, _: &[u8]) -> io::Result<StoreCursor<'_>> {
            Ok(Box::new(std::iter::empty()))
        }

        fn load_file_ranges(&self, _: Vec<meshvm_sorted_files::FileRange>) -> crate::LoadSequence {
            unreachable!("the store lists no files")
        }
    }

    impl Shard {
        pub(crate) fn create_without_store(id: ShardId) -> Self {
            let store = StoreState { view: Rc::new(EmptyStore), record_files: Default::default() };
            Self::create_empty(id, Table::new(TableId(0), &store))
        }
    }

    #[test]
    fn recovery_drops_the_locks_that_no_checkpoint_has_indexed() {
        let mut shard = Shard::create_without_store(ShardId(1));
        let attempt = AttemptId { home: ShardId(2), serial: 0, number: 1 };
        shard.table.insert_footprint(attempt, 1, b"footprint"[..].into());
        shard.apply_recovery_step(Incarnation(1), RecoveryStep::DropLocks).unwrap();
        shard.table.index_footprints();
        assert!(shard.table.read().get(&keys::encode_footprint(attempt, 1)).unwrap().is_none());
    }
}
