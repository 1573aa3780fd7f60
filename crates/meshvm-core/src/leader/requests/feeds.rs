//! Dispatches the requests of change feeds.

use meshvm_protocol::{FeedRequest, FeedResponse, FeedTableRequest, Response, ShardId, SpaceUse};

use super::Admission;
use crate::context::Context;
use crate::io::RequestId;
use crate::leader::Leader;
use crate::leader::failure::{Failure, check_disk_space, create_invalid_failure};
use crate::leader::feeds::{
    decide_table_request, install_table, open_feed, read_feed_page, read_job_ids, replace_outdated_feeds,
};
use crate::state::Shard;

pub(super) fn get_admission(request: &FeedRequest) -> Admission {
    if matches!(request, FeedRequest::Read { .. }) { Admission::DISK } else { Admission::default() }
}

impl Leader {
    pub(super) fn handle_feed_request(
        &mut self,
        id: RequestId,
        request: FeedRequest,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        let Self { tail, feed_maintenance: maintenance, feed_waiters: waiters, .. } = self;
        replace_outdated_feeds(tail, shard, context)?;
        let response = match (shard.id == ShardId::METADATA, request) {
            (true, FeedRequest::GetTable) => return self.handle_table_request(id, None, shard, context),
            (true, FeedRequest::ChangeTable(change)) => {
                return self.handle_table_request(id, Some(change), shard, context);
            }
            (true, FeedRequest::GetJobIds(jobs)) => FeedResponse::JobIds(read_job_ids(&jobs, &tail.read(shard))?),
            (false, FeedRequest::InstallTable(table)) => {
                maintenance.schedule_step();
                FeedResponse::Progress(install_table(table, tail, shard, context)?)
            }
            (false, FeedRequest::GetUsages) => {
                maintenance.run_step(tail, shard, context)?;
                FeedResponse::Usages(maintenance.usages.clone())
            }
            (false, FeedRequest::Open { feed, position }) => {
                let opening = open_feed(feed, position, &self.participant.locks, tail, shard)?;
                maintenance.record_read(feed, opening.position);
                if position.is_none() {
                    maintenance.delay_expiry(feed, tail, context.now);
                }
                FeedResponse::Opened(opening)
            }
            (false, FeedRequest::Read { feed, part, position }) => {
                let page = read_feed_page(feed, part, position, tail, shard)?;
                maintenance.record_read(feed, page.next_position);
                context.counters.feed_bytes_read += page.changes.len() as u64;
                FeedResponse::Page(page)
            }
            (false, FeedRequest::AwaitDecisions) => return Ok(waiters.await_decisions(id, tail, shard, context)?),
            (false, FeedRequest::Poll { feed, after }) => {
                return Ok(waiters.add_poll((id, feed, after), tail, shard, context)?);
            }
            _ => {
                return Err(create_invalid_failure(format!(
                    "shard {} does not serve this request of a feed",
                    shard.id
                )));
            }
        };
        let response = Response::Feeds(response);
        let response_bytes = response.estimate_page_bytes();
        tail.respond_after_commit(id, response, response_bytes, context);
        Ok(())
    }

    fn handle_table_request(
        &mut self,
        id: RequestId,
        request: Option<FeedTableRequest>,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        let is_creation = matches!(request, Some(FeedTableRequest::Create { .. }));
        let (table, writes) = decide_table_request(request, shard, &self.tail.read(shard), context)?;
        if is_creation && !writes.is_empty() {
            check_disk_space(shard.id, SpaceUse::NewData, context)?;
        }
        Ok(self.tail.write_and_respond(writes, id, Response::Feeds(FeedResponse::Table(table)), shard, context)?)
    }
}
