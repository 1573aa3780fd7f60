//! Converts JSON lines into the format of an output.

use std::io::{self, Write};
use std::path::Path;

use flate2::write::GzEncoder;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;

use super::table::{TableBuilder, TableKind};

const GZIP_LEVEL: u32 = 2;
const ZSTD_LEVEL: i32 = 1;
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
    Gzip(Box<GzEncoder<Vec<u8>>>),
    Zstandard(zstd::Encoder<'static, Vec<u8>>),
    Parquet(TableBuilder),
}

impl OutputEncoder {
    /// Parquet keeps its rows in an unnamed file in `spool_directory` until `finish`.
    pub fn new(format: OutputFormat, kind: TableKind, spool_directory: &Path) -> io::Result<Self> {
        Ok(Self(match format {
            OutputFormat::JsonLines => State::JsonLines,
            OutputFormat::Gzip => State::Gzip(GzEncoder::new(Vec::new(), flate2::Compression::new(GZIP_LEVEL)).into()),
            OutputFormat::Zstandard => {
                let mut encoder = zstd::Encoder::new(Vec::new(), ZSTD_LEVEL)?;
                encoder.include_checksum(true)?;
                State::Zstandard(encoder)
            }
            OutputFormat::Parquet => State::Parquet(TableBuilder::new_in(kind, spool_directory)?),
        }))
    }

    /// Takes whole `json_lines`, and writes to `output` what is ready.
    pub fn write_lines(&mut self, json_lines: &[u8], mut output: impl Write) -> io::Result<()> {
        let compressed = match &mut self.0 {
            State::JsonLines => return output.write_all(json_lines),
            State::Parquet(table) => return table.write_lines(json_lines),
            State::Gzip(encoder) => encoder.write_all(json_lines).map(|()| encoder.get_mut())?,
            State::Zstandard(encoder) => encoder.write_all(json_lines).map(|()| encoder.get_mut())?,
        };
        output.write_all(compressed.drain(..).as_slice())
    }

    pub fn finish(self, output: &mut (dyn Write + Send)) -> io::Result<()> {
        match self.0 {
            State::JsonLines => Ok(()),
            State::Gzip(encoder) => output.write_all(&encoder.finish()?),
            State::Zstandard(encoder) => output.write_all(&encoder.finish()?),
            State::Parquet(table) => write_parquet(table, output),
        }
    }
}

fn write_parquet(table: TableBuilder, output: &mut (dyn Write + Send)) -> io::Result<()> {
    let batches = table.finish()?;
    let properties =
        WriterProperties::builder().set_compression(Compression::SNAPPY).set_max_row_group_bytes(Some(ROW_GROUP_BYTES));
    let mut writer = ArrowWriter::try_new(output, batches.schema(), Some(properties.build()))?;
    for batch in batches {
        writer.write(&batch.map_err(io::Error::other)?)?;
    }
    Ok(writer.close().map(drop)?)
}
