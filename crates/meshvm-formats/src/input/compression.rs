//! gzip and Zstandard. Their checksums follow the data, so a stream of unknown length passes corrupt rows on before it fails.

use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Seek};

use flate2::bufread::GzDecoder;

use super::Stream;
use super::quota::ReadQuota;
use super::text::StopSignal;
use super::zstandard_upload::{UploadDecoder, WINDOW_LOG_MAX};

/// As much as one line may take in the same directory.
const SPOOLED_BYTES_MAX: u64 = super::LINE_BYTES_MAX as u64;
const VERIFIED_BLOCK_BYTES: u64 = 1 << 20;
const GZIP_BUFFER_BYTES: usize = 32 << 10;
const GZIP_SIGNATURE: &[u8] = b"\x1f\x8b";
/// `pzstd` starts its files with a skippable frame.
pub(super) const COMPRESSION_SIGNATURES: [&[u8]; 3] = [GZIP_SIGNATURE, b"\x28\xb5\x2f\xfd", b"\x50\x2a\x4d\x18"];

/// `stream` starts with `signature`. If it reads the regular `file`, the checksums are verified first.
pub(super) fn open_compressed(
    signature: &[u8],
    stream: Stream,
    file: Option<File>,
    quota: Option<&ReadQuota>,
    stop_signal: Option<&StopSignal>,
) -> io::Result<Stream> {
    let mut decoder = create_decoder(signature, stream, quota)?;
    let Some(mut file) = file else { return Ok(Box::new(UnverifiedDecoder(decoder))) };
    while io::copy(&mut decoder.by_ref().take(VERIFIED_BLOCK_BYTES), &mut io::sink())? > 0 {
        if stop_signal.is_some_and(|signal| *signal.borrow() || signal.has_changed().is_err()) {
            return Err(io::Error::other(crate::FormatError::Interrupted));
        }
    }
    drop(decoder);
    file.rewind()?;
    create_decoder(signature, Box::new(file), quota)
}

/// Copies a `stream` that is known to end into a temporary file, and returns that file too unless the stream is too long.
pub(super) fn spool_compressed(mut stream: Stream, quota: Option<&ReadQuota>) -> io::Result<(Stream, Option<File>)> {
    let directory = quota.map_or_else(std::env::temp_dir, |quota| quota.spool_directory.clone());
    let mut file = tempfile::tempfile_in(&directory).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot create a temporary file in {}: {error}", directory.display()))
    })?;
    let is_complete = io::copy(&mut stream.by_ref().take(SPOOLED_BYTES_MAX + 1), &mut file)? <= SPOOLED_BYTES_MAX;
    file.rewind()?;
    Ok(if is_complete { (Box::new(file.try_clone()?), Some(file)) } else { (Box::new(file.chain(stream)), None) })
}

fn create_decoder(signature: &[u8], stream: Stream, quota: Option<&ReadQuota>) -> io::Result<Stream> {
    Ok(match (signature, quota) {
        (GZIP_SIGNATURE, _) => {
            Box::new(GzipMembers(Some(GzDecoder::new(BufReader::with_capacity(GZIP_BUFFER_BYTES, stream)))))
        }
        (_, Some(quota)) => Box::new(UploadDecoder::new(stream, quota.spool_directory.clone())?),
        _ => {
            let mut decoder = zstd::Decoder::new(stream)?;
            decoder.window_log_max(WINDOW_LOG_MAX)?;
            Box::new(decoder)
        }
    })
}

/// Unlike `MultiGzDecoder`, and like `gzip`, it skips the zeros with which a writer fills its last block.
struct GzipMembers(Option<GzDecoder<BufReader<Stream>>>);

impl Read for GzipMembers {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = &mut self.0 {
            let length = member.read(buffer)?;
            if length > 0 || buffer.is_empty() {
                return Ok(length);
            }
            let input = member.get_mut();
            while let zero_count @ 1.. = input.fill_buf()?.iter().take_while(|&&byte| byte == 0).count() {
                input.consume(zero_count);
            }
            let has_member = !input.buffer().is_empty();
            self.0 = self.0.take().filter(|_| has_member).map(|member| GzDecoder::new(member.into_inner()));
        }
        Ok(0)
    }
}

struct UnverifiedDecoder(Stream);

impl Read for UnverifiedDecoder {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).map_err(|error| match error.kind() {
            ErrorKind::InvalidInput | ErrorKind::UnexpectedEof | ErrorKind::Other
                if !error.get_ref().is_some_and(|cause| cause.is::<crate::FormatError>()) =>
            {
                io::Error::other(format!("{error}; the rows before this error may be corrupt"))
            }
            _ => error,
        })
    }
}
