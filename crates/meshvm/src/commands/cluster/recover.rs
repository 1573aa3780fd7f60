//! `meshvm cluster recover`.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use meshvm_client::{Client, ClientError, RecoveryClient};
use meshvm_protocol::{
    Epoch, Incarnation, JobPhase, NodeId, OperationKind, RecoveryError, RecoveryPlan, RequestError, ShardId, StorageUrl,
};
use meshvm_transport::hash_token;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::commands::block_on;
use crate::options::GlobalOptions;

/// How long a shard that has lost nothing may be without a leader before the command is refused.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const REVOCATION_NOTICE: &str =
    "shard 0 may lack a revocation, so every named token is revoked and must be created again";
const SETTINGS_NOTICE: &str = "shard 0 may lack the last changes of settings, so the retention of jobs is turned off; set it \
    again, and check `meshvm location list` and `meshvm feed list`";
const OPERATION_ID_NOTICE: &str = "shard 0 may lack the ids of operations and jobs, and a command with a lost id would run \
    again and could overwrite later writes; stop all clients that could repeat one, and add --forget-jobs";

#[derive(Args)]
pub(super) struct Arguments {
    /// Go ahead. Without this, the command only says what it would do
    #[arg(long)]
    accept_data_loss: bool,
    /// Go on even if the ids of jobs or operations may be lost, so that a command with such an id would run again
    #[arg(long, requires = "accept_data_loss")]
    forget_jobs: bool,
    /// How long to wait for the shards
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout: u32,
}

#[derive(Serialize)]
struct ShardReport {
    id: ShardId,
    /// `None` if no replica has any data.
    source_node: Option<NodeId>,
}

#[derive(Serialize)]
struct JobReport {
    id: String,
    finished_count: u64,
    unknown_count: u64,
    /// If not, further programs may have been launched.
    is_launch_complete: bool,
}

#[derive(Serialize)]
struct OperationReport {
    id: String,
    kind: OperationKind,
    url: Option<StorageUrl>,
}

#[derive(Serialize)]
struct Report {
    shards: Vec<ShardReport>,
    /// They keep their logs, which may lack the last writes.
    unconfirmed_shards: BTreeSet<ShardId>,
    /// The jobs that have programs without a result.
    jobs: Vec<JobReport>,
    /// The operations that the recovery has ended with an unknown outcome.
    operations: Vec<OperationReport>,
    restarted_feed_count: usize,
    has_forgotten_jobs: bool,
    has_forgotten_operations: bool,
    has_disabled_retention: bool,
    has_revoked_tokens: bool,
}

impl fmt::Display for ShardReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.source_node {
            Some(node) => {
                write!(formatter, "shard {} restarts from node {node}, and may lack its last writes", self.id)
            }
            None => write!(formatter, "shard {} restarts empty", self.id),
        }
    }
}

impl fmt::Display for OperationReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, kind, url } = self;
        let (id, url) = (id.escape_debug(), url.as_ref().map(|url| format!(" of {url}")).unwrap_or_default());
        write!(formatter, "operation {id}: the {kind}{url} is ended; its outcome is unknown, and no file was deleted")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.shards.iter().try_for_each(|shard| writeln!(formatter, "{shard}"))?;
        self.unconfirmed_shards.iter().try_for_each(|&shard| writeln!(formatter, "{}", describe_unconfirmed(shard)))?;
        for JobReport { id, finished_count, unknown_count, is_launch_complete } in &self.jobs {
            let (id, bound) = (id.escape_debug(), if *is_launch_complete { "" } else { "at least " });
            writeln!(
                formatter,
                "job {id}: {finished_count} results; the outcome of {bound}{unknown_count} programs is unknown"
            )?;
        }
        self.operations.iter().try_for_each(|operation| writeln!(formatter, "{operation}"))?;
        if self.restarted_feed_count > 0 {
            writeln!(formatter, "The feeds begin again here, and their earlier cursors are invalid.")?;
        }
        if self.has_forgotten_jobs {
            writeln!(formatter, "The ids of jobs may be lost. A `run` with such an id would run its programs again.")?;
        }
        if self.has_forgotten_operations {
            writeln!(
                formatter,
                "The ids of operations may be lost. A command with such an --operation-id would run again."
            )?;
        }
        if self.has_disabled_retention {
            writeln!(formatter, "{SETTINGS_NOTICE}")?;
        }
        if self.has_revoked_tokens {
            writeln!(formatter, "{REVOCATION_NOTICE}")?;
        }
        write!(formatter, "The cluster is recovered. No program of an earlier job will run.")
    }
}

fn describe_unconfirmed(shard: ShardId) -> String {
    format!("shard {shard} is unconfirmed, and lacks its last writes if a disk is an old copy")
}

