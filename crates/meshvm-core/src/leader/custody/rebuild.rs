//! Rebuilds the state of a transfer that has no ghost, from the links of its custody chain and its launch input.
//!
//! A rebuild that fails is simply dropped. Either the transfer was consumed and its links were collected, or a
//! shard is unavailable; in both cases the next probe decides what happens.

use std::collections::VecDeque;

use bytes::Bytes;
use meshvm_protocol::{INPUT_BYTES_MAX, ShardId, unpack};
use meshvm_vm::State;
use rustc_hash::{FxHashMap, FxHashSet};

use super::outbox::Outbox;
use crate::context::Context;
use crate::flow::Reservation;
use crate::io::{NEXT_TICK, Timestamp};
use crate::leader::payloads::PayloadRequests;
use crate::state::OutboxKey;
use crate::state::link::{apply_link, get_previous_link};
use crate::store::LinkId;
use crate::token::{InputHash, InputReference, LinkLocation, Transfer, hash_state};
use crate::wire::PayloadId;

struct Rebuild {
    key: OutboxKey,
    transfer: Transfer,
    /// The latest first.
    links: Vec<Bytes>,
    /// `None` once the checkpoint is fetched.
    next_link: Option<LinkLocation>,
    input: Option<Bytes>,
    _reservation: Reservation,
}

impl Rebuild {
    fn get_next_link(&self) -> Option<(ShardId, PayloadId)> {
        let (home, serial) = (self.transfer.program.home, self.transfer.program.serial);
        self.next_link
            .map(|LinkLocation { shard, index }| (shard, PayloadId::Link(shard, LinkId { index, home, serial })))
    }

    fn get_missing_input(&self) -> Option<(ShardId, PayloadId)> {
        let (home, serial) = (self.transfer.program.home, self.transfer.program.serial);
        self.input.is_none().then_some((home, PayloadId::LaunchInput { home, serial }))
    }

    fn iter_missing(&self) -> impl Iterator<Item = (ShardId, PayloadId)> {
        self.get_next_link().into_iter().chain(self.get_missing_input())
    }

    fn request_missing(&self, payloads: &mut PayloadRequests, context: &mut Context) {
        self.iter_missing().for_each(|(shard, payload)| payloads.request_payload(shard, payload, context));
    }

    fn assemble(self) -> Option<State> {
        let mut image = Vec::new();
        self.links.iter().rev().try_for_each(|link| apply_link(link, &mut image))?;
        let state = State { image: image.into(), input: self.input?, input_parts: Vec::new() };
        if let InputReference::Carried(hash) = self.transfer.get_input()
            && hash != InputHash::compute(&state.input)
        {
            return None;
        }
        (hash_state(&state) == self.transfer.state_hash).then_some(state)
    }
}

pub(crate) struct Rebuilder {
    shard: ShardId,
    /// By home and serial: only a program's latest transfer can still be needed.
    running: FxHashMap<(ShardId, u64), Rebuild>,
    queue: VecDeque<OutboxKey>,
    queued_keys: FxHashSet<OutboxKey>,
}

impl Rebuilder {
    pub(crate) fn new(shard: ShardId) -> Self {
        Self { shard, running: FxHashMap::default(), queue: VecDeque::new(), queued_keys: FxHashSet::default() }
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        (!self.queue.is_empty()).then_some(NEXT_TICK)
    }

    pub(crate) fn enqueue(&mut self, key: OutboxKey) {
        if self.queued_keys.insert(key) {
            self.queue.push_back(key);
        }
    }

    pub(crate) fn cancel(&mut self, transfer: &Transfer, payloads: &mut PayloadRequests) {
        let program = (transfer.program.home, transfer.program.serial);
        if self.running.get(&program).is_some_and(|rebuild| rebuild.transfer.link_index <= transfer.link_index) {
            self.remove_rebuild(program, payloads);
        }
    }

    pub(crate) fn start_queued(&mut self, outbox: &Outbox, payloads: &mut PayloadRequests, context: &mut Context) {
        while context.memory.rebuilds.is_below_limit()
            && let Some(key) = self.queue.pop_front()
        {
            self.queued_keys.remove(&key);
            let Some(transfer) = outbox.get_transfer(key) else { continue };
            let program = (transfer.program.home, transfer.program.serial);
            if self.running.get(&program).is_some_and(|rebuild| rebuild.transfer.link_index >= transfer.link_index) {
                continue;
            }
            let input = (!transfer.get_input().is_carried()).then(Bytes::new);
            self.start(key, self.shard, transfer, input, payloads, context);
        }
    }

