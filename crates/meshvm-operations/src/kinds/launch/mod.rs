//! `run --partitions` and `run --inputs URL`: the shards record the ids of a submission, and then launch its programs. See
//! `docs/architecture/sweeps.md`.

pub(super) mod files;
pub(super) mod partitions;
mod parts;

use meshvm_client::{LaunchPlan, LaunchSettings, LaunchSummary, NewCounts};
use meshvm_protocol::RequestError;

use self::parts::OpenSubmission;
use crate::coordinator::Coordinator;
use crate::error::{Error, Result};

pub(super) async fn coordinate(coordinator: &Coordinator) -> Result<LaunchSummary> {
    let (plan, client): (LaunchPlan, _) = (coordinator.parse_plan()?, &coordinator.client);
    let LaunchSettings { job_id, job: number, .. } = plan.settings.clone();
    let job = client.get_numbered_job(&job_id, number).await?;
    let submission = client.find_submission(&job_id, plan.key).await?;
    let submission = submission.ok_or_else(|| Error::permanent(RequestError::JobLost(job_id.clone())))?;
    let definition = client.find_definition(number).await?.ok_or_else(|| Error::permanent(RequestError::JobDeleted))?;
    let mut open = OpenSubmission { plan, definition, submission };
    let outputs = match coordinator.operation.definition.url {
        Some(_) => files::launch_files(coordinator, &mut open).await?,
        None => partitions::launch_partitions(coordinator, &mut open).await?,
    };
    client.close_submission(&job, open.plan.key).await?;

    // Each response of a home has its count for all parts.
    let mut new_counts = NewCounts::new();
    for (home, count) in outputs.into_iter().flatten() {
        new_counts.entry(home).and_modify(|known| *known = count.max(*known)).or_insert(count);
    }
    Ok(LaunchSummary { job_id, program_count: open.count_programs(), new_count: new_counts.values().sum() })
}
