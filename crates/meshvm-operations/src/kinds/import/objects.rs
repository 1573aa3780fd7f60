//! Reads a range of an object as pieces. Each is copied to a temporary file, because the parsers read synchronously.

use std::fs::File;
use std::io::Seek;
use std::ops::Range;
use std::sync::Arc;

use meshvm_client::{INPUT_SHAPE, RECORD_SHAPE};
use meshvm_formats::{
    CSV_HEAD_BYTES, Division, FileOptions, FormatError, PREFIX_BYTES, Piece, PieceContext, Source, TAIL_BYTES,
    can_divide_csv, choose_division, list_row_groups, locate_footer, verify_checksum,
};

use super::splits::Boundary;
use super::stager::Stager;
use crate::blocking::run_blocking;
use crate::error::Result;
use crate::scratch::convert_scratch_error;
use crate::store::ObjectInfo;
use crate::task::TaskContext;

const DOWNLOAD_BYTES: u64 = 8 << 20;
const LINE_SEARCH_BYTES: u64 = 64 << 10;

/// The inner error is that of the content.
type Outcome = Result<Result<(), FormatError>>;

pub(super) struct ObjectReader<'a> {
    pub object: &'a ObjectInfo,
    /// With it, the range is the whole object.
    pub checksum: Option<u64>,
    pub options: &'a FileOptions,
    pub context: &'a TaskContext,
    /// Follows the rows that have been staged.
    pub boundary: &'a mut Boundary,
}

