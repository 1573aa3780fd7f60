//! The commands that only read a job, while a job round runs it and while it deletes it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use meshvm_client::{CallOptions, Client, ClientError, JobFilter, JobOutcome, JobQuery};
use meshvm_protocol::{RequestError, Status};
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::json;

use super::Context;
use super::command::CommandError;
use super::job_rounds::{JobRound, LaunchKind, read_job_results};
use crate::Violation;
use crate::violation::require;

const INSPECTION_DELAY_MAX: Duration = Duration::from_millis(100);
const INSPECTION_COUNT: usize = 3;

#[derive(Clone, Copy, Debug)]
enum Inspection {
    Results,
    Status,
    List,
    Trace,
    Profile,
    Groups,
    Source,
    ResultInputs,
    Call,
}

impl Inspection {
    /// A call is twice as likely as the others, because it takes the most steps to find the latest result.
    const ALL: [Self; 10] = [
        Self::Results,
        Self::Status,
        Self::List,
        Self::Trace,
        Self::Profile,
        Self::Groups,
        Self::Source,
        Self::ResultInputs,
        Self::Call,
        Self::Call,
    ];

    /// Returns the answer if it contradicts that the latest program of each id of `round` has completed.
    async fn find_contradiction(
        self,
        client: &Client,
        round: &JobRound,
        job_id: &str,
        program_id: &str,
        is_undone: bool,
    ) -> Result<Option<String>, ClientError> {
        fn describe_unless<T: std::fmt::Debug>(answer: T, is_expected: impl Fn(&T) -> bool) -> Option<String> {
            (!is_expected(&answer)).then(|| format!("{answer:?}"))
        }
        let program_count = round.list_ids().count() as u64;
        Ok(match self {
            Self::Results => {
                describe_unless(read_job_results(client, job_id).await?, |statuses| *statuses == round.list_completed())
            }
            Self::Status => describe_unless(client.get_job_status(job_id).await?, |status| {
                // The status of a job that is being deleted counts what is left of it.
                status.phase >= meshvm_protocol::JobPhase::Deleting
                    || status.counts.status_counts == BTreeMap::from([(Status::Completed, program_count)])
            }),
            Self::List => {
                let filter = JobFilter { prefix: Some(job_id.to_owned()), ..Default::default() };
                let list = client.list_jobs(&JobQuery { filter, ..Default::default() }).await?;
                describe_unless(list.jobs.into_iter().find(|job| job.id == job_id), |job| {
                    use JobOutcome::{Completed, Deleting, Unavailable, Undone};
                    let expected = [if is_undone { Undone } else { Completed }, Deleting, Unavailable];
                    job.as_ref().is_none_or(|job| expected.contains(&job.outcome))
                })
            }
            Self::Trace => describe_unless(client.trace_program(job_id, program_id).await?, |trace| {
                trace.status == Some(Status::Completed) && trace.position.is_none()
            }),
            Self::Profile => describe_unless(client.profile_job(job_id).await?, |profile| {
                profile.finished_count >= program_count && profile.running_count + profile.queued_count == 0
            }),
            Self::Groups => describe_unless(client.group_results(job_id).await?.groups, |groups| {
                groups.iter().map(|group| (group.status, group.program_count)).eq([(Status::Completed, program_count)])
            }),
            Self::Source => describe_unless(client.get_job_source(job_id).await?.source, |text| {
                *text == round.build_source().source
            }),
            Self::ResultInputs if is_undone => {
                client.read_result_inputs(job_id, false).await.ok().map(|_| "accepted".to_owned())
            }
            Self::ResultInputs => {
                let inputs = client.read_result_inputs(job_id, false).await?;
                describe_unless(inputs.count_programs(), |&count| count == Some(program_count))
            }
            Self::Call => {
                let (options, input) =
                    (CallOptions { job_id: job_id.to_owned(), ..Default::default() }, json!({"partition": program_id}));
                let batch = client.call_program(&options, program_id.to_owned(), input.to_string().as_bytes()).await?;
                describe_unless(batch.programs[0].outcome.status, |&status| status == Status::Completed)
            }
        })
    }
}

impl Context {
    fn choose_program(&self, round: &JobRound) -> String {
        // Every second program fails at first.
        let (skipped_count, step) = if self.draw_bool(0.6) { (1, 2) } else { (0, 1) };
        round
            .list_ids()
            .skip(skipped_count)
            .step_by(step)
            .choose(&mut self.get_scheduler().random)
            .expect("a round has programs")
    }

    /// Traces a program and profiles the job while it runs.
    pub(super) async fn watch_round(&self, round: &JobRound) -> Result<(), Violation> {
        if round.kind == LaunchKind::Unnamed || self.draw_bool(0.5) {
            return Ok(());
        }
        self.wait_for_job(&round.name).await?;
        let (program_id, command) = (self.choose_program(round), self.prepare_command(format!("watch {}", round.name)));
        let watch = async |client: Client| {
            let (status, trace) = (client.get_job_status(&round.name), client.trace_program(&round.name, &program_id));
            futures::try_join!(status, trace, client.profile_job(&round.name))
        };
        let (status, trace, _) = match command.attempt(watch).await {
            Ok(Some(answers)) => answers,
            Ok(None) | Err(CommandError { cause: ClientError::ProgramNotFound { .. }, .. }) => return Ok(()),
            Err(error) => return Err(error.into()),
        };
        let is_plausible = status.counts.finished_count <= status.counts.launched_count
            && status.counts.launched_count <= round.list_ids().count() as u64
            && trace.status.is_some() != trace.position.is_some()
            && trace.stops.is_sorted_by(|earlier, later| earlier.index < later.index);
        require!(is_plausible, CommandsKeepPromises, "{round:?} has {status:?} and {trace:?}");
        Ok(())
    }

    /// Runs random inspections of a job whose programs have all completed. During its deletion, they may be refused.
    pub(super) async fn inspect_round(
        &self,
        round: &JobRound,
        job_id: &str,
        is_deleted: bool,
    ) -> Result<(), Violation> {
        let inspections = Inspection::ALL.choose_multiple(&mut self.get_scheduler().random, INSPECTION_COUNT);
        let inspect = async |&inspection: &Inspection| {
            self.sleep_randomly(INSPECTION_DELAY_MAX).await;
            let (program_id, name) = (self.choose_program(round), format!("{inspection:?} of {job_id}"));
            let find = async |client: Client| {
                inspection.find_contradiction(&client, round, job_id, &program_id, is_deleted && round.is_undone).await
            };
            let mut command = self.prepare_command(&name);
            if is_deleted {
                command.pause_probability = 0.8;
            }
            let answer = match command.attempt(find).await {
                Err(CommandError {
                    cause: ClientError::Refused(RequestError::JobDeleted | RequestError::JobUndone),
                    ..
                }) if is_deleted => None,
                answer => answer?.flatten(),
            };
            require!(answer.is_none(), CommandsKeepPromises, "{name} is {answer:?} for {program_id} of {round:?}");
            Ok(())
        };
        try_join_all(inspections.map(inspect)).await.map(drop)
    }
}
