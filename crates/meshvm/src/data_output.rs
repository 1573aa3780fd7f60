//! The destination of results and records, and the progress bar that shares a terminal with it.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use meshvm_client::{ClientError, OutputFile, TaskStream};

pub(crate) const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Creates a bar that is drawn only if stderr is a terminal, and cleared when it is dropped.
pub(crate) fn create_progress_bar(total: Option<u64>, unit: &str) -> ProgressBar {
    let (bar, template) = match total {
        Some(total) => (ProgressBar::new(total), "{elapsed_precise} {wide_bar} {human_pos}/{human_len}"),
        None => (ProgressBar::no_length(), "{elapsed_precise} {human_pos}"),
    };
    let style = ProgressStyle::with_template(&format!("{template} {unit}{{msg}}")).expect("the template is valid");
    bar.with_style(style).with_finish(ProgressFinish::AndClear)
}

/// Like `create_progress_bar`, for a wait without a count.
pub(crate) fn create_spinner(message: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template("{elapsed_precise} {msg}").expect("the template is valid");
    let spinner =
        ProgressBar::no_length().with_style(style).with_message(message).with_finish(ProgressFinish::AndClear);
    spinner.enable_steady_tick(PROGRESS_INTERVAL);
    spinner
}

/// An `OutputFile` that hides the progress bar while it writes to a terminal.
pub(crate) struct DataOutput(OutputFile);

impl DataOutput {
    /// Opens `path`, or stdout if it is `None` or `-`.
    pub(crate) fn open(path: Option<&Path>) -> Result<Self> {
        Ok(Self(OutputFile::open(path)?))
    }

    pub(crate) fn with_incremental_writes(self) -> Self {
        Self(self.0.with_incremental_writes())
    }

    pub(crate) fn refuse_to_overwrite(&self, input_path: &Path) -> Result<()> {
        Ok(self.0.refuse_to_overwrite(input_path)?)
    }

    pub(crate) fn write_block(&mut self, block: &[u8], progress_bar: &ProgressBar) -> Result<()> {
        let is_terminal = self.0.is_terminal();
        let mut write = || self.0.write_block(block);
        Ok(if is_terminal { progress_bar.suspend(write) } else { write() }?)
    }

    pub(crate) fn finish_partial(self) -> Result<()> {
        Ok(self.0.finish_partial()?)
    }

    /// With `keeps_partial_output`, the output has the blocks before a failure of `blocks`.
    pub(crate) async fn write_records(self, blocks: TaskStream<Vec<u8>>, keeps_partial_output: bool) -> Result<()> {
        let mut output = Self(self.0.for_records());
        match output.copy_blocks(blocks, "records").await {
            Ok(()) => output.finish(),
            Err(error) if keeps_partial_output && error.is::<ClientError>() => output.finish_partial().and(Err(error)),
            outcome => outcome,
        }
    }

    /// Writes every block of JSON lines in `blocks`. The progress bar calls the lines `unit`.
    pub(crate) async fn write_lines(mut self, blocks: TaskStream<Vec<u8>>, unit: &str) -> Result<()> {
        self.copy_blocks(blocks, unit).await?;
        self.finish()
    }

    async fn copy_blocks(&mut self, mut blocks: TaskStream<Vec<u8>>, unit: &str) -> Result<()> {
        let progress_bar = create_progress_bar(None, unit);
        while let Some(block) = blocks.next().await? {
            self.write_block(&block, &progress_bar)?;
            progress_bar.inc(block.iter().filter(|&&byte| byte == b'\n').count() as u64);
        }
        Ok(())
    }

    pub(crate) fn finish(self) -> Result<()> {
        Ok(self.0.finish()?)
    }

    pub(crate) fn finish_durably(self) -> Result<()> {
        Ok(self.0.finish_durably()?)
    }
}
