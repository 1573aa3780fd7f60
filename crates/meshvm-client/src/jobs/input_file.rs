//! Reads a validated file of inputs again, to launch its programs.

use std::ops::Range;
use std::sync::Arc;

use indexmap::IndexSet;
use meshvm_formats::{Chunk, JsonLinesFile, RowShape, THREAD_COUNT_MAX};
use meshvm_protocol::{INPUT_BYTES_MAX, Launch, NAME_BYTES_MAX};
use rustc_hash::FxBuildHasher;
use tokio::sync::mpsc;

use crate::{ClientError, Result};

pub(crate) const INPUT_SHAPE: RowShape<1> = RowShape {
    names: [("id", NAME_BYTES_MAX)],
    payload: ("input", INPUT_BYTES_MAX),
    payload_repeats_names: true,
    requires_object: false,
    needs_payload: true,
};

/// In the order of the inputs.
pub(crate) type IdSet = IndexSet<String, FxBuildHasher>;

#[derive(Clone)]
pub(crate) struct InputFile {
    pub lines: JsonLinesFile,
    /// From the validation. They expose a later change.
    pub chunk_hashes: Vec<u128>,
}

impl InputFile {
    /// Sends the launches of the chunks `chunk_indexes` in file order, unless `output` is closed.
    pub(crate) async fn send_launches(
        &self,
        chunk_indexes: Range<usize>,
        selected_ids: Option<Arc<IdSet>>,
        output: &mpsc::Sender<Vec<Launch>>,
    ) -> Result<()> {
        let mut chunks = self.lines.to_lines_from(chunk_indexes.start).parse_rows(
            INPUT_SHAPE,
            THREAD_COUNT_MAX,
            move |[id], input| {
                selected_ids.as_ref().is_none_or(|ids| ids.contains(&id)).then(|| Launch::new(id, input))
            },
            |rows| rows.into_iter().filter_map(|(_, launch)| launch).collect(),
        );
        for chunk_index in chunk_indexes {
            if output.send(self.check_chunk(chunk_index, chunks.next().await?)?.output).await.is_err() {
                break;
            }
        }
        Ok(())
    }

    /// Fails unless `chunk` has the text that was validated.
    pub(crate) fn check_chunk<T>(&self, chunk_index: usize, chunk: Option<Chunk<T>>) -> Result<Chunk<T>> {
        chunk
            .filter(|chunk| chunk.hash == self.chunk_hashes[chunk_index])
            .ok_or_else(|| Self::create_change_error(&self.lines))
    }

    pub(crate) fn create_change_error(lines: &JsonLinesFile) -> ClientError {
        let message = "the file changed while its programs were being launched".to_owned();
        ClientError::InvalidFile { file_name: lines.name.clone(), message }
    }
}
