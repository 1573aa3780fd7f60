//! Spares the leader of a congested partition the first run of each stop that misses a part of its input.
//!
//! The state waits at its custodian anyway. The custodian runs the stop on a recent sample of the partition, discards
//! the outcome, and requests the part that was missing, which then travels with the state. A wrong prediction costs
//! only time: the stop requests the right part as usual.

use std::collections::VecDeque;
use std::time::Duration;

use meshvm_protocol::{NodeId, PARTITION_BYTES_MAX, ShardId};
use meshvm_vm::{InputPart, State, read_summary};
use rustc_hash::FxHashMap;

use super::Executor;
use super::remote_input::choose_range;
use super::runner::STOP_OVERHEAD_GAS;
use crate::context::Context;
use crate::error::Result;
use crate::io::Timestamp;
use crate::leader::custody::{Outbox, OutboxKey};
use crate::leader::services::LeaderServices;
use crate::leader::tail::{StopCompletion, Successor, Tail};
use crate::state::{Shard, strip_trace};
use crate::stop::RunningStop;
use crate::store::{PartitionCopy, TableReader};
use crate::token::{InputHash, ProgramKey, QueueKey, TransferKind};
use crate::wire::{Body, CustodyMessage, PayloadId};

const SAMPLE_BYTES_MAX: usize = 64 << 10;
const SAMPLE_COUNT_MAX: usize = 8;
/// A sample is renewed after this long, and dropped after twice as long.
const SAMPLE_LIFETIME: Duration = Duration::from_millis(500);
const QUEUE_LENGTH_MAX: usize = 4096;

struct Sample {
    /// `None` until the first answer. A partition that is too large has none.
    records: Option<PartitionCopy>,
    renewal: Timestamp,
}

#[derive(Default)]
pub(crate) struct InputPrefetcher {
    /// Transfers that wait for room at their destination.
    queue: VecDeque<OutboxKey>,
    samples: FxHashMap<QueueKey, Sample>,
    /// By home and serial, the transfers whose part is on request.
    requests: FxHashMap<(ShardId, u64), OutboxKey>,
}

impl InputPrefetcher {
    /// Queues the outbound transfer of `stop` if it must wait for its destination and has left its input at home.
    pub(crate) fn consider_stop(&mut self, stop: &StopCompletion, sequence: u64, context: &Context) {
        if matches!(stop.successor, Successor::Local(_))
            && matches!(stop.outbound.kind, TransferKind::Hop { input } if !input.is_carried())
            && context.congestion.contains(stop.outbound.queue)
            && context.get_presumed_leader(stop.destination) != context.node
            && self.queue.len() < QUEUE_LENGTH_MAX
        {
            self.queue.push_back((stop.destination, sequence));
        }
    }

    pub(crate) fn store_sample(&mut self, queue: QueueKey, records: PartitionCopy) {
        if let Some(sample) = self.samples.get_mut(&queue).filter(|_| records.is_valid()) {
            sample.records = Some(records);
        }
    }

    pub(crate) fn cancel(&mut self, program: ProgramKey) {
        self.requests.remove(&(program.home, program.serial));
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        self.samples.values().map(|sample| sample.renewal + SAMPLE_LIFETIME).min()
    }

    pub(super) fn expire_samples(&mut self, now: Timestamp) {
        self.samples.retain(|_, sample| now < sample.renewal + SAMPLE_LIFETIME);
    }

    /// Returns the sample of `partition`, and asks `destination` for a new one when that is due.
    fn get_sample(
        &mut self,
        partition: &str,
        destination: ShardId,
        reply_to: ShardId,
        context: &mut Context,
    ) -> Option<&PartitionCopy> {
        let queue = QueueKey::hash(partition.as_bytes());
        if self.samples.len() >= SAMPLE_COUNT_MAX && !self.samples.contains_key(&queue) {
            return None;
        }
        let sample = self.samples.entry(queue).or_insert(Sample { records: None, renewal: context.now });
        if context.now >= sample.renewal {
            sample.renewal = context.now + SAMPLE_LIFETIME;
            context.send_to_leader(
                destination,
                CustodyMessage::SampleRequest { partition: partition.to_owned(), reply_to },
            );
        }
        sample.records.as_ref()
    }
}

impl Executor {
    /// Predicts the part for one waiting transfer, and returns the work done, in gas; 0 if none waits.
    pub(crate) fn prefetch_next_input(
        &mut self,
        outbox: &Outbox,
        services: &mut LeaderServices,
        context: &mut Context,
    ) -> Result<u64> {
        let Some(key) = self.prefetcher.queue.pop_front() else { return Ok(0) };
        let Some((transfer, state)) = outbox.get_ghost(key) else { return Ok(1) };
        let ProgramKey { job, home, serial } = transfer.program;
        let input_hash = transfer.get_input().get_hash();
        let Some(job) = services.runtime.modules.get(job).filter(|job| job.has_requested_input.get()) else {
            return Ok(1);
        };
        let state = State { image: strip_trace(&state.image), ..state.clone() };
        let Ok(summary) = read_summary(&state.image) else { return Ok(1) };
        let Some(records) = self.prefetcher.get_sample(summary.partition, key.0, self.shard_id, context) else {
            return Ok(1);
        };
        let Ok(mut stop) = RunningStop::resume(&job, &state, &mut services.runtime) else { return Ok(1) };
        stop.run_slice(TableReader::from_copy(records), None, &mut services.runtime, context)?;
        let (missing, gas) = (stop.get_missing_input(), stop.slice_gas_used);
        stop.discard(&mut services.runtime);
        if let Some(range) = missing.and_then(|missing| choose_range(missing, 0, gas, context)) {
            context.counters.input_parts_prefetched += 1;
            self.prefetcher.requests.insert((home, serial), key);
            let payload = PayloadId::InputPart { home, serial, range: Some(range), input_hash };
            context.request_payload(home, payload, self.shard_id);
        }
        Ok(STOP_OVERHEAD_GAS + gas)
    }

    pub(crate) fn handle_prefetched_part(
        &mut self,
        home: ShardId,
        serial: u64,
        input_hash: Option<InputHash>,
        part: InputPart,
        outbox: &mut Outbox,
    ) {
        if let Some(key) = self.prefetcher.requests.remove(&(home, serial))
            && outbox.get_transfer(key).is_some_and(|transfer| transfer.get_input().get_hash() == input_hash)
        {
            outbox.attach_input_part(key, part);
        }
    }
}

/// The sample may show uncommitted writes and ignores locks, because nothing that a program sees depends on it.
pub(crate) fn serve_sample(
    partition: &str,
    sender: NodeId,
    reply_to: ShardId,
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<()> {
    if partition.len() > PARTITION_BYTES_MAX {
        return Ok(());
    }
    if let Some(records) = tail.copy_partition(partition, SAMPLE_BYTES_MAX, shard, context)? {
        let sample = CustodyMessage::Sample(QueueKey::hash(partition.as_bytes()), Box::new(records));
        context.send(sender, Body::Custody(reply_to, sample));
    }
    Ok(())
}
