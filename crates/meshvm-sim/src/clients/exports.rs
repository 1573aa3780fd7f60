//! The clients that export consistent cuts while programs run.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, join_all, select, try_join, try_join_all};
use meshvm_client::{BackupBlock, Client, ClientError};
use meshvm_protocol::{
    CutId, CutRequest, CutScope, CutSettings, JobEntry, OperationRequest, OperationResponse, Record, Response,
    ShardRequest,
};
use rand::Rng;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::Context;
use super::command::{Command, collect_lines, is_timeout, parse_lines};
use super::records::Line;
use crate::history::ExportHistory;
use crate::workload::encode_document;
use crate::{Scenario, Violation};

/// An export begins up to this long before or after a launch, so that it meets programs in flight.
const LAUNCH_OFFSET_MAX: Duration = Duration::from_millis(200);
const READ_DELAY_MAX: Duration = Duration::from_millis(100);
/// The probability that a client pauses for its whole timeout, after which a duplicate of its `Open` arrives.
const PAUSE_PROBABILITY: f64 = 0.1;
const PAUSING_CUT_TIMEOUT: Duration = Duration::from_secs(1);
const CRASH_PROBABILITY: f64 = 0.2;
const CRASH_DELAY_MAX: Duration = Duration::from_millis(500);
/// A client that has not crashed by then is ended too, so that it does not outlast the programs.
const EXPORT_DURATION_MAX: Duration = Duration::from_secs(15);

/// The share of the seeds with exports in which the nodes also export to a URL.
const URL_EXPORT_SEED_SHARE: f64 = 0.5;

/// More than the cuts that a shard keeps open.
const BURST_EXPORT_COUNT: usize = 20;
/// One of this many consecutive seeds with exports has bursts of them.
const BURST_SEED_PERIOD: u64 = 19;
const BURST_DURATION: Duration = Duration::from_secs(2);

fn is_cut_read(request: &ShardRequest) -> bool {
    matches!(
        request,
        ShardRequest::Operations(OperationRequest::Cut(
            _,
            CutRequest::Read { .. } | CutRequest::ReadJobs(_) | CutRequest::ReadVersion5Jobs(_)
        ))
    )
}

/// Returns the records of a cut, and the jobs if it has them. Waits for `delay` after each block.
async fn read_cut(
    client: &Client,
    scope: CutScope,
    delay: Duration,
) -> Result<(Vec<Line>, Option<Vec<JobEntry>>), ClientError> {
    let (client, mut lines, mut entries) = (client.limit_read_ahead(2), Vec::new(), Vec::new());
    if scope == CutScope::Records {
        let mut blocks = client.export_records("");
        while let Some(block) = blocks.next().await? {
            lines.extend(parse_lines(&block)?);
            sleep(delay).await;
        }
        return Ok((lines, None));
    }
    let mut blocks = client.read_backup();
    while let Some(block) = blocks.next().await? {
        match block {
            BackupBlock::Records(block) => lines.extend(parse_lines(&block)?),
            BackupBlock::Jobs(_, block) => entries.extend(block),
        }
        sleep(delay).await;
    }
    Ok((lines, Some(entries)))
}

