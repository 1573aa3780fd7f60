//! Streams records or results in the requested format. A few downloads read ahead. Any other holds a thread, a permit or
//! a page only while it converts that page, and waits for its client with the output in a file.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::FromRequestParts;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::http::{StatusCode, Version};
use axum::response::{IntoResponse, Response};
use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use meshvm_client::{Client, ClientError, OutputEncoder, OutputFormat, TableKind};
use tempfile::{SpooledData, SpooledTempFile};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;

use crate::Api;
use crate::error::ApiError;
use crate::non_finite::{accepts_json5, mask_records, quote_literals};

/// So many downloads read `PARALLEL_PAGE_COUNT` pages ahead.
pub(crate) const PARALLEL_DOWNLOAD_COUNT_MAX: usize = 2;
const PARALLEL_PAGE_COUNT: usize = 8;
/// The pages that all further downloads convert at a time.
pub(crate) const SHARED_PAGE_COUNT: usize = 4;
/// The output that such a download keeps in memory.
const FRAME_BYTES: usize = 64 << 10;
/// The same for a response that is not streamed.
const BODY_BYTES_MAX: usize = 512 << 10;

/// Each writer holds a row group in memory.
static PARQUET_WRITERS: Semaphore = Semaphore::const_new(2);

type Frames = BoxStream<'static, io::Result<Bytes>>;

impl Api {
    /// Returns a client for one stream, and the permit with which it reads ahead, if any.
    pub(crate) async fn create_stream_client(&self) -> Result<(Client, Option<OwnedSemaphorePermit>), ClientError> {
        let client = self.get_client().await?;
        Ok(match self.parallel_downloads.clone().try_acquire_owned() {
            Ok(permit) => (client.limit_read_ahead(PARALLEL_PAGE_COUNT), Some(permit)),
            Err(_) => (client.read_on_demand(self.download_pages.clone()), None),
        })
    }
}

pub(crate) struct Download {
    pub client: Client,
    parallel_permit: Option<OwnedSemaphorePermit>,
    accepts_json5: bool,
    api: Arc<Api>,
}

impl FromRequestParts<Arc<Api>> for Download {
    type Rejection = ApiError;

    async fn from_request_parts(request: &mut Parts, api: &Arc<Api>) -> Result<Self, ApiError> {
        if request.version < Version::HTTP_11 {
            let message = "a streamed response requires HTTP/1.1, because in HTTP/1.0 a truncated one looks complete; \
                           in nginx, set `proxy_http_version 1.1`";
            return Err(ApiError::new(StatusCode::HTTP_VERSION_NOT_SUPPORTED, "invalid_request", message));
        }
        let (client, parallel_permit) = api.create_stream_client().await?;
        Ok(Self { client, parallel_permit, accepts_json5: accepts_json5(&request.headers), api: api.clone() })
    }
}

impl Download {
    /// Converts the JSON lines of `first_block` and `blocks`. An error aborts the chunked body, so that it cannot pass
    /// for a complete one.
    pub(crate) async fn stream_rows(
        self,
        format: OutputFormat,
        kind: TableKind,
        first_block: Vec<u8>,
        blocks: impl Stream<Item = Result<Vec<u8>, ClientError>> + Send + 'static,
    ) -> Result<Response, ApiError> {
        let content_type = match format {
            OutputFormat::JsonLines => "application/x-ndjson",
            OutputFormat::Gzip => "application/gzip",
            OutputFormat::Zstandard => "application/zstd",
            OutputFormat::Parquet => "application/vnd.apache.parquet",
        };
        let converter = Converter::new(self, format, kind).map_err(ApiError::internal)?;
        let (first_frames, converter) = converter.convert_block(first_block).await.map_err(ApiError::internal)?;
        let frames = stream::try_unfold(Some((converter, Box::pin(blocks))), |state| async move {
            let Some((converter, mut blocks)) = state else { return io::Result::Ok(None) };
            let Some(block) = blocks.try_next().await.map_err(io::Error::other)? else {
                return Ok(Some((converter.finish_output().await?, None)));
            };
            let (frames, converter) = converter.convert_block(block).await?;
            Ok(Some((frames, Some((converter, blocks)))))
        });
        Ok(([(CONTENT_TYPE, content_type)], Body::from_stream(first_frames.chain(frames.try_flatten())))
            .into_response())
    }

