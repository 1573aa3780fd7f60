//! Programs of several jobs in the lockstep cluster, and the workers that run their long stops.

use std::cell::RefCell;
use std::num::NonZeroU32;

use meshvm_compiler::Entry;
use meshvm_protocol::{Budget, JobDefinition, JobNumber, JobRequest, JobResponse, Launch, Outcome, Placement};
use serde_json::{Value, json};

use super::*;
use crate::workload::encode_document;

pub(super) const DATA_SHARD: ShardId = ShardId(1);
pub(super) const HOME: ShardId = ShardId(2);

impl Cluster {
    /// Launches `program_count` programs whose `main` has `body`. Their variables `data` and `home` name a partition of
    /// `DATA_SHARD` and of `HOME`.
    pub(super) fn launch_job(&mut self, job: u64, program_count: usize, decorator: &str, body: &str) {
        self.launch_job_at(HOME, job, program_count, decorator, body);
    }

    /// `header` is the code before `def main`.
    pub(super) fn launch_job_at(&mut self, home: ShardId, job: u64, program_count: usize, header: &str, body: &str) {
        self.launch_job_with_limits(home, job, program_count, header, body, (Budget::default(), None));
    }

    pub(super) fn launch_job_with_limits(
        &mut self,
        home: ShardId,
        job: u64,
        program_count: usize,
        header: &str,
        body: &str,
        (budget, max_attempts): (Budget, Option<NonZeroU32>),
    ) {
        let source = format!(
            "from meshvm import add, atomic, delete, get, hop, put, scan\n{header}\ndef main(request):\n    \
             data, home = request\n    {}\n",
            body.trim().replace('\n', "\n    ")
        );
        let input = encode_document(&json!([DATA_SHARD, HOME].map(|shard| self.find_partition(shard))));
        let (map, number) = (self.build_map(), JobNumber(job));
        let ids = (0..).map(|index| format!("i{index}")).filter(|id| map.locate_program(number, id) == home);
        let mut request = self.build_launch(home, "def main(request): pass", &Value::Null);
        if let ShardRequest::Jobs(JobRequest::Launch { job, definition, launches, .. }) = &mut request {
            let module = meshvm_compiler::compile(&source).unwrap().into();
            let compile_combiner =
                || meshvm_compiler::compile_entry(&source, &Default::default(), "null", Entry::Combine).unwrap().into();
            let (placement, combiner) = (Placement::Move, header.contains("def combine").then(compile_combiner));
            (*job, *definition) = (number, Some(JobDefinition { module, budget, placement, max_attempts, combiner }));
            *launches = ids.take(program_count).map(|id| Launch::new(id, &input)).collect();
        }
        let response = self.call_shard(home, request);
        assert!(matches!(response, Response::Jobs(JobResponse::Launched { .. })), "Launch returned {response:?}");
    }

    /// Runs the long stops that have started so far to their end.
    pub(super) fn run_tasks(&mut self) {
        for member in &mut self.members {
            let Some(node) = member.node.as_mut().map(RefCell::new) else { continue };
            for task in member.tasks.drain(..) {
                let result = task.run(|request| node.borrow_mut().read_page(request).unwrap());
                node.borrow_mut().handle(Timestamp(self.now), Input::TaskFinished(Box::new(result))).unwrap();
            }
        }
    }

    #[track_caller]
    pub(super) fn run_until_result_count(&mut self, result_count: u64) {
        self.run_until(|cluster| cluster.sum_counter("results_committed") >= result_count, |_, _, _| true);
    }

    /// Like `run_until_result_count`, with workers.
    #[track_caller]
    pub(super) fn finish_programs(&mut self, result_count: u64) {
        let is_done = |cluster: &Self| cluster.sum_counter("results_committed") >= result_count;
        while !is_done(self) {
            let has_tasks = |cluster: &Self| cluster.members.iter().any(|member| !member.tasks.is_empty());
            self.run_until(|cluster| is_done(cluster) || has_tasks(cluster), |_, _, _| true);
            self.run_tasks();
        }
    }

    /// Returns the first outcome of `job` at `HOME`.
    pub(super) fn read_outcome(&mut self, job: u64) -> Outcome {
        let response =
            self.call_shard(HOME, ShardRequest::Jobs(JobRequest::ReadResults { job: JobNumber(job), first_index: 0 }));
        let Response::Jobs(JobResponse::Results(results, _)) = response else {
            panic!("ReadResults returned {response:?}")
        };
        results[0].unpack_outcome().unwrap()
    }
}
