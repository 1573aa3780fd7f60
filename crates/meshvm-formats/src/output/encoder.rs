//! Converts JSON lines into the format of an output.

use std::io::{self, Write};
use std::path::Path;

use flate2::write::GzEncoder;
use meshvm_document::panics::catch_conversion_panic;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;

use super::pipeline::Pipeline;
use super::table::{TableBuilder, TableKind};

const GZIP_LEVEL: u32 = 2;
const ZSTD_LEVEL: i32 = 1;
const SMALL_ZSTD_WINDOW_LOG: u32 = 15;
/// The writer holds a row group in memory.
const ROW_GROUP_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize)]
pub enum OutputFormat {
    #[default]
    #[serde(rename = "jsonl")]
    JsonLines,
    #[serde(rename = "jsonl.gz")]
    Gzip,
    #[serde(rename = "jsonl.zst")]
    Zstandard,
    #[serde(rename = "parquet")]
    Parquet,
}

impl OutputFormat {
    pub fn from_extension(path: &Path) -> Self {
        match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
            Some("gz") => Self::Gzip,
            Some("zst") => Self::Zstandard,
            Some("parquet") => Self::Parquet,
            _ => Self::JsonLines,
        }
    }
}

pub struct OutputEncoder(State);

enum State {
    JsonLines,
    /// The pending lines, and the threads that make a gzip member of each batch.
    Gzip(Vec<u8>, Pipeline<io::Result<Vec<u8>>>),
    Zstandard(zstd::Encoder<'static, Vec<u8>>),
    Parquet(TableBuilder),
}

impl OutputEncoder {
    /// Parquet keeps its rows in an unnamed file in `spool_directory` until `finish`.
    pub fn new(format: OutputFormat, kind: TableKind, spool_directory: &Path) -> io::Result<Self> {
        Ok(Self(match format {
            OutputFormat::JsonLines => State::JsonLines,
            OutputFormat::Gzip => State::Gzip(Vec::new(), Pipeline::new()),
            OutputFormat::Zstandard => {
                let mut encoder = zstd::Encoder::new(Vec::new(), ZSTD_LEVEL)?;
                encoder.include_checksum(true)?;
                State::Zstandard(encoder)
            }
            OutputFormat::Parquet => State::Parquet(TableBuilder::new_in(kind, spool_directory)?),
        }))
    }

    /// Makes a new encoder slower, so that it holds only about 256 KiB between calls.
    pub fn limit_memory(&mut self) -> io::Result<()> {
        match &mut self.0 {
            State::JsonLines => {}
            State::Gzip(_, compressors) => compressors.limit_memory(),
            State::Zstandard(encoder) => encoder.window_log(SMALL_ZSTD_WINDOW_LOG)?,
            State::Parquet(table) => table.parsers.limit_memory(),
        }
        Ok(())
    }

    /// Takes whole `json_lines`, and writes to `output` what is ready.
    pub fn write_lines(&mut self, json_lines: &[u8], output: impl Write) -> io::Result<()> {
        catch_conversion_panic(|| self.encode_lines(json_lines, output)).map_err(io::Error::other)?
    }

    pub fn finish(self, output: &mut (dyn Write + Send)) -> io::Result<()> {
        catch_conversion_panic(|| self.encode_end(output)).map_err(io::Error::other)?
    }

    fn encode_lines(&mut self, json_lines: &[u8], mut output: impl Write) -> io::Result<()> {
        match &mut self.0 {
            State::JsonLines => output.write_all(json_lines),
            State::Parquet(table) => table.write_lines(json_lines),
            State::Gzip(pending_lines, compressors) => {
                pending_lines.extend_from_slice(json_lines);
                let lines = (pending_lines.len() >= compressors.batch_bytes).then(|| std::mem::take(pending_lines));
                let member = lines.and_then(|lines| compressors.push_step(move || compress_member(&lines)));
                member.map_or(Ok(()), |member| output.write_all(&member?))
            }
            State::Zstandard(encoder) => {
                encoder.write_all(json_lines)?;
                output.write_all(&std::mem::take(encoder.get_mut()))
            }
        }
    }

    fn encode_end(self, output: &mut (dyn Write + Send)) -> io::Result<()> {
        match self.0 {
            State::JsonLines => Ok(()),
            State::Gzip(pending_lines, mut compressors) => {
                let members = std::iter::from_fn(|| compressors.pop_output());
                members.chain([compress_member(&pending_lines)]).try_for_each(|member| output.write_all(&member?))
            }
            State::Zstandard(encoder) => output.write_all(&encoder.finish()?),
            State::Parquet(table) => write_parquet(table, output),
        }
    }
}

fn compress_member(text: &[u8]) -> io::Result<Vec<u8>> {
    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::new(GZIP_LEVEL));
    encoder.write_all(text)?;
    encoder.finish()
}

pub(super) fn create_parquet_properties() -> WriterProperties {
    WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_max_row_group_bytes(Some(ROW_GROUP_BYTES))
        .build()
}

fn write_parquet(table: TableBuilder, output: &mut (dyn Write + Send)) -> io::Result<()> {
    let batches = table.finish()?;
    let mut writer = ArrowWriter::try_new(output, batches.schema(), Some(create_parquet_properties()))?;
    for batch in batches {
        writer.write(&batch.map_err(io::Error::other)?)?;
    }
    Ok(writer.close().map(drop)?)
}
