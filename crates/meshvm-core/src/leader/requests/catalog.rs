//! Dispatches the requests to the job catalog.

use meshvm_protocol::{CLUSTER_VERSION_5, CatalogRequest, JobNumber, SpaceUse, SubmissionRequest};

use crate::context::Context;
use crate::error::create_busy_error;
use crate::io::RequestId;
use crate::leader::Leader;
use crate::leader::failure::{Failure, check_disk_space};
use crate::leader::jobs::{LeaderProcess, decide_catalog_request, decide_definition_request};
use crate::leader::tail::StoredRestore;
use crate::state::Shard;

impl Leader {
    pub(super) fn handle_catalog_request(
        &mut self,
        id: RequestId,
        request: CatalogRequest,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        StoredRestore::check_catalog_request(&self.tail.read(shard), &request)?;
        let unmeasured_time = context.now - self.last_age_measurement;
        if matches!(request, CatalogRequest::MeasureJobAges(_)) {
            if context.cluster_version < CLUSTER_VERSION_5 {
                return Err(Failure::Immediate(create_busy_error(format!(
                    "cluster version {CLUSTER_VERSION_5} is not active"
                ))));
            }
            self.last_age_measurement = context.now;
        }
        let process = LeaderProcess { boot_id: context.boot_id, unmeasured_time, history: context.get_history_id() };
        let may_add_job = matches!(
            request,
            CatalogRequest::CreateJob { .. } | CatalogRequest::Submission { request: SubmissionRequest::Open(_), .. }
        );
        let (writes, response) = decide_catalog_request(request, process, shard, &self.tail.read(shard))?;
        if may_add_job && !writes.is_empty() {
            check_disk_space(shard.id, SpaceUse::Programs, context)?;
        }
        self.tail.preserve_catalog(&writes, shard, context)?;
        Ok(self.tail.write_and_respond(writes, id, response, shard, context)?)
    }

    pub(super) fn handle_definition_request(
        &mut self,
        id: RequestId,
        job: JobNumber,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        StoredRestore::check_job_read(&self.tail.read(shard))?;
        let (writes, response) = decide_definition_request(job, shard, &self.tail.read(shard))?;
        self.tail.preserve_catalog(&writes, shard, context)?;
        Ok(self.tail.write_and_respond(writes, id, response, shard, context)?)
    }
}
