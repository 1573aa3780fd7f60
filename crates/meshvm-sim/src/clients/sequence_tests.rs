//! Orders of commands and faults that random runs rarely reach. A test runs one command of the production client at a time.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::try_join;
use futures::{FutureExt, TryFutureExt};
use meshvm_client::{BackupSummary, CallOptions, Client};
use meshvm_protocol::{HistoryRequest, JobRequest, JobSource, NodeId, Response, ShardRequest};
use serde_json::json;

use super::records::Line;
use super::undo::SERVICE_SOURCE;
use crate::simulation::{Simulation, run_cluster};
use crate::{FaultKind, Report, Scenario, Violation};

/// Longer than the timeout of any command.
const OUTAGE_DURATION: Duration = Duration::from_secs(3600);

fn run_sequence(scenario: &Scenario, steps: impl FnOnce(&mut Simulation<'_>) -> Result<(), Violation>) -> Report {
    run_cluster(scenario, false, steps).unwrap_or_else(|violation| panic!("{violation}")).0
}

/// The disk of each node hangs once, during the checkpoint that a task of the backup has requested.
#[test]
fn backup_leaves_a_replica_whose_disk_hangs() {
    const POLL_INTERVAL: Duration = Duration::from_millis(1);
    const POLL_COUNT_MAX: usize = 10_000;
    let checkpoint_duration_max = Duration::from_secs(1);
    let scenario = Scenario { node_count: 3, data_shard_count: 3, checkpoint_duration_max, ..Scenario::default() };
    for node in (1..=scenario.node_count).map(NodeId) {
        run_sequence(&scenario, |simulation| {
            let context = simulation.context;
            let build_line =
                |index: u32| Line { partition: index.to_string(), key: "key".to_owned(), value: json!([]) };
            simulation.finish_clients(context.import_lines(&Vec::from_iter((0..20).map(build_line))))?;
            let (id, url) = simulation.finish_clients(context.prepare_operation("backup"))?;
            let command = context.prepare_command("backup");
            let start = async |client: Client| client.start_url_backup(url.clone(), Some(id.clone())).await;
            let status = simulation.finish_clients(command.run(start).err_into())?;
            for poll_count in 0.. {
                assert!(poll_count < POLL_COUNT_MAX, "node {node} has begun no checkpoint");
                if simulation.machines[&node].is_writing_checkpoint() {
                    break;
                }
                simulation.finish_clients(context.sleep_until(context.get_time() + POLL_INTERVAL).map(Ok))?;
            }
            simulation.inject_fault(node, FaultKind::StallDisk, OUTAGE_DURATION);
            let follow = async |client: Client| client.follow_operation(status.clone(), false).await;
            let status = simulation.finish_clients(command.run(follow).err_into())?;
            assert_eq!(status.parse_summary::<BackupSummary>().unwrap().point.counts.record_count, 20);
            Ok(())
        });
    }
}

/// The deletion is paused between the purges of a job and of its retry, while copies of the requests of an undo arrive.
#[test]
fn delayed_undo_leaves_no_plan_of_a_deleted_job() {
    const PAUSE_DURATION: Duration = Duration::from_secs(5);
    run_sequence(&Scenario::default(), |simulation| {
        let context = simulation.context;
        let retried = context.generate_retried_round(0);
        simulation.finish_clients(context.launch_retried_round(&retried))?;
        simulation.finish_clients(context.run_retries(&retried))?;
        let job_id = &retried.round.name;
        let command = context.prepare_command("job status");
        let job =
            simulation.finish_clients(async { Ok(command.run(async |client| client.get_job(job_id).await).await?) })?;
        assert_eq!(job.retries.len(), 1);

        let undo_requests = RefCell::new(Vec::new());
        let observe = |shard, request: &ShardRequest, response: Option<&Response>| {
            if response.is_none() && matches!(request, ShardRequest::Jobs(JobRequest::History(HistoryRequest::Undo(_))))
            {
                undo_requests.borrow_mut().push((shard, request.clone()));
            }
        };
        let undo = async |client: Client| {
            let mut undo = client.start_undo(job_id, false).await?;
            while undo.next_conflicts().await?.is_some() {}
            Ok(())
        };
        simulation.finish_clients(async {
            Ok(context.prepare_command("job undo").with_observer(&observe).run(undo).await?)
        })?;
        assert!(!undo_requests.borrow().is_empty());

        let (resume_time, is_paused) = (context.get_time() + PAUSE_DURATION, Cell::new(false));
        let get_send_time = |request: &ShardRequest| {
            let is_retry_purge =
                matches!(request, ShardRequest::Jobs(JobRequest::PurgeJob { job: number }) if *number != job.number);
            is_paused.set(is_paused.get() || is_retry_purge);
            if is_retry_purge { resume_time } else { Duration::ZERO }
        };
        let mut command = context.prepare_command("job delete");
        command.get_send_time = &get_send_time;
        let deletion = async { Ok(command.run(async |client| client.delete_job(job_id).await).await?) };
        let late_copies = async {
            context.sleep_until(resume_time - PAUSE_DURATION / 2).await;
            assert!(is_paused.get(), "the deletion has not reached the purge of the retry");
            for (shard, request) in undo_requests.take() {
                context.call_shard(shard, request).await;
            }
            assert!(context.get_time() < resume_time, "the deletion has resumed before the last copy");
            Ok(())
        };
        simulation.finish_clients(try_join(deletion, late_copies))?;
        simulation.wait_for_collection()
    });
}

/// The second call waits for the locks of the first, so the job is unfinished while the changes are read.
#[test]
fn changes_of_an_unfinished_job_wait_for_the_decision_of_a_finished_call() {
    const DECISION_TIME: Duration = Duration::from_secs(10);
    const PARTITION_COUNT: usize = 8;
    run_sequence(&Scenario::default(), |simulation| {
        simulation.is_message_lost =
            |message, now| now < DECISION_TIME && format!("{message:?}").contains("kind: Decision");
        let context = simulation.context;
        let source = Some(JobSource { source: SERVICE_SOURCE.to_owned(), ..Default::default() });
        let options = CallOptions { job_id: "job".to_owned(), source, ..Default::default() };
        let input = json!(Vec::from_iter((0..PARTITION_COUNT).map(|index| index.to_string()))).to_string();
        let call_program = async |id: &str| {
            let call = async |client: Client| client.call_program(&options, id.to_owned(), input.as_bytes()).await;
            Ok(context.prepare_command("call").run(call).await.map(|_| context.get_time())?)
        };
        assert!(simulation.finish_clients(call_program("first"))? < DECISION_TIME / 2);
        let read_changes =
            context.sleep_until(DECISION_TIME / 2 + Duration::from_secs(1)).then(|()| context.read_changes("job"));
        let (end_time, changes) = simulation.finish_clients(try_join(call_program("second"), read_changes))?;
        assert!(end_time > DECISION_TIME, "the second call has not waited for a decision");
        assert_eq!(changes.iter().filter(|change| change.id == "first").count(), PARTITION_COUNT);
        Ok(())
    });
}
