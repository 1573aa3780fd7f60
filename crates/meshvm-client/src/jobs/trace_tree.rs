//! The children of `map_parallel` in the trace of their parent.

use meshvm_protocol::{
    ChildSummary, JobNumber, JobRequest, JobResponse, ProgramPath, Response, ShardId, ShardRequest, Status,
    TraceRequest, TraceResponse, TreeRequest, Usage,
};
use serde::Serialize;

use crate::{Client, ClientError, Result};

/// No further children are expanded once a trace lists this many descendants.
const DESCENDANT_COUNT_MAX: usize = 300;

/// One call of `map_parallel`.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct TracedFork {
    pub call_index: u32,
    pub child_count: u32,
}

#[derive(Clone, Debug, Serialize)]
pub struct TracedChild {
    /// [`Client::trace_program`] accepts it.
    pub id: String,
    /// `None` until the child has ended, like `usage`.
    pub status: Option<Status>,
    pub error_type: Option<String>,
    /// Includes its own children.
    #[serde(flatten)]
    pub usage: Option<Usage>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub children: Vec<TracedChild>,
}

impl Client {
    pub(crate) async fn send_tree_request(
        &self,
        job: JobNumber,
        home: ShardId,
        request: TreeRequest,
    ) -> Result<TraceResponse> {
        match self.send_request(home, ShardRequest::Jobs(JobRequest::Trace(job, TraceRequest::Tree(request)))).await? {
            Response::Jobs(JobResponse::Trace(response)) => Ok(response),
            _ => Err(ClientError::unexpected_response("a part of a tree")),
        }
    }

    pub(crate) async fn list_descendants(&self, job: JobNumber, parent: &ProgramPath) -> Result<Vec<TracedChild>> {
        self.list_children(job, parent, &mut 0).await
    }

    /// Adds the number of programs that it returns to `listed_count`.
    async fn list_children(
        &self,
        job: JobNumber,
        parent: &ProgramPath,
        listed_count: &mut usize,
    ) -> Result<Vec<TracedChild>> {
        let (home, request) =
            (self.map().locate_program(job, &parent.root_id), TreeRequest::ListChildren(parent.clone()));
        let TraceResponse::Children(summaries) = self.send_tree_request(job, home, request).await? else {
            return Err(ClientError::unexpected_response("a list of children"));
        };
        *listed_count += summaries.len();
        let mut traced = Vec::new();
        for ChildSummary { position, ending, error_type, has_children } in summaries {
            let (path, (status, usage), mut children) = (parent.join(position), ending.unzip(), Vec::new());
            if has_children && *listed_count < DESCENDANT_COUNT_MAX {
                children = Box::pin(self.list_children(job, &path, listed_count)).await?;
            }
            traced.push(TracedChild { id: path.to_string(), status, error_type, usage, children });
        }
        Ok(traced)
    }
}
