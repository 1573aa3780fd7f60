//! Consumers of change feeds, beside all other workloads. Their replica must equal the export.

use std::cell::{Cell, RefCell};
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use meshvm_client::{Client, ClientError, FeedReadOptions, Inputs, RunOptions};
use meshvm_protocol::{
    Budget, FeedDefinition, FeedPart, FeedRequest, JobDefinition, Placement, RequestError, ShardRequest,
};
use meshvm_serializability::Records;
use meshvm_serializability::feeds::{FeedConsumer, FeedLine, compare_replica};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::Context;
use super::command::{CUT_TIMEOUT, Command, CommandError, collect_lines, parse_lines};
use super::records::Line;
use crate::violation::{require, violation};
use crate::workload::TICKET_KEY;
use crate::{Scenario, Violation};

/// The share of the seeds that have feeds.
const SEED_SHARE: f64 = 0.4;
const INTERVAL_MAX: Duration = Duration::from_secs(2);
/// Has all partitions, and a snapshot.
const WHOLE_FEED: &str = "whole";
/// Has the counters, and a retention that expires within a run.
const SHORT_FEED: &str = "short";
/// Longer than a run, and shorter than some jumps of a clock.
const LONG_RETENTION: Duration = Duration::from_secs(600);
const COUNTER_PREFIX: &str = "counter/";
const COUNTER_KEY: &str = "feed_counter";
const COUNTER_COUNT: usize = 3;
const PROGRAM_COUNT: i64 = 12;

/// Its programs share the locks of the counters, so their commits reach the shards in different orders.
static COUNTER_MODULE: LazyLock<Bytes> = LazyLock::new(|| {
    let source = format!(
        "from meshvm import add, atomic, hop\n@atomic\ndef main(request):\n    for index in range({COUNTER_COUNT}):\n        \
         hop('{COUNTER_PREFIX}' + str(index))\n        add('{COUNTER_KEY}', 'count', 1)\n"
    );
    meshvm_compiler::compile(&source).expect("the counter program compiles").into()
});

fn is_in_order(key: &str, previous: &Value, value: &Value) -> bool {
    match key {
        TICKET_KEY => previous.as_i64() < value.as_i64(),
        COUNTER_KEY => previous["count"].as_i64().map(|count| count + 1) == value["count"].as_i64(),
        _ => true,
    }
}

fn list_counts(records: &Records) -> Vec<Option<i64>> {
    records.iter().filter(|((_, key), _)| key == COUNTER_KEY).map(|(_, value)| value["count"].as_i64()).collect()
}

fn convert_error(description: String) -> Violation {
    violation!(FeedsAreExact, "{description}")
}

fn is_expired(error: &CommandError) -> bool {
    matches!(error.cause, ClientError::Refused(RequestError::FeedCursorExpired(_)))
}

impl Context {
    /// Runs `workload`, which must end all its writes.
    pub(super) async fn run_beside_feeds(
        &self,
        scenario: &Scenario,
        workload: impl Future<Output = Result<(), Violation>>,
    ) -> Result<(), Violation> {
        if !(scenario.has_client_rounds && self.draw_bool(SEED_SHARE)) {
            return workload.await;
        }
        let create_counter = |index| Line {
            partition: format!("{COUNTER_PREFIX}{index}"),
            key: COUNTER_KEY.into(),
            value: json!({"count": 0}),
        };
        let counters = Vec::from_iter((0..COUNTER_COUNT).map(create_counter));
        let consume = async {
            self.import_lines(&counters).await?;
            self.sleep_randomly(INTERVAL_MAX).await;
            let (consumers, ()) =
                try_join(self.consume_whole_feed(scenario), self.run_counter_rounds(scenario)).await?;
            Ok(consumers)
        };
        let ((), mut consumers) = try_join(workload, consume).await?;
        for (part, consumer) in &mut consumers {
            self.read_feed(WHOLE_FEED, *part, None, consumer).await??;
            consumer.counts_by_kind.keys().for_each(|kind| self.count_event(&format!("feeds with {kind} changes")));
        }
        let exported = self.export_all_values().await?;
        compare_replica(consumers.iter().map(|(_, consumer)| consumer), &exported).map_err(convert_error)?;
        let counters = exported.into_iter().filter(|((_, key), _)| key == COUNTER_KEY);
        let counters = counters.map(|(name, value)| (name, crate::workload::encode_document(&value)));
        self.history.borrow_mut().imported_records.extend(counters);
        self.delete_feed(WHOLE_FEED).await
    }

