//! The client that runs rounds of the undo workload (see `meshvm_serializability::undo`) until the faults end.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{try_join, try_join_all, try_join3};
use meshvm_protocol::{
    Author, Budget, CatalogRequest, CatalogResponse, HistoryRequest, HistoryResponse, JobDefinition, JobEvent,
    JobNumber, JobPhase, JobRequest, JobResponse, Launch, Placement, ProgramIdBlock, Record, RecordCursor, RecordQuery,
    Response, ShardId, ShardRequest, UndoMode, UndoRequest, WriteEffect,
};
use meshvm_serializability::undo::{Change, RecordName, UndoJob, UndoOutcome, UndoRound, build_source};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::Value;

use super::{Context, reject_response};
use crate::violation::{require, violation};
use crate::workload::encode_document;
use crate::{Scenario, Violation};

const POLL_INTERVAL_MAX: Duration = Duration::from_millis(50);
const SPIN_COUNT: u32 = 3000;

/// The plain module, then the atomic one.
static MODULES: LazyLock<[Bytes; 2]> = LazyLock::new(|| {
    [false, true].map(|is_atomic| meshvm_compiler::compile(&build_source(is_atomic)).expect("undo.py compiles").into())
});

fn decode_document(document: Bytes) -> Value {
    let mut json = Vec::new();
    meshvm_document::write_json(&document, &mut json)
        .ok()
        .and_then(|()| serde_json::from_slice(&json).ok())
        .unwrap_or_default()
}

fn convert_name(RecordCursor { partition, key }: RecordCursor) -> RecordName {
    RecordName { partition, key }
}

impl Context {
    pub(super) async fn run_undo_rounds(&self, scenario: &Scenario) -> Result<(), Violation> {
        for round_index in
            (0..).take_while(|&index| scenario.has_undo_rounds && (index == 0 || self.get_time() < scenario.heal_time))
        {
            let round = {
                let random = &mut self.get_scheduler().random;
                UndoRound::generate(&format!("undo{round_index}-"), random.random_range(1..8), SPIN_COUNT, random)
            };
            try_join(self.run_undo_round(&round), self.run_undo_pipeline(&format!("pipeline{round_index}-"))).await?;
            self.history.borrow_mut().undo_count += 1;
        }
        Ok(())
    }

    async fn run_undo_round(&self, round: &UndoRound) -> Result<(), Violation> {
        let jobs = [&round.faulty_job, &round.concurrent_job, &round.rewriting_job, &round.racing_job];
        let creations = try_join_all(jobs.map(|job| self.create_undo_job(job)));
        let (jobs, ()) = try_join(creations, self.import_values(round.list_initial_records())).await?;
        let [faulty, concurrent, rewriting, racing] = &jobs[..] else { unreachable!("there are four jobs") };
        let steps = async {
            self.run_undo_job(faulty).await?;
            let changes = self.read_changes(faulty.number).await?;
            if self.choose_item(&[false, true]) {
                self.send_undo(faulty.number, UndoMode::DryRun).await?;
            }
            try_join(self.run_undo_job(rewriting), self.import_values(round.list_imported_records())).await?;
            if self.choose_item(&[false, true]) {
                self.delete_undo_job(rewriting).await?;
            }
            self.await_results(ShardRequest::Jobs(JobRequest::CloseJob { job: faulty.number })).await?;
            let undo_later = async || {
                self.sleep_randomly(Duration::from_millis(self.choose_item(&[10, 100, 1000]))).await;
                self.send_undo(faulty.number, UndoMode::Revert).await
            };
            let (first, second, ()) = try_join3(undo_later(), undo_later(), self.run_undo_job(racing)).await?;
            let changed_count = BTreeSet::from_iter(changes.iter().map(|change| &change.record)).len();
            require!(
                first == second && first.0 as usize + first.1.len() == changed_count,
                UndoIsExact,
                "two undos of {changed_count} records report {first:?} and {second:?}"
            );
            Ok(UndoOutcome { changes, conflicts: first.1, final_records: Vec::new() })
        };
        let (mut outcome, ()) = try_join(steps, self.run_undo_job(concurrent)).await?;
        outcome.final_records = self.read_values(&round.partitions).await?;
        round.check_outcome(&outcome).map_err(|description| violation!(UndoIsExact, "{description}"))?;
        try_join_all(jobs.iter().map(|job| self.delete_undo_job(job))).await.map(drop)
    }