    /// `stream_rows` for lines that are not records.
    pub(crate) async fn stream_json_lines(
        self,
        blocks: impl Stream<Item = Result<Vec<u8>, ClientError>> + Send + 'static,
    ) -> Result<Response, ApiError> {
        self.stream_rows(OutputFormat::JsonLines, TableKind::Results, Vec::new(), blocks).await
    }

    /// For a stream that does not end, and would keep other downloads from reading ahead.
    pub(crate) fn disable_read_ahead(&mut self) {
        if self.parallel_permit.take().is_some() {
            self.client = self.client.read_on_demand(self.api.download_pages.clone());
        }
    }

    fn create_spool(&self, memory_bytes_max: usize) -> SpooledTempFile {
        SpooledTempFile::new_in(memory_bytes_max, &self.api.metric_sources.data_directory)
    }
}

struct Converter {
    download: Download,
    format: OutputFormat,
    kind: TableKind,
    encoder: OutputEncoder,
}

impl Converter {
    fn new(download: Download, format: OutputFormat, kind: TableKind) -> io::Result<Self> {
        let mut encoder = OutputEncoder::new(format, kind, &std::env::temp_dir())?;
        if download.parallel_permit.is_none() {
            encoder.limit_memory()?;
        }
        Ok(Self { download, format, kind, encoder })
    }

    async fn convert_block(mut self, block: Vec<u8>) -> io::Result<(Frames, Self)> {
        let convert = move || {
            let frames = self.encode_lines(block.into())?;
            self.download.client.release_page();
            Ok((frames, self))
        };
        spawn_blocking(convert).await?
    }

    fn encode_lines(&mut self, mut lines: Bytes) -> io::Result<Frames> {
        let is_parallel = self.download.parallel_permit.is_some();
        if self.format == OutputFormat::JsonLines {
            if !self.download.accepts_json5 {
                lines = quote_literals(if self.kind == TableKind::Records { mask_records(lines)? } else { lines });
            }
            if is_parallel {
                return Ok(stream::iter([Ok(lines)]).boxed());
            }
        }
        let mut output = self.download.create_spool(if is_parallel { usize::MAX } else { FRAME_BYTES });
        self.encoder.write_lines(&lines, &mut output)?;
        read_spool(output)
    }

    async fn finish_output(self) -> io::Result<Frames> {
        let permit = if self.format == OutputFormat::Parquet { PARQUET_WRITERS.acquire().await.ok() } else { None };
        let finish = move || {
            // A whole Parquet file could fill the disk of the data directory.
            let mut output = match permit {
                Some(_) => SpooledTempFile::new(FRAME_BYTES),
                None => self.download.create_spool(FRAME_BYTES),
            };
            self.encoder.finish(&mut output)?;
            drop(permit);
            read_spool(output)
        };
        spawn_blocking(finish).await?
    }
}

/// Keeps large `content` in a temporary file, if there is room for one, while its client reads it.
pub(crate) async fn spool_large_body(content: Bytes) -> Body {
    if content.len() <= BODY_BYTES_MAX {
        return content.into();
    }
    let (mut spool, spooled_content) = (SpooledTempFile::new(0), content.clone());
    match spawn_blocking(move || spool.write_all(&spooled_content).and_then(|()| read_spool(spool))).await {
        Ok(Ok(frames)) => Body::from_stream(frames),
        _ => content.into(),
    }
}

fn read_spool(mut spool: SpooledTempFile) -> io::Result<Frames> {
    spool.rewind()?;
    Ok(match spool.into_inner() {
        SpooledData::InMemory(bytes) => stream::iter([Ok(bytes.into_inner().into())]).boxed(),
        SpooledData::OnDisk(file) => {
            stream::try_unfold(file, async |file| spawn_blocking(|| read_frame(file)).await?).boxed()
        }
    })
}

/// A frame ends with a line, unless that is longer.
fn read_frame(mut file: File) -> io::Result<Option<(Bytes, File)>> {
    let mut frame = Vec::with_capacity(FRAME_BYTES);
    (&file).take(FRAME_BYTES as u64).read_to_end(&mut frame)?;
    let rest = frame.split_off(memchr::memrchr(b'\n', &frame).map_or(frame.len(), |index| index + 1));
    file.seek_relative(-(rest.len() as i64))?;
    Ok((!frame.is_empty()).then(|| (frame.into(), file)))
}
