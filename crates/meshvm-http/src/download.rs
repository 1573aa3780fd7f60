//! Streams records or results in the requested format.

use std::io::{self, BufWriter, Seek, Write};

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use meshvm_client::{Client, ClientError, OutputEncoder, OutputFormat, TableKind};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::Api;

/// So many downloads read `PARALLEL_PAGE_COUNT` pages at a time. Any further one reads a single page, and waits for none.
pub(crate) const PARALLEL_DOWNLOAD_COUNT_MAX: usize = 4;
const PARALLEL_PAGE_COUNT: usize = 8;

pub(crate) struct Download {
    /// Its streams hold little memory when the HTTP client stops reading.
    pub client: Client,
    _permit: Option<OwnedSemaphorePermit>,
}

impl Download {
    /// Keeps the permit until `blocks` is dropped.
    pub(crate) fn attach_to<S: Stream>(self, blocks: S) -> impl Stream<Item = S::Item> {
        blocks.inspect(move |_| {
            let _owned_by_stream = &self;
        })
    }
}

impl Api {
    pub(crate) async fn begin_download(&self) -> Result<Download, ClientError> {
        let _permit = self.parallel_downloads.clone().try_acquire_owned().ok();
        let page_count = if _permit.is_some() { PARALLEL_PAGE_COUNT } else { 1 };
        Ok(Download { client: self.get_client().await?.limit_read_ahead(page_count), _permit })
    }
}

/// Each writer holds a row group in memory.
static PARQUET_WRITERS: Semaphore = Semaphore::const_new(2);

struct BodyWriter(mpsc::Sender<io::Result<Vec<u8>>>);

impl Write for BodyWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.blocking_send(Ok(bytes.to_vec())).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// An error after the first block aborts the chunked body, so that it cannot pass for a complete one.
pub(crate) fn stream_json_lines(blocks: impl Stream<Item = Result<Vec<u8>, ClientError>> + Send + 'static) -> Response {
    ([(CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(blocks)).into_response()
}

/// Like `stream_json_lines`, and converts the lines to `format`.
pub(crate) fn stream_rows(
    download: Download,
    format: OutputFormat,
    kind: TableKind,
    blocks: impl Stream<Item = Result<Vec<u8>, ClientError>> + Send + 'static,
) -> Response {
    let blocks = download.attach_to(blocks);
    let content_type = match format {
        OutputFormat::JsonLines => return stream_json_lines(blocks),
        OutputFormat::Gzip => "application/gzip",
        OutputFormat::Zstandard => "application/zstd",
        OutputFormat::Parquet => "application/vnd.apache.parquet",
    };
    let (sender, mut receiver) = mpsc::channel(4);
    tokio::task::spawn_blocking(move || {
        if let Err(error) = encode_rows(format, kind, blocks, &sender) {
            let _ = sender.blocking_send(Err(error));
        }
    });
    let body = Body::from_stream(stream::poll_fn(move |context| receiver.poll_recv(context)));
    ([(CONTENT_TYPE, content_type)], body).into_response()
}

fn encode_rows(
    format: OutputFormat,
    kind: TableKind,
    blocks: impl Stream<Item = Result<Vec<u8>, ClientError>>,
    sender: &mpsc::Sender<io::Result<Vec<u8>>>,
) -> io::Result<()> {
    let (runtime, mut blocks) = (Handle::current(), std::pin::pin!(blocks));
    let mut read_block = async || {
        tokio::select! {
            block = blocks.try_next() => block.map_err(io::Error::other),
            () = sender.closed() => Err(io::ErrorKind::BrokenPipe.into()),
        }
    };
    let mut encoder = OutputEncoder::new(format, kind, &std::env::temp_dir())?;
    let mut output = BufWriter::with_capacity(64 << 10, BodyWriter(sender.clone()));
    while let Some(block) = runtime.block_on(read_block())? {
        encoder.write_lines(&block, &mut output)?;
    }
    if format == OutputFormat::Parquet {
        // Through a file, so that a client that stops reading holds no permit.
        let mut file = tempfile::tempfile()?;
        let permit = runtime.block_on(PARQUET_WRITERS.acquire());
        encoder.finish(&mut file)?;
        drop(permit);
        file.rewind()?;
        io::copy(&mut file, &mut output)?;
    } else {
        encoder.finish(&mut output)?;
    }
    output.flush()
}
