//! The clients that export consistent cuts while programs run.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, join_all, select, try_join_all};
use meshvm_protocol::{
    CutId, CutOpener, CutRequest, CutScope, JobCursor, JobEntry, OperationRequest, OperationResponse, Record,
    RequestError, Response, ShardId, ShardRequest,
};
use rand::Rng;

use super::{Context, reject_response};
use crate::history::ExportHistory;
use crate::{Scenario, Violation};

/// An export begins up to this long before or after a launch, so that it meets programs in flight.
const LAUNCH_OFFSET_MAX: Duration = Duration::from_millis(200);
const READ_DELAY_MAX: Duration = Duration::from_millis(100);
const CUT_TIMEOUT: Duration = Duration::from_secs(6);
/// The probability that a client pauses for its whole timeout, after which a duplicate of its `Open` arrives.
const PAUSE_PROBABILITY: f64 = 0.1;
const PAUSING_CUT_TIMEOUT: Duration = Duration::from_secs(1);
const CRASH_PROBABILITY: f64 = 0.2;
const CRASH_DELAY_MAX: Duration = Duration::from_millis(500);
/// A client that has not crashed by then is ended too, so that it does not outlast the programs.
const EXPORT_DURATION_MAX: Duration = Duration::from_secs(15);

impl Context {
    /// Exports around the launch times until the faults end. Some clients crash, and leave their cut open.
    pub(super) async fn run_exports(&self, scenario: &Scenario) -> Result<(), Violation> {
        let mut launch_times: Vec<_> = scenario.jobs.iter().flat_map(|job| &job.batches).map(|batch| batch.0).collect();
        launch_times.sort();
        let exporters = [CutScope::Records, CutScope::RecordsAndJobs].map(async |scope| {
            for &time in launch_times.iter().filter(|&&time| (self.get_time()..scenario.heal_time).contains(&time)) {
                self.sleep_until(time.saturating_sub(LAUNCH_OFFSET_MAX)).await;
                self.sleep_randomly(2 * LAUNCH_OFFSET_MAX).await;
                let crashes = self.get_scheduler().random.random_bool(CRASH_PROBABILITY);
                let delay =
                    if crashes { self.get_scheduler().draw_duration(CRASH_DELAY_MAX) } else { EXPORT_DURATION_MAX };
                let (export, crash) = (pin!(self.export_cut(scope)), pin!(self.sleep_until(self.get_time() + delay)));
                if let Either::Left((result, _)) = select(export, crash).await {
                    result?;
                }
            }
            Ok(())
        });
        try_join_all(exporters).await.map(drop)
    }

    async fn export_cut(&self, scope: CutScope) -> Result<(), Violation> {
        let sent_time = self.get_time();
        let pauses = self.get_scheduler().random.random_bool(PAUSE_PROBABILITY);
        let timeout = if pauses { PAUSING_CUT_TIMEOUT } else { CUT_TIMEOUT };
        let mut opener = CutOpener::new(CutId(self.get_scheduler().random.random()), scope, timeout);
        let cut_shards = || scope.iter_shards(&self.map);
        let mut open_request = None;
        loop {
            let request = ShardRequest::Operations(OperationRequest::Cut(opener.id, opener.request.clone()));
            if matches!(opener.request, CutRequest::Open(..)) {
                open_request = Some(request.clone());
            }
            let calls = cut_shards().map(async |shard| match self.call_shard(shard, request.clone()).await {
                Response::Operations(OperationResponse::CutStatus(status)) => Ok(status),
                response => Err(reject_response("Cut", &response)),
            });
            if opener.finish_round(&try_join_all(calls).await?) {
                break;
            }
        }
        let opened_time = self.get_time();
        if let Some(request) = open_request.filter(|_| pauses) {
            self.sleep_until(opened_time + timeout * 5 / 4).await;
            join_all(cut_shards().map(|shard| self.call_shard(shard, request.clone()))).await;
        }
        let mut job_entries = None;
        if scope == CutScope::RecordsAndJobs {
            let shards = try_join_all(cut_shards().map(|shard| self.read_cut_jobs(opener.id, shard))).await?;
            let Some(shards) = shards.into_iter().collect::<Option<Vec<_>>>() else { return Ok(()) };
            job_entries = Some(shards.concat());
        }
        let shards = try_join_all(self.map.data_shards().map(|shard| self.read_cut(opener.id, shard))).await?;
        if let Some(shards) = shards.into_iter().collect::<Option<Vec<_>>>() {
            let export = ExportHistory {
                sent_time,
                opened_time,
                received_time: self.get_time(),
                records: shards.concat(),
                job_entries,
            };
            self.history.borrow_mut().exports.push(export);
        }
        Ok(())
    }

    /// Returns `None` if the cut has timed out.
    async fn read_cut_jobs(&self, id: CutId, shard: ShardId) -> Result<Option<Vec<JobEntry>>, Violation> {
        let (mut entries, mut next_cursor) = (Vec::new(), Some(JobCursor::default()));
        while let Some(cursor) = next_cursor {
            self.sleep_randomly(READ_DELAY_MAX).await;
            match self
                .call_shard(shard, ShardRequest::Operations(OperationRequest::Cut(id, CutRequest::ReadJobs(cursor))))
                .await
            {
                Response::Operations(OperationResponse::JobPage(page)) => {
                    entries.extend(page.entries);
                    next_cursor = page.next;
                }
                Response::Error(RequestError::CutClosed(_)) => return Ok(None),
                response => return Err(reject_response("ReadJobs", &response)),
            }
        }
        let request = if shard == ShardId::METADATA { CutRequest::Close } else { CutRequest::ReleaseJobs };
        self.call_shard(shard, ShardRequest::Operations(OperationRequest::Cut(id, request))).await;
        Ok(Some(entries))
    }

    /// Returns `None` if the cut has timed out.
    async fn read_cut(&self, id: CutId, shard: ShardId) -> Result<Option<Vec<Record>>, Violation> {
        let (mut all_records, mut start_after) = (Vec::new(), None);
        loop {
            let limit = Some(self.get_scheduler().random.random_range(1..=200));
            match self
                .call_shard(
                    shard,
                    ShardRequest::Operations(OperationRequest::Cut(
                        id,
                        CutRequest::Read { partition_prefix: String::new(), start_after, limit },
                    )),
                )
                .await
            {
                Response::Operations(OperationResponse::CutPage { records, next }) => {
                    all_records.extend(records);
                    start_after = next;
                }
                Response::Error(RequestError::CutClosed(_)) => return Ok(None),
                response => return Err(reject_response("Read", &response)),
            }
            if start_after.is_none() {
                self.call_shard(shard, ShardRequest::Operations(OperationRequest::Cut(id, CutRequest::Close))).await;
                return Ok(Some(all_records));
            }
            self.sleep_randomly(READ_DELAY_MAX).await;
        }
    }
}
