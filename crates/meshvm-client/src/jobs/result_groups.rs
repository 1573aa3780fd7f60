//! The results that a job has so far, grouped by status and by the origin of the error.

use std::cmp::Reverse;

use meshvm_protocol::{ProgramError, Status};
use serde::Serialize;

use crate::json::write_document;
use crate::{Client, FinishedProgram, Result};

const GROUP_COUNT_MAX: usize = 100;
const EXAMPLE_COUNT_MAX: usize = 100;
const PREVIEW_CHARACTERS_MAX: usize = 300;

#[derive(Clone, Debug, Default, Serialize)]
pub struct ResultGroups {
    /// Unsuccessful groups first, and then by descending size.
    pub groups: Vec<ResultGroup>,
    /// The results that are in no group, because of the limit on the number of groups.
    pub ungrouped_count: u64,
}

/// The programs with the same status, error type, traceback and source. Their messages may differ.
#[derive(Clone, Debug, Serialize)]
pub struct ResultGroup {
    pub status: Status,
    /// The error of the first of `examples`.
    pub error: Option<ProgramError>,
    /// With `error`, the job or the retry to whose source the traceback refers.
    pub job_id: Option<String>,
    pub program_count: u64,
    /// The programs with the lowest ids, in order. Shorter ids are lower, so that 2 precedes 10.
    pub examples: Vec<ResultExample>,
}

#[derive(Clone, Debug, Serialize)]
pub struct ResultExample {
    pub id: String,
    /// The beginning of the error's message, or else of the value as JSON.
    pub preview: String,
}

impl ResultGroups {
    fn add_program(&mut self, program: FinishedProgram, job_id: Option<&str>) -> Result<()> {
        let (status, job_id) = (program.outcome.status, job_id.filter(|_| program.outcome.error.is_some()));
        if let Some(group) =
            self.groups.iter_mut().find(|group| group.job_id.as_deref() == job_id && group.matches_program(&program))
        {
            return group.add_program(program);
        }
        if self.groups.len() >= GROUP_COUNT_MAX && self.groups.iter().any(|group| group.status == status) {
            self.ungrouped_count += 1;
            return Ok(());
        }
        let mut group = ResultGroup {
            status,
            error: None,
            job_id: job_id.map(str::to_owned),
            program_count: 0,
            examples: Vec::new(),
        };
        group.add_program(program)?;
        self.groups.push(group);
        Ok(())
    }
}

impl ResultGroup {
    fn matches_program(&self, FinishedProgram { outcome, .. }: &FinishedProgram) -> bool {
        let [expected, actual] =
            [&self.error, &outcome.error].map(|error| error.as_ref().map(|error| (&error.type_name, &error.traceback)));
        self.status == outcome.status && expected == actual
    }

    fn add_program(&mut self, FinishedProgram { program_id: id, outcome, .. }: FinishedProgram) -> Result<()> {
        self.program_count += 1;
        let index = self.examples.partition_point(|example| (example.id.len(), &example.id) < (id.len(), &id));
        if index == EXAMPLE_COUNT_MAX {
            return Ok(());
        }
        let preview = match (&outcome.error, &outcome.value) {
            (Some(error), _) => create_preview(&error.message),
            (None, Some(value)) => {
                let mut json = Vec::new();
                write_document(value, &mut json)?;
                create_preview(&String::from_utf8_lossy(&json))
            }
            (None, None) => String::new(),
        };
        self.examples.insert(index, ResultExample { id, preview });
        self.examples.truncate(EXAMPLE_COUNT_MAX);
        if index == 0 {
            self.error = outcome.error;
        }
        Ok(())
    }
}

fn create_preview(text: &str) -> String {
    match text.char_indices().nth(PREVIEW_CHARACTERS_MAX) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text.to_owned(),
    }
}

impl Client {
    /// Reads the latest result of each id, without waiting for unfinished programs.
    pub async fn group_results(&self, job_id: &str) -> Result<ResultGroups> {
        let (mut batches, mut results) = (self.stream_stored_results(job_id).await?, ResultGroups::default());
        while let Some(batch) = batches.next().await? {
            batch.programs.into_iter().try_for_each(|program| results.add_program(program, batch.job_id.as_deref()))?;
        }
        results.groups.sort_by_cached_key(|group| {
            (group.status == Status::Completed, Reverse(group.program_count), group.examples[0].id.clone())
        });
        Ok(results)
    }
}
