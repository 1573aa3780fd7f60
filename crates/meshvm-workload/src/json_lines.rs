//! Parallel parsing of JSON Lines files.

use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::de::DeserializeOwned;

const CHUNK_BYTES: u64 = 1 << 20;

/// Parses each line of `path` and returns what `convert` keeps of it, in no particular order.
pub(super) fn filter_map_lines<Line: DeserializeOwned, Output: Send>(
    path: &Path,
    convert: impl Fn(Line) -> Result<Option<Output>> + Sync,
) -> Result<impl Iterator<Item = Output>> {
    let chunks = split_into_chunks(fs_err::File::open(path)?);
    let convert_chunk = |chunk: Result<String>| {
        let chunk = chunk?;
        let convert_line = |line: &str| {
            let output = serde_json::from_str(line).map_err(anyhow::Error::from).and_then(&convert);
            output.with_context(|| format!("invalid line {line:.200}")).transpose()
        };
        chunk.lines().filter_map(convert_line).collect::<Result<Vec<_>>>()
    };
    let outputs: Result<Vec<_>> = chunks.map(convert_chunk).collect();
    Ok(outputs.with_context(|| path.display().to_string())?.into_iter().flatten())
}

/// Returns the text of `reader` in chunks of whole lines, in no particular order.
pub(super) fn split_into_chunks(reader: impl Read + Send) -> impl ParallelIterator<Item = Result<String>> {
    let mut reader = BufReader::new(reader);
    let chunks = std::iter::from_fn(move || read_chunk(&mut reader).transpose()).par_bridge();
    chunks.map(|chunk| Ok(String::from_utf8(chunk?)?))
}

/// Returns whole lines, or `None` at the end of the file.
fn read_chunk(reader: &mut impl BufRead) -> std::io::Result<Option<Vec<u8>>> {
    let mut chunk = Vec::with_capacity(2 * CHUNK_BYTES as usize);
    reader.by_ref().take(CHUNK_BYTES).read_to_end(&mut chunk)?;
    reader.read_until(b'\n', &mut chunk)?;
    Ok((!chunk.is_empty()).then_some(chunk))
}
