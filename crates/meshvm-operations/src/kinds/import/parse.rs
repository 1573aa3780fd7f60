//! The first phase of an import: a task parses one split, and keeps its rows on its node.

use meshvm_client::{ImportPlan, LaunchPlan};
use meshvm_formats::{FormatError, Source};
use meshvm_protocol::{ErrorKind, NodeId, OperationKind};
use serde::{Deserialize, Serialize};

use super::objects::ObjectReader;
use super::shard_rows::SplitCopy;
use super::splits::{Boundary, Split};
use super::stager::Stager;
use crate::error::{Error, Result};
use crate::kinds::datasets::{generate_blocks, parse_dataset};
use crate::store::InputFile;
use crate::task::{Task, TaskContext};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ParseSplit {
    pub(super) split_index: u32,
    pub(super) split: Split,
    /// A guess, until the coordinator has compared it with the end of the previous split.
    pub(super) start: Boundary,
    pub(super) preferred_node: Option<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ParsedSplit {
    pub(super) copy: SplitCopy,
    pub(super) row_count: u64,
    pub(super) end: Boundary,
}

impl Task for ParseSplit {
    const NAME: &str = "parse-split";
    const MEMORY_BYTES: usize = 48 << 20;
    /// The error describes the first invalid row. It does not fail the task, because it may follow from a wrong `start`, and
    /// an earlier split may have another.
    type Output = Result<ParsedSplit, String>;

    fn get_preferred_node(&self) -> Option<NodeId> {
        self.preferred_node
    }

    async fn run(self, context: &TaskContext) -> Result<Self::Output> {
        let (mut plan, has_inputs) = match context.operation.definition.kind {
            OperationKind::InputCheck => (ImportPlan { options: context.parse_plan()?, dataset: None }, true),
            OperationKind::Launch => {
                (ImportPlan { options: context.parse_plan::<LaunchPlan>()?.options, dataset: None }, true)
            }
            _ => (context.parse_plan()?, false),
        };
        plan.options.types_files_separately = !self.split.shares_column_types();
        let (mut stager, mut boundary) =
            (Stager::new(self.split_index, &plan.options, has_inputs, context).await?, self.start);
        match self.split {
            Split::Generated(range) => {
                let blocks = generate_blocks(&parse_dataset(plan.dataset.as_ref())?.options, range)?.map(Ok);
                stager.stage_source(Source::from_json_blocks("the generated records", blocks)).await??;
            }
            Split::Objects(ranges) | Split::ObjectsWithSharedTypes(ranges) => {
                for (InputFile { object, checksum }, range) in ranges {
                    let mut reader = ObjectReader {
                        object: &object,
                        checksum,
                        options: &plan.options,
                        context,
                        boundary: &mut boundary,
                    };
                    match reader.stage_range(range, &mut stager).await? {
                        Ok(()) => {}
                        // The temporary file has failed, and not its content.
                        Err(FormatError::Read { file_name, cause }) if cause.raw_os_error().is_some() => {
                            return Err(Error::new(ErrorKind::Storage, FormatError::Read { file_name, cause }));
                        }
                        Err(error) => return Ok(Err(error.to_string())),
                    }
                }
            }
        }
        let row_count = stager.row_count;
        Ok(Ok(ParsedSplit { copy: (context.node.id, stager.finish().await?), row_count, end: boundary }))
    }
}
