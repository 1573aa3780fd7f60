//! The requests of feeds that wait for an entry.

use std::time::Duration;

use meshvm_protocol::{BlockEnd, FeedId, FeedResponse, Response};

use super::blocks::has_block_after;
use super::pages::find_feed;
use crate::context::Context;
use crate::error::{Result, create_busy_error};
use crate::io::{RequestId, Timestamp};
use crate::leader::tail::Tail;
use crate::state::{OutboxKey, Shard};
use crate::token::TransferKind;

/// After this, the request is refused with the reason, and its client tries again.
const DECISION_TIMEOUT: Duration = Duration::from_secs(4);

enum Condition {
    /// The feed has a block after this, or has lost it.
    Readable(FeedId, BlockEnd),
    /// These transfers have left the outbox.
    Acknowledged(Vec<OutboxKey>),
}

struct Waiter {
    request: RequestId,
    condition: Condition,
    deadline: Timestamp,
}

impl Waiter {
    /// Returns whether it has answered.
    fn answer_if_due(&mut self, tail: &mut Tail, shard: &Shard, context: &mut Context) -> Result<bool> {
        let is_overdue = context.now >= self.deadline;
        match &mut self.condition {
            Condition::Readable(feed, end) => {
                let is_readable = find_feed(*feed, tail).is_none_or(|feed| end.position < feed.watermark.position)
                    || has_block_after(end.position, &shard.table.read())?;
                if !is_readable && !is_overdue {
                    return Ok(false);
                }
                context.respond(self.request, Response::Feeds(FeedResponse::IsReadable(is_readable)));
            }
            Condition::Acknowledged(transfers) => {
                while transfers.pop_if(|key| !shard.ledger.outbox.unacknowledged.contains_key(key)).is_some() {}
                match transfers.last() {
                    None => tail.respond_after_commit(self.request, Response::Done, 0, context),
                    Some((participant, _)) if is_overdue => {
                        let reason = format!("shard {participant} has not applied a committed atomic program");
                        context.refuse(self.request, create_busy_error(reason))
                    }
                    Some(_) => return Ok(false),
                }
            }
        }
        Ok(true)
    }
}

#[derive(Default)]
pub(crate) struct FeedWaiters(Vec<Waiter>);

impl FeedWaiters {
    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        self.0.iter().map(|waiter| waiter.deadline).min()
    }

    pub(crate) fn into_requests(self) -> impl Iterator<Item = RequestId> {
        self.0.into_iter().map(|waiter| waiter.request)
    }

    /// See `FeedRequest::Poll`.
    pub(crate) fn add_poll(
        &mut self,
        (request, feed, after): (RequestId, FeedId, BlockEnd),
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let deadline = context.now + context.map.get_feed_poll_timeout();
        self.add_waiter(Waiter { request, condition: Condition::Readable(feed, after), deadline }, tail, shard, context)
    }

    /// See `FeedRequest::AwaitDecisions`.
    pub(crate) fn await_decisions(
        &mut self,
        request: RequestId,
        tail: &mut Tail,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let transfers = shard.ledger.outbox.unacknowledged.iter();
        let commits = transfers.filter(|(_, transfer)| transfer.kind == TransferKind::Decision { commits: true });
        let condition = Condition::Acknowledged(commits.map(|(&key, _)| key).collect());
        self.add_waiter(Waiter { request, condition, deadline: context.now + DECISION_TIMEOUT }, tail, shard, context)
    }

    fn add_waiter(&mut self, mut waiter: Waiter, tail: &mut Tail, shard: &Shard, context: &mut Context) -> Result<()> {
        if !waiter.answer_if_due(tail, shard, context)? {
            self.0.push(waiter);
        }
        Ok(())
    }

    pub(crate) fn answer_due(&mut self, tail: &mut Tail, shard: &Shard, context: &mut Context) -> Result<()> {
        std::mem::take(&mut self.0).into_iter().try_for_each(|waiter| self.add_waiter(waiter, tail, shard, context))
    }
}
