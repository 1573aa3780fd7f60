//! The client that runs and undoes a pipeline (see `meshvm_serializability::undo_pipeline`).

use futures::future::try_join;
use meshvm_serializability::undo_pipeline::{Records, UndoPipeline};

use super::Context;
use crate::Violation;
use crate::violation::{require, violation};

impl Context {
    pub(super) async fn run_undo_pipeline(&self, prefix: &str) -> Result<(), Violation> {
        let pipeline = UndoPipeline::generate(prefix, &mut self.get_scheduler().random);
        let read_records =
            async || Ok::<_, Violation>(Records::from_iter(self.read_values(&pipeline.partitions).await?));
        let mut stages = Vec::new();
        for (index, plan) in pipeline.stages.iter().enumerate() {
            if index == pipeline.import_index {
                self.import_values(pipeline.list_imported_records()).await?;
            }
            stages.push((&plan.name, read_records().await?));
            self.run_undo_job(plan).await?;
        }
        // This stores a plan with conflicts, which the later undos must remove.
        self.undo_job(stages[0].0, true).await?;
        let mut kept_jobs = Vec::new();
        for (index, (job, before)) in stages.iter().enumerate().rev() {
            let undo = || self.undo_job(job, false);
            let (first, second) = try_join(undo(), undo()).await?;
            require!(first == second, UndoIsExact, "two undos of stage {index} report {first:?} and {second:?}");
            let outcome = pipeline.check_undo(index, first.1, before, &read_records().await?);
            outcome.map_err(|description| violation!(UndoIsExact, "{prefix}: {description}"))?;
            if self.choose_item(&[false, true]) {
                self.delete_job(job).await?;
            } else {
                kept_jobs.push(job);
            }
        }
        futures::future::try_join_all(kept_jobs.into_iter().map(|job| self.delete_job(job))).await.map(drop)
    }
}