impl ObjectReader<'_> {
    /// Stages the rows that start within `range`.
    pub(super) async fn stage_range(&mut self, range: Range<u64>, stager: &mut Stager<'_>) -> Outcome {
        let (store, length) = (self.context.get_store()?, self.object.byte_count);
        let mut division = Division::Whole;
        if self.checksum.is_none() && (range != (0..length) || length > self.context.import_sizes.piece_bytes) {
            let prefix = store.read_range(self.object, 0..length.min(PREFIX_BYTES)).await?;
            division = choose_division(&self.get_url()?, self.options, &prefix);
        }
        let outcome = match division {
            Division::Lines => self.stage_lines(range.clone(), None, stager).await?,
            Division::CsvRows if let Some(head) = self.download_csv_head(stager.has_inputs).await? => {
                self.stage_lines(range.clone(), Some(head), stager).await?
            }
            Division::RowGroups if let Some(groups) = self.list_row_groups().await? => {
                self.stage_row_groups(range.clone(), &groups, stager).await?
            }
            _ if range.start == 0 => self.stage_whole_object(stager).await?,
            _ => Ok(()),
        };
        self.context.add_progress(0, range.end - range.start);
        if range.end == length {
            self.boundary.context.line_count = 0;
        }
        Ok(outcome)
    }

    fn get_url(&self) -> Result<String> {
        Ok(self.context.get_store()?.describe_object(&self.object.name))
    }

    fn create_source(&self, file: File, piece: Piece, context: &PieceContext) -> Result<Source> {
        let is_in_directory = !self.object.name.is_empty();
        let path = self.context.get_store()?.get_object_path(&self.object.name);
        Ok(Source::from_piece(&self.get_url()?, &path, file, piece, context, self.options, is_in_directory)?)
    }

    async fn stage_piece(&mut self, file: File, piece: Piece, stager: &mut Stager<'_>) -> Outcome {
        let source = self.create_source(file, piece, &self.boundary.context)?;
        let report = source.get_piece_report();
        Ok(stager.stage_source(source).await?.map(|next_line_number| {
            self.boundary.carried_bytes = report.update_context(next_line_number, &mut self.boundary.context);
        }))
    }

    async fn stage_whole_object(&mut self, stager: &mut Stager<'_>) -> Outcome {
        let file = self.download_range(0..self.object.byte_count).await?;
        if let Some(checksum) = self.checksum {
            let (url, file) = (self.get_url()?, reopen_file(&file)?);
            if let Err(error) = run_blocking(move || Ok(verify_checksum(url.as_ref(), &file, checksum))).await? {
                return Ok(Err(error));
            }
        }
        self.stage_piece(file, Piece::Whole, stager).await
    }

    /// Yields parts of `range` that bound the size of a temporary file.
    fn iter_windows(&self, range: Range<u64>, scale: u64) -> impl Iterator<Item = Range<u64>> + use<> {
        let window_bytes = scale * self.context.import_sizes.piece_bytes;
        range.clone().step_by(window_bytes as usize).map(move |start| start..range.end.min(start + window_bytes))
    }

    /// With `csv_head`, the lines are CSV.
    async fn stage_lines(&mut self, range: Range<u64>, csv_head: Option<File>, stager: &mut Stager<'_>) -> Outcome {
        // Each piece of CSV parses the head again, and the first piece has all of it.
        let (scale, offset_min) = if csv_head.is_some() { (4, CSV_HEAD_BYTES) } else { (1, 0) };
        let mut start = if range.start == 0 { 0 } else { self.find_line_start(range.start.max(offset_min)).await? };
        for window in self.iter_windows(range, scale) {
            let end = self.find_line_start(window.end.max(offset_min)).await?;
            if end == start {
                continue;
            }
            let file = self.download_range(start.saturating_sub(self.boundary.carried_bytes)..end).await?;
            let piece = match &csv_head {
                Some(head) => Piece::CsvRows {
                    head: (start > 0).then(|| reopen_file(head)).transpose()?,
                    is_last: end == self.object.byte_count,
                },
                None => Piece::Whole,
            };
            if let Err(error) = self.stage_piece(file, piece, stager).await? {
                return Ok(Err(error));
            }
            start = end;
        }
        Ok(Ok(()))
    }

    /// Returns the offset of the first line that does not start before `offset`, which is above 0.
    async fn find_line_start(&self, mut offset: u64) -> Result<u64> {
        let (length, mut search_bytes) = (self.object.byte_count, LINE_SEARCH_BYTES);
        while offset < length {
            let bytes = self
                .context
                .get_store()?
                .read_range(self.object, offset - 1..length.min(offset + search_bytes))
                .await?;
            if let Some(index) = bytes.iter().position(|&byte| byte == b'\n') {
                return Ok(offset + index as u64);
            }
            (offset, search_bytes) = (offset + bytes.len() as u64, DOWNLOAD_BYTES.min(2 * search_bytes));
        }
        Ok(length)
    }

    /// Returns the lines that give the header and the column types, unless the file must be read as a whole.
    async fn download_csv_head(&self, has_inputs: bool) -> Result<Option<File>> {
        if self.object.byte_count <= CSV_HEAD_BYTES {
            return Ok(None);
        }
        let head = self.download_range(0..self.find_line_start(CSV_HEAD_BYTES).await?).await?;
        let source = self.create_source(reopen_file(&head)?, Piece::Whole, &PieceContext::default())?;
        let options = self.options.clone();
        let can_divide = move || match has_inputs {
            true => Ok(can_divide_csv(source, &options, INPUT_SHAPE)),
            false => Ok(can_divide_csv(source, &options, RECORD_SHAPE)),
        };
        Ok(run_blocking(can_divide).await?.then_some(head))
    }

    /// Returns a sparse copy of the Parquet file with its first bytes, its footer and `ranges`.
    async fn download_parquet(&self, ranges: &[Range<u64>]) -> Result<File> {
        let length = self.object.byte_count;
        let tail = self.context.get_store()?.read_range(self.object, length.saturating_sub(TAIL_BYTES)..length).await?;
        let ends = [0..length.min(PREFIX_BYTES), locate_footer(&tail, length)];
        self.download_ranges(ends.iter().chain(ranges).cloned(), 0).await
    }

    async fn list_row_groups(&self) -> Result<Option<Vec<Range<u64>>>> {
        let file = self.download_parquet(&[]).await?;
        run_blocking(move || Ok(list_row_groups(&file))).await
    }

    /// `groups` has the bytes of each row group, in ascending order.
    async fn stage_row_groups(&mut self, range: Range<u64>, groups: &[Range<u64>], stager: &mut Stager<'_>) -> Outcome {
        for window in self.iter_windows(range, 1) {
            let [start, end] =
                [window.start, window.end].map(|offset| groups.partition_point(|group| group.start < offset));
            // The first piece reports the errors of the schema, also without a row.
            if start == end && window.start > 0 {
                continue;
            }
            let file = self.download_parquet(&groups[start..end]).await?;
            if let Err(error) = self.stage_piece(file, Piece::RowGroups(start..end), stager).await? {
                return Ok(Err(error));
            }
        }
        Ok(Ok(()))
    }

    async fn download_range(&self, range: Range<u64>) -> Result<File> {
        self.download_ranges([range.clone()].into_iter(), range.start).await
    }

    /// Returns a file that has each byte of `ranges` at its offset from `origin`.
    async fn download_ranges(&self, ranges: impl Iterator<Item = Range<u64>>, origin: u64) -> Result<File> {
        let directory = self.context.scratch_directory.clone();
        let file = Arc::new(run_blocking(move || Ok(directory.create_file()?)).await?);
        for range in ranges {
            for start in range.clone().step_by(DOWNLOAD_BYTES as usize) {
                let part = start..range.end.min(start + DOWNLOAD_BYTES);
                let (bytes, file) = (self.context.get_store()?.read_range(self.object, part).await?, file.clone());
                let directory = self.context.scratch_directory.clone();
                run_blocking(move || Ok(directory.write_bytes(&file, &bytes, start - origin)?)).await?;
            }
        }
        reopen_file(&file)
    }
}

/// Returns another handle at the start of `file`. The handles share their position.
fn reopen_file(file: &File) -> Result<File> {
    file.try_clone().and_then(|mut file| file.rewind().map(|()| file)).map_err(convert_scratch_error)
}
