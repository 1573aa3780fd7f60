//! Reads a validated file of inputs again, to launch its programs.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use indexmap::IndexSet;
use meshvm_formats::{FormatError, JsonLinesFile, RowShape, THREAD_COUNT_MAX};
use meshvm_protocol::{INPUT_BYTES_MAX, Launch, NAME_BYTES_MAX};
use rustc_hash::FxBuildHasher;
use tokio::sync::mpsc;

use crate::jobs::hop_estimator::Estimate;
use crate::{ClientError, Result};

pub const INPUT_SHAPE: RowShape<1> = RowShape {
    names: [("id", NAME_BYTES_MAX)],
    payload: ("input", INPUT_BYTES_MAX),
    payload_repeats_names: true,
    requires_object: false,
    needs_payload: true,
};

/// In the order of the inputs.
pub(crate) type IdSet = IndexSet<String, FxBuildHasher>;

pub(crate) struct EstimatedProgram {
    pub estimate: Estimate,
    /// In the `IdSet` of the inputs.
    pub id_index: usize,
    pub row_range: Range<u64>,
}

#[derive(Clone)]
pub(crate) struct InputFile {
    pub lines: JsonLinesFile,
    /// From the validation. They expose a later change.
    pub chunk_hashes: Vec<u128>,
    /// Empty if the programs are launched in the order of the file.
    pub estimated_programs: Arc<[EstimatedProgram]>,
}

impl InputFile {
    /// Sends the launches, unless `output` is closed. `is_selection` says that the file may have other ids than `ids`.
    pub(crate) async fn send_launches(
        &self,
        ids: Arc<IdSet>,
        is_selection: bool,
        output: &mpsc::Sender<Vec<Launch>>,
    ) -> Result<()> {
        if !is_selection && !self.estimated_programs.is_empty() {
            return send_longest_first(&self.lines, &self.estimated_programs, &ids, output).await;
        }
        let mut chunks = self.lines.to_lines().parse_rows(
            INPUT_SHAPE,
            THREAD_COUNT_MAX,
            move |[id], input| (!is_selection || ids.contains(&id)).then(|| Launch::new(id, input)),
            |rows| rows.into_iter().filter_map(|(_, launch)| launch).collect(),
        );
        for &expected_hash in &self.chunk_hashes {
            let chunk = chunks.next().await?.filter(|chunk| chunk.hash == expected_hash);
            if output.send(chunk.ok_or_else(|| create_change_error(&self.lines))?.output).await.is_err() {
                break;
            }
        }
        Ok(())
    }
}

/// Sends the launches of `programs`, which are all those of `file`, unless `output` is closed.
async fn send_longest_first(
    file: &JsonLinesFile,
    programs: &[EstimatedProgram],
    ids: &IdSet,
    output: &mpsc::Sender<Vec<Launch>>,
) -> Result<()> {
    let mut programs = Vec::from_iter(programs);
    programs.sort_by_key(|program| Reverse(program.estimate.hop_count));
    let mut chunks = file.select_lines(programs.iter().map(|program| program.row_range.clone()).collect()).parse_rows(
        INPUT_SHAPE,
        THREAD_COUNT_MAX,
        |[id], input| Launch::new(id, input),
        |rows| Vec::from_iter(rows.into_iter().map(|(_, launch)| launch)),
    );
    let mut expected_launches =
        programs.into_iter().map(|program| (&ids[program.id_index], program.estimate.input_hash));
    while expected_launches.len() > 0 {
        let is_expected = |launch: &Launch| expected_launches.next() == Some((&launch.program_id, launch.input_hash));
        let launches = match chunks.next().await {
            Err(error @ FormatError::Read { .. }) => return Err(error.into()),
            outcome => outcome.ok().flatten().map(|chunk| chunk.output),
        };
        let launches = launches.filter(|launches| launches.iter().all(is_expected));
        if output.send(launches.ok_or_else(|| create_change_error(file))?).await.is_err() {
            break;
        }
    }
    Ok(())
}

fn create_change_error(file: &JsonLinesFile) -> ClientError {
    let message = "the file changed while its programs were being launched".to_owned();
    ClientError::InvalidFile { file_name: file.name.clone(), message }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::fs::FileExt;

    use meshvm_formats::{FileOptions, Source};

    use super::*;
    use crate::Inputs;

    const PROGRAM_COUNT: usize = 1100;
    const SOURCE: &str = "from meshvm import hop\ndef main(request):\n    for _ in range(request['count']): hop('a')\n";

    /// Returns the indexes of the launched programs. `change_file` runs after the validation.
    async fn list_launches(count_hops: fn(usize) -> usize, change_file: fn(&std::fs::File)) -> Result<Vec<usize>> {
        let mut file = tempfile::tempfile().unwrap();
        for index in 0..PROGRAM_COUNT {
            let (count, text) = (count_hops(index), "x".repeat(32_000 + index));
            write!(file, "{{\"id\": {index}, \"input\": {{\"count\": {count}, \"text\": \"{text}\"}}}}\r\n\n").unwrap();
        }
        let source = Source::from_file("inputs.jsonl", file.try_clone().unwrap())?;
        let module = meshvm_compiler::compile(SOURCE).unwrap();
        let inputs = Inputs::read_for_launch(source.into(), &FileOptions::default(), Some(&module)).await?;
        change_file(&file);
        let (mut chunks, mut indexes) = (inputs.stream_file_launches(), Vec::new());
        while let Some(launches) = chunks.next().await? {
            indexes.extend(launches.iter().map(|launch| launch.program_id.parse::<usize>().unwrap()));
        }
        Ok(indexes)
    }

    #[tokio::test]
    async fn programs_are_launched_once_and_longest_first() {
        let mut expected = Vec::from_iter(0..PROGRAM_COUNT);
        expected.sort_by_key(|index| Reverse(index % 10));
        assert_eq!(list_launches(|index| index % 10, |_| ()).await.unwrap(), expected);
    }

    #[tokio::test]
    async fn programs_with_equal_estimates_keep_the_order_of_the_file() {
        assert_eq!(list_launches(|_| 5, |_| ()).await.unwrap(), Vec::from_iter(0..PROGRAM_COUNT));
    }

    #[tokio::test]
    async fn change_of_a_sorted_program_is_detected() {
        let change_last_line =
            |file: &std::fs::File| file.write_all_at(b"y", file.metadata().unwrap().len() - 99).unwrap();
        let outcome = list_launches(|index| index % 10, change_last_line).await;
        assert!(outcome.unwrap_err().to_string().contains("the file changed"));
    }
}
