//! Parses sources, and stages their rows by shard.

use std::collections::BTreeMap;

use meshvm_client::{BlockFile, INPUT_SHAPE, RECORD_SHAPE, encode_entry};
use meshvm_formats::{FileOptions, FormatError, RowShape, Source};
use meshvm_protocol::ShardId;

use crate::blocking::run_blocking;
use crate::context::ImportSizes;
use crate::error::Result;
use crate::scratch::StagedSplit;
use crate::task::TaskContext;

/// Each thread holds a few megabytes.
const PARSER_THREAD_COUNT_MAX: usize = 4;

struct ShardBuffers {
    sizes: ImportSizes,
    split: StagedSplit,
    /// Indexed by shard.
    buffers: Vec<Vec<u8>>,
    /// The capacity of all buffers.
    capacity: usize,
}

impl ShardBuffers {
    fn push_entry(&mut self, shard: ShardId, entry: &[u8]) -> Result<()> {
        let buffer = &mut self.buffers[shard.0 as usize];
        if buffer.len() + entry.len() > buffer.capacity() {
            let old_capacity = buffer.capacity();
            buffer.reserve_exact(entry.len() + old_capacity / 4);
            self.capacity += buffer.capacity() - old_capacity;
        }
        buffer.extend_from_slice(entry);
        if buffer.len() >= self.sizes.page_bytes as usize {
            self.write_buffer(shard)?;
        }
        if self.capacity > self.sizes.stage_buffer_bytes {
            self.write_buffers()?;
        }
        Ok(())
    }

    fn write_buffer(&mut self, shard: ShardId) -> Result<()> {
        let buffer = std::mem::take(&mut self.buffers[shard.0 as usize]);
        self.capacity -= buffer.capacity();
        if !buffer.is_empty() {
            self.split.runs.entry(shard).or_default().push(self.split.file.append_block(&buffer)?);
        }
        Ok(())
    }

    fn write_buffers(&mut self) -> Result<()> {
        (0..self.buffers.len() as u32).try_for_each(|shard| self.write_buffer(ShardId(shard)))
    }
}

pub(super) struct Stager<'a> {
    context: &'a TaskContext,
    options: &'a FileOptions,
    split_index: u32,
    /// `None` while another thread has them.
    buffers: Option<ShardBuffers>,
    pub row_count: u64,
    /// Whether the rows are the inputs of a job instead of records.
    pub has_inputs: bool,
}

impl<'a> Stager<'a> {
    pub(super) async fn new(
        split_index: u32,
        options: &'a FileOptions,
        has_inputs: bool,
        context: &'a TaskContext,
    ) -> Result<Self> {
        let directory = context.scratch_directory.clone();
        let buffers = ShardBuffers {
            sizes: context.import_sizes,
            split: StagedSplit {
                file: run_blocking(move || Ok(BlockFile::create(&directory, true)?)).await?,
                runs: BTreeMap::new(),
            },
            buffers: vec![Vec::new(); context.client.map().get_shard_id_end() as usize],
            capacity: 0,
        };
        Ok(Self { context, options, split_index, buffers: Some(buffers), row_count: 0, has_inputs })
    }

    async fn update_buffers(
        &mut self,
        update: impl FnOnce(&mut ShardBuffers) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let mut buffers = self.buffers.take().expect("no update has failed");
        self.buffers = Some(run_blocking(move || update(&mut buffers).map(|()| buffers)).await?);
        Ok(())
    }

    /// The inner result is the number of the line after the source, or the error of its content.
    pub(super) async fn stage_source(&mut self, source: Source) -> Result<Result<u64, FormatError>> {
        match self.has_inputs {
            true => self.stage_rows(source, INPUT_SHAPE).await,
            false => self.stage_rows(source, RECORD_SHAPE).await,
        }
    }

    /// The first name of a row is its partition, and the second, if any, its key.
    async fn stage_rows<const N: usize>(
        &mut self,
        source: Source,
        table_shape: RowShape<N>,
    ) -> Result<Result<u64, FormatError>> {
        let (client, split_index) = (self.context.client.clone(), self.split_index);
        let shape = RowShape { requires_object: self.options.is_merge, ..table_shape };
        let convert_row = move |names: [String; N], value: &[u8]| {
            let (partition, key) = (&names[0], names.get(1).map_or("", String::as_str));
            (client.map().locate_partition(partition), encode_entry(partition, key, value, split_index))
        };
        let conversion = source.start_conversion(self.options, table_shape, move |lines| {
            lines.parse_rows(shape, PARSER_THREAD_COUNT_MAX, convert_row, |rows| rows)
        });
        let mut chunks = match conversion.await {
            Ok(chunks) => chunks,
            Err(error) => return Ok(Err(error)),
        };
        loop {
            let rows = match chunks.next().await {
                Ok(Some(chunk)) => chunk.output,
                Ok(None) => return Ok(Ok(chunks.get_next_line_number())),
                Err(error) => return Ok(Err(error)),
            };
            self.row_count += rows.len() as u64;
            self.context.add_progress(rows.len() as u64, 0);
            self.update_buffers(move |buffers| {
                rows.iter().try_for_each(|(_, (shard, entry))| buffers.push_entry(*shard, entry))
            })
            .await?;
        }
    }

    /// Returns the id under which this node has the rows.
    pub(super) async fn finish(mut self) -> Result<u64> {
        self.update_buffers(|buffers| buffers.write_buffers().and_then(|()| Ok(buffers.split.file.finish()?))).await?;
        Ok(self.context.staging.insert_split(self.buffers.expect("the update has succeeded").split))
    }
}