    /// Creates the feed, and reads its parts until the faults end.
    async fn consume_whole_feed(&self, scenario: &Scenario) -> Result<Vec<(FeedPart, FeedConsumer)>, Violation> {
        self.create_feed(WHOLE_FEED, "", Duration::from_secs(1 << 30)).await?;
        let part_count = self.choose_item(&[1, 1, 2, 5]);
        let consume = async |index| {
            let (part, mut consumer) =
                ((index, part_count).try_into().expect("the part exists"), FeedConsumer::new(is_in_order));
            for _ in self.iter_rounds(scenario, true) {
                let duration = self.get_scheduler().draw_duration(INTERVAL_MAX);
                self.read_feed(WHOLE_FEED, part, self.draw_bool(0.5).then_some(duration), &mut consumer).await??;
                self.history.borrow_mut().feed_cursor = consumer.cursor.clone().map(|cursor| (part, cursor));
                self.sleep_randomly(INTERVAL_MAX).await;
            }
            Ok::<_, Violation>((part, consumer))
        };
        try_join_all((0..part_count).map(consume)).await
    }

    /// Each round takes a snapshot while a job adds to all counters, and reads right after that job.
    async fn run_counter_rounds(&self, scenario: &Scenario) -> Result<(), Violation> {
        for round_index in self.iter_rounds(scenario, true) {
            let (job_id, retention) = (
                format!("counter{round_index}"),
                self.choose_item(&[Duration::from_secs(1), Duration::from_secs(3), LONG_RETENTION]),
            );
            let create = async {
                self.sleep_randomly(Duration::from_millis(self.choose_item(&[1, 50, 300]))).await;
                self.create_feed(SHORT_FEED, COUNTER_PREFIX, retention).await
            };
            let list = async {
                self.sleep_randomly(INTERVAL_MAX).await;
                Ok(self.prepare_command("feed list").repeat(async |client| client.list_feeds().await).await?)
            };
            let consume = async {
                try_join(create, self.run_counter_job(&job_id)).await?;
                if self.draw_bool(0.3) {
                    self.delete_job(&job_id).await?;
                }
                let mut consumer = FeedConsumer::new(is_in_order);
                Ok::<_, Violation>(
                    self.read_feed(SHORT_FEED, FeedPart::WHOLE, None, &mut consumer).await?.map(|()| consumer),
                )
            };
            let (outcome, _) = try_join(consume, list).await?;
            match outcome {
                Ok(consumer) => {
                    let expected = [Some(PROGRAM_COUNT * (i64::from(round_index) + 1)); COUNTER_COUNT];
                    let (counts, change_count) = (list_counts(&consumer.records), consumer.counts_by_kind.get("job"));
                    require!(
                        counts == expected,
                        FeedsAreExact,
                        "{job_id} left {counts:?} in the feed, expected {expected:?}"
                    );
                    let is_cut = change_count.is_none_or(|count| count.is_multiple_of(COUNTER_COUNT as u64));
                    require!(is_cut, FeedsAreExact, "the snapshot has a part of a program of {job_id}");
                }
                Err(error) if is_expired(&error) && retention < LONG_RETENTION => self.count_event("expired feeds"),
                Err(error) => return Err(error.into()),
            }
            self.sleep_randomly(INTERVAL_MAX).await;
            try_join(self.delete_job(&job_id), self.delete_feed(SHORT_FEED)).await?;
        }
        Ok(())
    }

    async fn run_counter_job(&self, job_id: &str) -> Result<(), Violation> {
        let definition = JobDefinition {
            module: COUNTER_MODULE.clone(),
            budget: Budget::default(),
            placement: Placement::Auto,
            max_attempts: None,
            combiner: None,
        };
        let rate = self.choose_item(&[None, 50.try_into().ok()]);
        let run = async |client: Client| {
            let inputs = Inputs::from_json((0..PROGRAM_COUNT).map(|index| (index.to_string(), "null")))?;
            let options = RunOptions { job_id: Some(job_id.to_owned()), rate, ..Default::default() };
            client.start_run(definition.clone(), inputs, options).await?.finish().await
        };
        Ok(self.prepare_command(format!("run {job_id}")).repeat(run).await.map(drop)?)
    }

