//! Launches the programs of a large file in descending order of their estimated hop counts
//! (journal/decisions/launch-order.md).
//!
//! A job ends with its last program. In file order, some of the longest programs start last, and their hops add to the
//! time of the launch. The order has no effect on what is launched.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use meshvm_formats::{JsonLinesFile, THREAD_COUNT_MAX};
use meshvm_protocol::Launch;
use meshvm_vm::{Machine, Module};
use tokio::sync::mpsc;

use crate::Result;
use crate::jobs::input_file::{INPUT_SHAPE, InputFile};

/// A file of less than these 32 MiB is launched within the time of a few hops.
const CHUNK_COUNT_MIN: usize = 64;
/// This part of a file is launched in file order, while the rest is being estimated.
const HEAD_DIVISOR: usize = 8;
/// Only the last programs decide when a job ends. These limits bound the memory, and the bytes that are read at random.
const SORTED_PROGRAM_COUNT_MAX: usize = 1 << 18;
const SORTED_CHUNK_COUNT_MAX: usize = 8192;
/// If this many programs have the same estimate, the others are not estimated.
const SAMPLE_LENGTH: usize = 256;

struct EstimatedProgram {
    hop_count: u64,
    id: String,
    input_hash: [u8; 16],
    line_range: Range<u64>,
}

thread_local! {
    static MACHINE: RefCell<Machine> = RefCell::default();
}

/// Sends the launches of `file`, which has at most `program_count` programs.
pub(crate) async fn send_longest_first(
    file: &InputFile,
    program_count: usize,
    module: &[u8],
    output: &mpsc::Sender<Vec<Launch>>,
) -> Result<()> {
    let chunk_count = file.chunk_hashes.len();
    let Some(Ok(module)) = (chunk_count >= CHUNK_COUNT_MIN).then(|| Module::load(module)) else {
        return file.send_launches(0..chunk_count, None, output).await;
    };
    let sorted_count = (chunk_count - chunk_count / HEAD_DIVISOR)
        .min(SORTED_CHUNK_COUNT_MAX)
        .min(chunk_count * SORTED_PROGRAM_COUNT_MAX / program_count.max(1));
    let tail = chunk_count - sorted_count..chunk_count;
    let (programs, ()) = tokio::try_join!(
        biased;
        estimate_programs(file, tail.clone(), Arc::new(module)),
        file.send_launches(0..tail.start, None, output)
    )?;
    let Some(mut programs) = programs else { return file.send_launches(tail, None, output).await };
    programs.sort_by_key(|program| Reverse(program.hop_count));
    send_programs(&file.lines, programs, output).await
}

/// Returns `None` if the estimates do not differ.
async fn estimate_programs(
    file: &InputFile,
    chunk_indexes: Range<usize>,
    module: Arc<Module>,
) -> Result<Option<Vec<EstimatedProgram>>> {
    let estimate_program = move |[id]: [String; 1], input: &[u8]| {
        let hop_count =
            MACHINE.with_borrow_mut(|machine| machine.estimate_hop_count(&module, Bytes::copy_from_slice(input)));
        EstimatedProgram { hop_count, id, input_hash: Launch::hash_input(input), line_range: 0..0 }
    };
    let lines = file.lines.to_lines_from(chunk_indexes.start);
    let mut chunks = lines.parse_rows(INPUT_SHAPE, THREAD_COUNT_MAX, estimate_program, |rows| rows);
    let (mut programs, mut has_difference) = (Vec::<EstimatedProgram>::new(), false);
    for chunk_index in chunk_indexes {
        let chunk = file.check_chunk(chunk_index, chunks.next().await?)?;
        for ((_, program), line_range) in chunk.output.into_iter().zip(chunk.row_ranges) {
            has_difference |= programs.first().is_some_and(|first| first.hop_count != program.hop_count);
            programs.push(EstimatedProgram { line_range, ..program });
        }
        if programs.len() >= SAMPLE_LENGTH && !has_difference {
            break;
        }
    }
    Ok(has_difference.then_some(programs))
}

async fn send_programs(
    file: &JsonLinesFile,
    programs: Vec<EstimatedProgram>,
    output: &mpsc::Sender<Vec<Launch>>,
) -> Result<()> {
    let mut chunks = file.select_lines(programs.iter().map(|program| program.line_range.clone()).collect()).parse_rows(
        INPUT_SHAPE,
        THREAD_COUNT_MAX,
        |[id], input| Launch::new(id, input),
        |rows| Vec::from_iter(rows.into_iter().map(|(_, launch)| launch)),
    );
    let mut programs = programs.into_iter();
    while programs.len() > 0 {
        let mut is_expected = |launch: &Launch| {
            programs
                .next()
                .is_some_and(|program| (&program.id, program.input_hash) == (&launch.program_id, launch.input_hash))
        };
        let launches = match chunks.next().await {
            Ok(Some(chunk)) if chunk.output.iter().all(&mut is_expected) => chunk.output,
            Err(error @ meshvm_formats::FormatError::Read { .. }) => return Err(error.into()),
            _ => return Err(InputFile::create_change_error(file)),
        };
        if output.send(launches).await.is_err() {
            break;
        }
    }
    Ok(())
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

    /// Returns the indexes of the launched programs. `change_file` runs after the launches of the head.
    async fn list_launches(count_hops: fn(usize) -> usize, change_file: fn(&std::fs::File)) -> Result<Vec<usize>> {
        let mut file = tempfile::tempfile().unwrap();
        for index in 0..PROGRAM_COUNT {
            let (count, text) = (count_hops(index), "x".repeat(32_000 + index));
            write!(file, "{{\"id\": {index}, \"input\": {{\"count\": {count}, \"text\": \"{text}\"}}}}\r\n\n").unwrap();
        }
        let source = Source::from_file("inputs.jsonl", file.try_clone().unwrap())?;
        let inputs = Inputs::read(source, &FileOptions::default()).await?;
        let mut chunks = inputs.stream_longest_first(&meshvm_compiler::compile(SOURCE).unwrap().into()).unwrap();
        let mut indexes = Vec::new();
        while let Some(launches) = chunks.next().await? {
            indexes.extend(launches.iter().map(|launch| launch.program_id.parse::<usize>().unwrap()));
            if !indexes.is_sorted() {
                change_file(&file);
            }
        }
        Ok(indexes)
    }

    #[tokio::test]
    async fn programs_after_the_head_are_launched_once_and_longest_first() {
        let indexes = list_launches(|index| index % 10, |_| ()).await.unwrap();
        let head_length = indexes.iter().enumerate().take_while(|(position, index)| position == *index).count();
        let mut expected = Vec::from_iter(0..PROGRAM_COUNT);
        expected[head_length..].sort_by_key(|index| Reverse(index % 10));
        assert_eq!(indexes, expected);
        assert!((1..PROGRAM_COUNT / 7).contains(&head_length), "the head has {head_length} programs");
    }

    #[tokio::test]
    async fn programs_with_equal_estimates_keep_the_order_of_the_file() {
        assert_eq!(list_launches(|_| 5, |_| ()).await.unwrap(), Vec::from_iter(0..PROGRAM_COUNT));
    }

    /// The last program is the shortest, and more chunks precede it than are read ahead.
    #[tokio::test]
    async fn change_of_a_sorted_program_is_detected() {
        let change_last_line =
            |file: &std::fs::File| file.write_all_at(b"y", file.metadata().unwrap().len() - 99).unwrap();
        let outcome = list_launches(|index| (PROGRAM_COUNT - 1 - index) % 10, change_last_line).await;
        assert!(outcome.unwrap_err().to_string().contains("the file changed"));
    }
}