impl Context {
    /// Exports around the launch times until the faults end. Some clients crash, and leave their cut open.
    pub(super) async fn run_exports(&self, scenario: &Scenario) -> Result<(), Violation> {
        let mut launch_times: Vec<_> = scenario.jobs.iter().flat_map(|job| &job.batches).map(|batch| batch.0).collect();
        launch_times.sort();
        let exporters = [CutScope::Records, CutScope::RecordsAndJobs].map(async |scope| {
            for &time in launch_times.iter().filter(|&&time| (self.get_time()..scenario.heal_time).contains(&time)) {
                self.sleep_until(time.saturating_sub(LAUNCH_OFFSET_MAX)).await;
                self.sleep_randomly(2 * LAUNCH_OFFSET_MAX).await;
                if scenario.has_client_rounds && scenario.seed % BURST_SEED_PERIOD == 1 && self.draw_bool(0.3) {
                    self.export_in_burst().await?;
                }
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
        try_join(try_join_all(exporters), self.run_url_exports(scenario, &launch_times)).await.map(drop)
    }

    async fn run_url_exports(&self, scenario: &Scenario, launch_times: &[Duration]) -> Result<(), Violation> {
        let is_enabled = scenario.has_client_rounds && self.draw_bool(URL_EXPORT_SEED_SHARE);
        for &time in
            launch_times.iter().filter(|&&time| is_enabled && (self.get_time()..scenario.heal_time).contains(&time))
        {
            self.sleep_until(time.saturating_sub(2 * LAUNCH_OFFSET_MAX)).await;
            let sent_time = self.get_time();
            if let Some(records) = self.export_to_url("").await? {
                let (opened_time, received_time) = (self.get_time(), self.get_time());
                let export = ExportHistory { sent_time, opened_time, received_time, records, job_entries: None };
                self.history.borrow_mut().exports.push(export);
            }
        }
        Ok(())
    }

    /// Fills only the last shard with cuts, as the late requests of killed clients do.
    async fn fill_last_shard(&self) {
        let shard = self.map.data_shards().last().expect("a cluster has a data shard");
        let send_request =
            |id, request| self.call_shard(shard, ShardRequest::Operations(OperationRequest::Cut(id, request)));
        let draw_id = || CutId(self.get_scheduler().random.random());
        if let Response::Operations(OperationResponse::CutStatus(status)) =
            send_request(draw_id(), CutRequest::Renew).await
        {
            let settings =
                CutSettings { clock: status.clock + 1, start_timeout: LAUNCH_OFFSET_MAX, timeout: BURST_DURATION / 2 };
            let open_cut =
                |_| send_request(draw_id(), CutRequest::Open(settings, CutScope::Records, status.incarnation));
            join_all((0..BURST_EXPORT_COUNT).map(open_cut)).await;
        }
    }

    /// Opens more cuts than the shards keep, and reads them only after a delay.
    async fn export_in_burst(&self) -> Result<(), Violation> {
        if self.draw_bool(0.5) {
            self.fill_last_shard().await;
        }
        let exports = async |client: Client| {
            let start_export = |_| client.read_on_demand(Arc::new(Semaphore::new(1))).export_records("p0");
            let streams = Vec::from_iter((0..BURST_EXPORT_COUNT).map(start_export));
            sleep(BURST_DURATION).await;
            let exports = try_join_all(streams.into_iter().map(collect_lines::<Line>));
            tokio::time::timeout(BURST_DURATION, exports).await.ok().transpose()
        };
        Ok(self.prepare_command("burst of exports").attempt(exports).await.map(drop)?)
    }

    pub(super) async fn export_cut(&self, scope: CutScope) -> Result<(), Violation> {
        let (sent_time, pauses) = (self.get_time(), self.draw_bool(PAUSE_PROBABILITY));
        let (opened_time, open_request) = (Cell::new(None), RefCell::new(None));
        let observe = |_, request: &ShardRequest, _: Option<&Response>| match request {
            ShardRequest::Operations(OperationRequest::Cut(_, CutRequest::Open(..))) => {
                drop(open_request.replace(Some(request.clone())))
            }
            _ if is_cut_read(request) => opened_time.set(opened_time.get().or(Some(self.get_time()))),
            _ => {}
        };
        let (mut delay, resume_time) = (self.get_scheduler().draw_duration(READ_DELAY_MAX / 2), Cell::new(None));
        let pause_before_reading = |request: &ShardRequest| {
            if resume_time.get().is_none() && is_cut_read(request) {
                opened_time.set(Some(self.get_time()));
                resume_time.set(Some(self.get_time() + PAUSING_CUT_TIMEOUT * 5 / 2));
            }
            resume_time.get().unwrap_or_default()
        };
        let mut command: Command<'_> = self.prepare_command(format!("export of {scope:?}")).with_observer(&observe);
        if pauses {
            command.options.cut_timeout = PAUSING_CUT_TIMEOUT;
            match self.draw_bool(0.7) {
                true => command.get_send_time = &pause_before_reading,
                // Only the consumer of the output stalls.
                false => delay += PAUSING_CUT_TIMEOUT * 3 / 2,
            }
        }
        let duplicate_opening = async {
            loop {
                self.sleep_until(self.get_time() + PAUSING_CUT_TIMEOUT * 5 / 4).await;
                if let Some(request) = open_request.clone().into_inner().filter(|_| pauses) {
                    join_all(scope.iter_shards(&self.map).map(|shard| self.call_shard(shard, request.clone()))).await;
                }
            }
        };
        let export = pin!(command.run(async |client| read_cut(&client, scope, delay).await));
        let Either::Left((outcome, _)) = select(export, pin!(duplicate_opening)).await;
        let (lines, job_entries) = match outcome {
            Err(error) if is_timeout(&error.cause) => return Ok(()),
            outcome => outcome?,
        };
        let encode_line = |Line { partition, key, value }| Record { partition, key, value: encode_document(&value) };
        let (records, received_time) = (lines.into_iter().map(encode_line).collect(), self.get_time());
        let opened_time = opened_time.get().expect("the export has read a page");
        self.count_event("exports");
        self.history.borrow_mut().exports.push(ExportHistory {
            sent_time,
            opened_time,
            received_time,
            records,
            job_entries,
        });
        Ok(())
    }
}