    pub(super) async fn read_values(&self, partitions: &[String]) -> Result<Vec<(RecordName, Value)>, Violation> {
        let mut values = Vec::new();
        for partition in partitions {
            let query = RecordQuery::for_partition(partition, "", None, None);
            for Record { partition, key, value } in
                self.read_records(self.map.locate_partition(partition), query).await?
            {
                values.push((RecordName { partition, key }, decode_document(value)));
            }
        }
        Ok(values)
    }

    pub(super) fn choose_item<T: Copy>(&self, items: &[T]) -> T {
        *items.choose(&mut self.get_scheduler().random).expect("there are items")
    }

    pub(super) async fn import_values(&self, values: Vec<(RecordName, Value)>) -> Result<(), Violation> {
        let encode_record =
            |(RecordName { partition, key }, value)| Record { partition, key, value: encode_document(&value) };
        let records: Vec<_> = values.into_iter().map(encode_record).collect();
        let partitions = records.chunk_by(|first, second| first.partition == second.partition);
        try_join_all(partitions.map(|records| self.import_records(records.to_vec()))).await.map(drop)
    }

    pub(super) async fn create_undo_job<'a>(&self, plan: &'a UndoJob) -> Result<CreatedJob<'a>, Violation> {
        let definition = JobDefinition {
            module: MODULES[usize::from(plan.is_atomic)].clone(),
            budget: Budget::default(),
            placement: self.choose_item(&[Placement::Auto, Placement::Move, Placement::Fetch]),
            max_attempts: None,
        };
        let request = ShardRequest::Catalog(CatalogRequest::CreateJob {
            name: plan.name.clone(),
            definition: definition.clone(),
            created_at_ms: 0,
        });
        match self.call_shard(ShardId::METADATA, request).await {
            Response::Catalog(CatalogResponse::Job(record)) => {
                Ok(CreatedJob { plan, number: record.number, definition })
            }
            response => Err(reject_response("CreateJob", &response)),
        }
    }

    pub(super) async fn run_undo_job(&self, job: &CreatedJob<'_>) -> Result<(), Violation> {
        let launches = job.plan.iter_inputs().map(async |(id, input)| {
            let home = self.map.locate_program(job.number, &id);
            let (definition, launches) =
                (Some(job.definition.clone()), vec![Launch::new(id, &encode_document(&input))]);
            let request = ShardRequest::Jobs(JobRequest::Launch {
                job: job.number,
                definition,
                launches,
                run_id: None,
                planned_count: 0,
            });
            match self.call_shard(home, request).await {
                Response::Jobs(JobResponse::Launched { .. }) => Ok(()),
                response => Err(reject_response("Launch", &response)),
            }
        });
        try_join_all(launches).await?;
        self.await_results(ShardRequest::Jobs(JobRequest::GetJobProgress { job: job.number })).await
    }

    /// Repeats `request` on each shard until all programs with that home have finished.
    pub(super) async fn await_results(&self, request: ShardRequest) -> Result<(), Violation> {
        let waits = self.map.data_shards().map(async |shard| {
            loop {
                let progress = self.get_progress(shard, request.clone()).await?;
                if progress.finished_count() == progress.launched_count {
                    return Ok(());
                }
                self.sleep_randomly(POLL_INTERVAL_MAX).await;
            }
        });
        try_join_all(waits).await.map(drop)
    }

    pub(super) async fn delete_undo_job(&self, job: &CreatedJob<'_>) -> Result<(), Violation> {
        self.await_results(ShardRequest::Jobs(JobRequest::CloseJob { job: job.number })).await?;
        let purges = self.map.data_shards().map(async |shard| {
            match self.call_shard(shard, ShardRequest::Jobs(JobRequest::PurgeJob { job: job.number })).await {
                Response::Done => Ok(()),
                response => Err(reject_response("PurgeJob", &response)),
            }
        });
        try_join_all(purges).await?;
        let request = ShardRequest::Catalog(CatalogRequest::UpdateJob {
            name: job.plan.name.clone(),
            event: JobEvent::Advance(JobPhase::Deleted),
        });
        match self.call_shard(ShardId::METADATA, request).await {
            Response::Catalog(CatalogResponse::Job(_)) => Ok(()),
            response => Err(reject_response("UpdateJob", &response)),
        }
    }

    /// Returns the number of reverted records, and the conflicts.
    pub(super) async fn send_undo(&self, job: JobNumber, mode: UndoMode) -> Result<(u64, Vec<RecordName>), Violation> {
        let undos = self.map.data_shards().map(async |shard| {
            let (mut pages, mut start_after) = (Vec::new(), None);
            loop {
                let request = UndoRequest {
                    jobs: vec![job],
                    mode,
                    start_after,
                    page_bytes: self.choose_item(&[1, 1500, 1 << 20]),
                };
                let response = self
                    .call_shard(shard, ShardRequest::Jobs(JobRequest::History(HistoryRequest::Undo(request))))
                    .await;
                let Response::Jobs(JobResponse::History(HistoryResponse::Undo(page))) = response else {
                    return Err(reject_response("Undo", &response));
                };
                pages.push((page.reverted_count, page.conflicts));
                if !page.has_more {
                    return Ok(pages);
                }
                start_after = page.last_record;
            }
        });
        let (counts, conflicts): (Vec<_>, Vec<_>) = try_join_all(undos).await?.into_iter().flatten().unzip();
        Ok((counts.into_iter().sum(), conflicts.into_iter().flatten().map(convert_name).collect()))
    }

    /// One page holds the ids or the changes that a shard has of a job of this workload.
    async fn read_changes(&self, job: JobNumber) -> Result<Vec<Change>, Violation> {
        let requests = [
            HistoryRequest::ReadProgramIds { job, start_after: None },
            HistoryRequest::ReadWrites { jobs: vec![job], cursor: Bytes::new(), is_finished: true },
        ];
        let calls = self.map.data_shards().flat_map(|shard| {
            requests.clone().map(|request| self.call_shard(shard, ShardRequest::Jobs(JobRequest::History(request))))
        });
        let (mut ids, mut writes) = (Vec::new(), Vec::new());
        for response in futures::future::join_all(calls).await {
            match response {
                Response::Jobs(JobResponse::History(HistoryResponse::ProgramIds(blocks))) => ids.extend(blocks),
                Response::Jobs(JobResponse::History(HistoryResponse::Writes { blocks, next_cursor: None })) => {
                    writes.extend(blocks.into_iter().flat_map(|block| block.writes))
                }
                response => return Err(reject_response("History", &response)),
            }
        }
        ids.sort_by_key(|block| block.first_program);
        let changes = writes.into_iter().filter_map(|write| {
            let (Author::Program(program), WriteEffect::Changed { before, after }) = (write.author, write.effect)
            else {
                return None;
            };
            let (id, record) = (ProgramIdBlock::find_id(&ids, program)?.to_owned(), convert_name(write.record));
            Some(Change { id, record, before: before.map(decode_document), after: after.map(decode_document) })
        });
        Ok(changes.collect())
    }
}

pub(super) struct CreatedJob<'a> {
    plan: &'a UndoJob,
    pub number: JobNumber,
    definition: JobDefinition,
}