pub(super) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<()> {
    block_on(async {
        let deadline = Instant::now() + Duration::from_secs(arguments.timeout.into());
        let transport = RecoveryClient { client: options.connect().await?, deadline };
        let plan = create_plan(&transport).await?;
        let shards = plan.survivors.iter().map(|survivor| ShardReport {
            id: survivor.state.shard,
            source_node: (survivor.state.last_entry.1 > 0).then_some(survivor.node),
        });
        let shards: Vec<_> = shards.collect();
        let unconfirmed_shards: BTreeSet<_> = plan.unconfirmed_leaders.iter().map(|leader| leader.shard).collect();
        let lines =
            shards.iter().map(ToString::to_string).chain(unconfirmed_shards.iter().copied().map(describe_unconfirmed));
        let credentials = transport.client.options().credentials.as_ref();
        let catalog_epoch = plan.find_restarted_catalog_epoch();
        let has_revoked_tokens = credentials.is_some() && catalog_epoch.is_some();
        let lines =
            lines.chain(catalog_epoch.iter().flat_map(|_| [SETTINGS_NOTICE, OPERATION_ID_NOTICE].map(str::to_owned)));
        let lines = lines.chain(has_revoked_tokens.then(|| REVOCATION_NOTICE.to_owned()));
        let own_hash = credentials.map(|credentials| hash_token(&credentials.get_token()));
        let has_named_token = transport.client.map().tokens.valid.iter().any(|token| Some(token.hash) == own_hash);
        ensure!(
            !(has_revoked_tokens && has_named_token),
            "nothing was changed; this recovery revokes every named token, so run it with the cluster's own"
        );
        ensure!(
            arguments.accept_data_loss,
            "nothing was changed; with --accept-data-loss, every unfinished program of the cluster is abandoned{}",
            lines.map(|line| format!("\n  {line}")).collect::<String>()
        );
        ensure!(catalog_epoch.is_none() || arguments.forget_jobs, "nothing was changed, because {OPERATION_ID_NOTICE}");
        let has_forgotten_jobs = plan.execute(&transport, arguments.forget_jobs).await?;
        // The recovery cannot be repeated, so no error may suppress its report.
        let jobs = list_affected_jobs(&transport.client).await.unwrap_or_else(|error| {
            eprintln!("warning: the report lists no jobs, because {error}");
            Vec::new()
        });
        let operations = list_ended_operations(&transport.client, catalog_epoch).await.unwrap_or_else(|error| {
            eprintln!("warning: the report lists no operations, because {error}");
            Vec::new()
        });
        let restarted_feed_count = transport.client.settle_feeds().await.unwrap_or_else(|error| {
            eprintln!("warning: the feeds may still be starting, because {error}");
            0
        });
        options.print_report(&Report {
            shards,
            unconfirmed_shards,
            jobs,
            operations,
            restarted_feed_count,
            has_forgotten_jobs,
            has_forgotten_operations: catalog_epoch.is_some(),
            has_disabled_retention: catalog_epoch.is_some(),
            has_revoked_tokens,
        })?;
        if let Err(error) = transport.client.repeat_purges(&plan.list_restarted_shards()).await {
            eprintln!("warning: the restarted shards may keep data of deleted jobs, because {error}");
        }
        Ok(())
    })
}

async fn create_plan(transport: &RecoveryClient) -> Result<RecoveryPlan> {
    let deadline = transport.deadline.min(Instant::now() + ELECTION_TIMEOUT);
    loop {
        let checked_plan = async {
            let plan = RecoveryPlan::create(transport, transport.client.map().clone()).await?;
            plan.check_catalog_release(transport).await.map(|()| plan)
        };
        match checked_plan.await {
            Err(RecoveryError::ShardNotReady { .. }) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
            Err(error @ RecoveryError::NothingToRecover) => {
                bail!("{error}{}", describe_earlier_recoveries(&transport.client).await)
            }
            plan => return Ok(plan?),
        }
    }
}

/// A command that is killed after it has restarted shard 0 has completed the recovery, but has printed no report.
async fn describe_earlier_recoveries(client: &Client) -> String {
    if Incarnation::from_number(client.map().version) == Incarnation::default() {
        return String::new();
    }
    let operation_lines = match list_ended_operations(client, Some(Epoch(0))).await {
        Ok(operations) => operations.iter().map(|operation| format!("\n  {operation}")).collect(),
        Err(error) => format!("\n  its operations are not listed, because {error}"),
    };
    format!(
        "\nAn earlier recovery has restarted shard 0, which turns the retention of jobs off; check `meshvm job retention`, \
         `meshvm location list` and `meshvm feed list`{operation_lines}"
    )
}

async fn list_ended_operations(client: &Client, catalog_epoch: Option<Epoch>) -> Result<Vec<OperationReport>> {
    let Some(first_epoch) = catalog_epoch else { return Ok(Vec::new()) };
    let operations = client.list_recovered_operations(first_epoch).await?.into_iter();
    Ok(operations
        .map(|status| OperationReport { id: status.operation_id, kind: status.kind, url: status.url })
        .collect())
}

async fn list_affected_jobs(client: &Client) -> Result<Vec<JobReport>> {
    let mut reports = Vec::new();
    let jobs = client.list_job_records().await?;
    for job in jobs.into_iter().filter(|job| job.phase < JobPhase::Deleting && job.retried_job.is_none()) {
        let status = match client.get_job_status(&job.name).await {
            Ok(status) if status.phase < JobPhase::Deleting => status.counts,
            Ok(_) | Err(ClientError::Refused(RequestError::JobDeleted)) => continue,
            Err(error) => return Err(error.into()),
        };
        let (finished_count, unknown_count, is_launch_complete) =
            (status.finished_count, status.unknown_count, status.is_launch_complete);
        if unknown_count > 0 || !is_launch_complete {
            reports.push(JobReport { id: job.name, finished_count, unknown_count, is_launch_complete });
        }
    }
    Ok(reports)
}