    /// Rebuilds the state of a `transfer` from `source`, and returns it with `key`. Without `input`, the home supplies that.
    pub(crate) fn start(
        &mut self,
        key: OutboxKey,
        source: ShardId,
        transfer: Transfer,
        input: Option<Bytes>,
        payloads: &mut PayloadRequests,
        context: &mut Context,
    ) {
        let bytes = size_of::<Rebuild>() + transfer.state_bytes as usize + transfer.chain.delta_bytes as usize;
        let rebuild = Rebuild {
            key,
            transfer,
            links: Vec::new(),
            next_link: Some(LinkLocation { shard: source, index: transfer.link_index }),
            input,
            _reservation: context.memory.rebuilds.reserve(bytes),
        };
        let program = (transfer.program.home, transfer.program.serial);
        self.remove_rebuild(program, payloads);
        rebuild.request_missing(payloads, context);
        self.running.insert(program, rebuild);
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.running.is_empty() && self.queue.is_empty()
    }

    /// Returns the state if `data` completes it.
    pub(crate) fn handle_payload(
        &mut self,
        payload: PayloadId,
        data: Bytes,
        payloads: &mut PayloadRequests,
        context: &mut Context,
    ) -> Option<(OutboxKey, State)> {
        let (home, serial) = get_program(payload)?;
        let rebuild = self.running.get_mut(&(home, serial))?;
        let is_expected = |request: Option<(ShardId, PayloadId)>| request.is_some_and(|(_, id)| id == payload);
        if is_expected(rebuild.get_next_link()) {
            rebuild.next_link = get_previous_link(&data);
            rebuild.links.push(data);
            payloads.end_request(payload);
            rebuild.request_missing(payloads, context);
        } else if is_expected(rebuild.get_missing_input()) {
            rebuild.input = Some(unpack(&data, INPUT_BYTES_MAX).ok()?);
            payloads.end_request(payload);
        }
        if rebuild.next_link.is_some() || rebuild.input.is_none() {
            return None;
        }
        let rebuild = self.running.remove(&(home, serial))?;
        let (key, transfer) = (rebuild.key, rebuild.transfer);
        let Some(state) = rebuild.assemble() else {
            context.counters.fenced_states += 1;
            tracing::error!(shard = %self.shard, ?transfer, "the custody chain does not yield the state's hash");
            return None;
        };
        context.counters.states_rebuilt += 1;
        Some((key, state))
    }

    pub(crate) fn handle_failed_request(&mut self, payload: PayloadId, payloads: &mut PayloadRequests) {
        if let Some(program) = get_program(payload)
            && self.running.get(&program).is_some_and(|rebuild| rebuild.iter_missing().any(|(_, id)| id == payload))
        {
            self.remove_rebuild(program, payloads);
        }
    }

    fn remove_rebuild(&mut self, program: (ShardId, u64), payloads: &mut PayloadRequests) {
        if let Some(rebuild) = self.running.remove(&program) {
            rebuild.iter_missing().for_each(|(_, payload)| payloads.end_request(payload));
        }
    }
}

/// Returns the home and the serial.
fn get_program(payload: PayloadId) -> Option<(ShardId, u64)> {
    match payload {
        PayloadId::Link(_, LinkId { home, serial, .. }) | PayloadId::LaunchInput { home, serial } => {
            Some((home, serial))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::JobNumber;

    use super::*;
    use crate::flow::Pool;
    use crate::state::link::build_link;
    use crate::token::{ProgramKey, TransferKind};

    #[test]
    fn another_input_of_the_same_length_is_rejected() {
        let state = State { image: "image\0\0".into(), input: "input".into(), input_parts: Vec::new() };
        let (link, chain) = build_link(None, &state.image, 0);
        let program = ProgramKey { job: JobNumber(1), home: ShardId(1), serial: 0 };
        let transfer = Transfer {
            program,
            attempt: 0,
            stop_index: 0,
            kind: TransferKind::Hop { input: InputReference::Absent.derive_next(&state.input) },
            queue: program.get_queue_key(),
            state_hash: hash_state(&state),
            state_bytes: 0,
            chain,
            link_index: 0,
            clock: 0,
        };
        let assemble_state = |input: &'static str| {
            let (links, input) = (vec![link.clone()], Some(input.into()));
            let _reservation = Pool::new(0).reserve(0);
            Rebuild { key: (ShardId(2), 0), transfer, links, next_link: None, input, _reservation }.assemble()
        };
        assert_eq!((assemble_state("input"), assemble_state("inpuT")), (Some(state), None));
    }
}