    /// Some commands are paused until their cut has timed out.
    async fn create_feed(&self, name: &str, partition_prefix: &str, retention: Duration) -> Result<(), Violation> {
        let definition = FeedDefinition {
            name: name.into(),
            partition_prefix: partition_prefix.into(),
            retention,
            has_snapshot: true,
        };
        let must_pause = Cell::new(self.draw_bool(0.1));
        let get_send_time = |request: &ShardRequest| {
            let has_cut = matches!(request.strip_fence(), ShardRequest::Feeds(FeedRequest::InstallTable(table))
                if table.find_feed(name).is_some_and(|feed| feed.cut.is_some()));
            if has_cut && must_pause.take() { self.get_time() + CUT_TIMEOUT + INTERVAL_MAX } else { Duration::ZERO }
        };
        let command = Command { get_send_time: &get_send_time, ..self.prepare_command(format!("feed create {name}")) };
        Ok(command.repeat(async |client| client.create_feed(definition.clone()).await).await.map(drop)?)
    }

    async fn delete_feed(&self, name: &str) -> Result<(), Violation> {
        let delete = async |client: Client| match client.delete_feed(name.to_owned()).await {
            Ok(_) | Err(ClientError::Refused(RequestError::FeedNotFound(_))) => Ok(()),
            Err(error) => Err(error),
        };
        Ok(self.prepare_command(format!("feed delete {name}")).repeat(delete).await?)
    }

    /// Reads to the end, or follows for `follow_duration`. Each attempt continues after the last cursor of the previous one.
    pub(super) async fn read_feed(
        &self,
        name: &str,
        part: FeedPart,
        follow_duration: Option<Duration>,
        consumer: &mut FeedConsumer,
    ) -> Result<Result<(), CommandError>, Violation> {
        let (consumer, checks) = (RefCell::new(consumer), RefCell::new(Ok(())));
        let read = async |client: Client| {
            let after = consumer.borrow().cursor.clone();
            let mut blocks = client
                .read_feed(name, FeedReadOptions { after, follow: follow_duration.is_some(), part: Some(part) })
                .await?;
            let mut lines = Vec::new();
            while let Some(block) = blocks.next().await? {
                lines.extend(parse_lines::<FeedLine>(&block)?);
                if matches!(lines.last(), Some(FeedLine::Cursor { .. })) && checks.borrow().is_ok() {
                    *checks.borrow_mut() = consumer.borrow_mut().apply_lines(lines.drain(..));
                }
            }
            Ok(())
        };
        let read_for_duration = async |client| match follow_duration {
            Some(duration) => timeout(duration, read(client)).await.unwrap_or(Ok(())),
            None => read(client).await,
        };
        let outcome = self.prepare_command(format!("feed read {name}")).repeat(read_for_duration).await;
        checks.into_inner().map(|()| outcome).map_err(convert_error)
    }

    async fn export_all_values(&self) -> Result<Records, Violation> {
        let export = async |client: Client| collect_lines::<Line>(client.export_records("")).await;
        let lines = self.prepare_command("export").repeat(export).await?;
        Ok(lines.into_iter().map(|line| ((line.partition, line.key), line.value)).collect())
    }

    /// After a restore or a recovery, the feeds refuse `old_cursor`, and begin with a new snapshot. Deletes them.
    pub(super) async fn check_restarted_feeds(&self, old_cursor: Option<(FeedPart, String)>) -> Result<(), Violation> {
        let settle = async |client: Client| client.settle_feeds().await.and(client.list_feeds().await);
        for feed in self.prepare_command("settle the feeds").repeat(settle).await?.feeds {
            if feed.name == WHOLE_FEED {
                let mut consumer = FeedConsumer::new(|_, _, _| true);
                if let Some((part, cursor)) = old_cursor.clone() {
                    consumer.cursor = Some(cursor);
                    let outcome = self.read_feed(WHOLE_FEED, part, None, &mut consumer).await?;
                    require!(
                        outcome.as_ref().is_err_and(is_expired),
                        FeedsAreExact,
                        "an earlier cursor gave {outcome:?}"
                    );
                }
                let (mut consumer, exported) = (FeedConsumer::new(|_, _, _| true), self.export_all_values().await?);
                self.read_feed(WHOLE_FEED, FeedPart::WHOLE, None, &mut consumer).await??;
                // An import of a URL may still be running.
                if exported == self.export_all_values().await? {
                    compare_replica([&consumer], &exported).map_err(convert_error)?;
                    self.count_event("restarted feeds");
                }
            }
            self.delete_feed(&feed.name).await?;
        }
        Ok(())
    }
}
