//! Checks the stops of a delegate, and proposes those that have read exactly what precedes them in the log.

use meshvm_protocol::NodeId;
use rustc_hash::FxHashMap;

use super::DelegationServer;
use crate::context::Context;
use crate::error::Result;
use crate::leader::custody::{FinishedStop, check_epoch, propose_stop};
use crate::leader::tail::{Inbound, Successor};
use crate::store::{Key, decode_writes, keys};
use crate::token::{FencingToken, QueueKey, TransferId};
use crate::wire::{Batch, Body, CommittedStop, DelegateMessage, DelegatedStop, Rejection};

enum Verdict {
    Proposed,
    /// The transfer is queued or uncommitted. If that is not this run of it, the delegate repeats the batch.
    Admitted,
    Rejected(Rejection),
}

impl DelegationServer<'_> {
    pub(super) fn commit_batch(&mut self, delegate: NodeId, batch: Batch, context: &mut Context) -> Result<()> {
        let (prefix, queue) = (keys::encode_record(&batch.partition, ""), QueueKey::hash(batch.partition.as_bytes()));
        let mut is_current = self.tail.versions.track_partition(&prefix, context).is_current(batch.base);
        let (mut rejections, mut consumed_tokens) = (Vec::new(), Vec::new());
        for stop in batch.stops {
            let (token, has_writes) = (stop.token, !stop.writes.is_empty());
            match self.propose_delegated_stop(delegate, stop, &prefix, is_current, context)? {
                Verdict::Proposed => continue,
                Verdict::Admitted => context.counters.duplicate_offers += 1,
                Verdict::Rejected(Rejection::Consumed) => consumed_tokens.push(token),
                Verdict::Rejected(rejection) => rejections.push((token.id, rejection)),
            }
            // The later stops may have read its writes.
            is_current &= !has_writes;
        }
        context.counters.delegated_stops_rejected += rejections.len() as u64;
        let finished_ids = self.repeat_confirmations(delegate, &consumed_tokens, context);
        rejections.extend(finished_ids.into_iter().map(|id| (id, Rejection::Consumed)));

        let tracked = self.tail.versions.track_partition(&prefix, context);
        let version = tracked.version;
        if is_current && batch.has_successor {
            tracked.last_batch_id = Some(batch.id);
        }
        let grants = &mut self.delegation.grants;
        if grants.extend_grant(queue, delegate, batch.grant, context) && !batch.has_successor {
            grants.close_grant(queue, &mut self.custody.inbox);
            if !grants.has_requests(queue) && !self.delegation.hot_partitions.contains(queue) {
                self.tail.versions.untrack_partition(&prefix);
            }
        }
        if !rejections.is_empty() {
            let message = DelegateMessage::Rejected { queue, batch_id: batch.id, version, stops: rejections };
            context.send(delegate, Body::Delegate(self.shard.id, message));
        }
        Ok(())
    }

    /// With `is_current`, the stop ran on the present contents of the partition with `prefix`.
    fn propose_delegated_stop(
        &mut self,
        delegate: NodeId,
        DelegatedStop { token, stop, writes, cost_microseconds }: DelegatedStop,
        prefix: &Key,
        is_current: bool,
        context: &mut Context,
    ) -> Result<Verdict> {
        let (shard, transfer) = (self.shard, &token.transfer);
        if context.has_shard(token.id.source) && shard.ledger.is_obsolete(&token) {
            return Ok(Verdict::Rejected(Rejection::Consumed));
        }
        if self.custody.inbox.is_admitted(token.id) {
            return Ok(Verdict::Admitted);
        }
        if !check_epoch(&[token], delegate, context) {
            return Ok(Verdict::Rejected(Rejection::Fenced));
        }
        let is_delegable = transfer.is_plain_hop()
            && !self.locks.is_in_use(transfer.queue)
            && !self.tail.get_job_flags().is_cancelled(transfer.program.job)
            && !self.tail.get_job_flags().is_paused(transfer.program.job);
        let Some(writes) = decode_writes(&writes).ok().filter(|_| is_delegable) else {
            return Ok(Verdict::Rejected(Rejection::Refused));
        };
        let would_outdate_local_stop = self.tail.watches.blocks_writes(&writes);
        self.tail.advance_cut_clock(transfer.clock, context);
        if !is_current
            || would_outdate_local_stop
            || !context.memory.can_run_stop()
            || context.space.is_paused(shard.id)
            || !self.tail.preserve_written_records(&writes, shard, context)?
        {
            return Ok(Verdict::Rejected(Rejection::Outdated));
        }
        self.delegation.hot_partitions.record_stop(transfer, cost_microseconds, !writes.is_empty());
        self.delegation.renewals.remove_transfer(token.id, delegate);
        self.custody.inbox.admit_without_state(token, delegate);
        let read_name = || String::from_utf8(crate::store::keys::get_partition_name(prefix)?.to_vec()).ok();
        context.distributions.partitions.record_stop(transfer.queue.get_hash(), context.now, read_name);
        let inbound = Inbound::new(&token, delegate);
        let successor = Successor::Delegate(inbound);
        let stop =
            FinishedStop { inbound: Some(inbound), stop, writes, footprint: None, successor, is_forwarded: false };
        propose_stop(stop, self.tail, shard, context)?;
        Ok(Verdict::Proposed)
    }

    /// Sends the outbound tokens of the stops that have consumed `tokens`, in case the delegate has missed them. That
    /// spares this leader the rebuilds. Returns the transfers whose successor is acknowledged.
    fn repeat_confirmations(
        &self,
        delegate: NodeId,
        tokens: &[FencingToken],
        context: &mut Context,
    ) -> Vec<TransferId> {
        if tokens.is_empty() {
            return Vec::new();
        }
        let mut inbound_ids: FxHashMap<_, _> = tokens
            .iter()
            .map(|token| ((token.transfer.program, token.transfer.get_next_stop_index()), token.id))
            .collect();
        let stops = self.custody.outbox.iter_tokens().filter_map(|(destination, token)| {
            let inbound = inbound_ids.remove(&(token.transfer.program, token.transfer.stop_index))?;
            Some(CommittedStop { inbound, destination, token })
        });
        let stops: Vec<_> = stops.collect();
        if !stops.is_empty() {
            context.send(delegate, Body::Delegate(self.shard.id, DelegateMessage::Committed(stops)));
        }
        inbound_ids.into_values().collect()
    }
}
