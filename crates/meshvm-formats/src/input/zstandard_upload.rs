//! A Zstandard decoder whose window, 128 MiB after `zstd --long`, is a mapped file. The `zstd` crate's decoder takes no
//! allocator.
#![allow(unsafe_code)]

use std::ffi::c_void;
use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use memmap2::MmapMut;
use zstd::zstd_safe::{DCtx, get_error_name, zstd_sys};

use super::Stream;
use super::spool_memory::map_spool_file;

/// The largest window that `zstd --long` writes. The default limit of a decoder is 27.
pub(super) const WINDOW_LOG_MAX: u32 = 31;
/// Above the buffers for the window of `zstd`'s default level, 2 MiB.
const ANONYMOUS_BYTES_MAX: usize = 3 << 20;

struct Allocator {
    spool_directory: PathBuf,
    mappings: Vec<MmapMut>,
    /// Why the last allocation failed.
    error: Option<io::Error>,
}

unsafe extern "C" fn allocate_buffer(allocator: *mut c_void, length: usize) -> *mut c_void {
    // SAFETY: `UploadDecoder` passes its `allocator`, which outlives its `context`.
    let allocator = &mut *unsafe { &*allocator.cast::<Mutex<Allocator>>() }.lock().unwrap();
    let mapping = match length > ANONYMOUS_BYTES_MAX {
        true => map_spool_file(&allocator.spool_directory, length),
        false => MmapMut::map_anon(length),
    };
    match mapping {
        Ok(mut mapping) => {
            let address = mapping.as_mut_ptr().cast();
            allocator.mappings.push(mapping);
            address
        }
        Err(error) => {
            allocator.error = Some(error);
            std::ptr::null_mut()
        }
    }
}

unsafe extern "C" fn free_buffer(allocator: *mut c_void, address: *mut c_void) {
    // SAFETY: As in `allocate_buffer`.
    let allocator = unsafe { &*allocator.cast::<Mutex<Allocator>>() };
    allocator.lock().unwrap().mappings.retain(|mapping| mapping.as_ptr() != address.cast());
}

pub(super) struct UploadDecoder {
    input: BufReader<Stream>,
    context: *mut zstd_sys::ZSTD_DCtx,
    allocator: Arc<Mutex<Allocator>>,
    is_within_frame: bool,
}

// SAFETY: Only this decoder has `context`, which is bound to no thread.
unsafe impl Send for UploadDecoder {}

impl UploadDecoder {
    pub(super) fn new(input: Stream, spool_directory: PathBuf) -> io::Result<Self> {
        let allocator = Arc::new(Mutex::new(Allocator { spool_directory, mappings: Vec::new(), error: None }));
        let functions = zstd_sys::ZSTD_customMem {
            customAlloc: Some(allocate_buffer),
            customFree: Some(free_buffer),
            opaque: Arc::as_ptr(&allocator).cast_mut().cast(),
        };
        // SAFETY: The functions return null, or aligned memory that is valid until it is freed.
        let context = unsafe { zstd_sys::ZSTD_createDCtx_advanced(functions) };
        if context.is_null() {
            return Err(ErrorKind::OutOfMemory.into());
        }
        // SAFETY: `context` is valid. A refusal leaves the default limit.
        unsafe {
            zstd_sys::ZSTD_DCtx_setParameter(
                context,
                zstd_sys::ZSTD_dParameter::ZSTD_d_windowLogMax,
                WINDOW_LOG_MAX as i32,
            )
        };
        Ok(Self { input: BufReader::with_capacity(DCtx::in_size(), input), context, allocator, is_within_frame: false })
    }

    /// Decodes what `input` has buffered, and returns the number of bytes in `buffer`.
    fn decode_buffered_input(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let compressed = self.input.buffer();
        let mut input = zstd_sys::ZSTD_inBuffer { src: compressed.as_ptr().cast(), size: compressed.len(), pos: 0 };
        let mut output = zstd_sys::ZSTD_outBuffer { dst: buffer.as_mut_ptr().cast(), size: buffer.len(), pos: 0 };
        // SAFETY: `context` is valid, and keeps no pointer into the two slices.
        let code = unsafe { zstd_sys::ZSTD_decompressStream(self.context, &mut output, &mut input) };
        // SAFETY: The function only compares its argument.
        if unsafe { zstd_sys::ZSTD_isError(code) } != 0 {
            let allocation_error = self.allocator.lock().unwrap().error.take();
            return Err(allocation_error.unwrap_or_else(|| io::Error::other(get_error_name(code))));
        }
        if input.pos + output.pos > 0 {
            self.is_within_frame = code != 0;
        }
        self.input.consume(input.pos);
        Ok(output.pos)
    }
}

impl Read for UploadDecoder {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while !buffer.is_empty() {
            let length = self.decode_buffered_input(buffer)?;
            if length > 0 {
                return Ok(length);
            }
            match (self.input.fill_buf()?.is_empty(), self.is_within_frame) {
                (true, true) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "incomplete frame")),
                (true, false) => break,
                _ => {}
            }
        }
        Ok(0)
    }
}

impl Drop for UploadDecoder {
    fn drop(&mut self) {
        // SAFETY: `context` is valid, and is not used again.
        unsafe { zstd_sys::ZSTD_freeDCtx(self.context) };
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn compress_frame(text: &[u8], window_log: u32) -> Vec<u8> {
        let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
        encoder.window_log(window_log).unwrap();
        encoder.include_checksum(true).unwrap();
        encoder.write_all(text).unwrap();
        encoder.finish().unwrap()
    }

    fn decode_upload(compressed: &[u8], spool_directory: PathBuf) -> io::Result<String> {
        io::read_to_string(UploadDecoder::new(Box::new(io::Cursor::new(compressed.to_vec())), spool_directory)?)
    }

    #[test]
    fn frames_with_any_window_are_decoded_or_fail_with_their_cause() {
        let text = String::from_iter((0..200_000).map(|number| format!("{number}\n")));
        let mut frames = [17, 23, 20, 24].map(|window_log| compress_frame(text.as_bytes(), window_log)).concat();
        let directory = tempfile::tempdir().unwrap();
        let decode_frames = |frames: &[u8]| decode_upload(frames, directory.path().into());
        assert!(decode_frames(&frames).unwrap() == text.repeat(4));
        for length in [4, frames.len() / 3, frames.len() - 1] {
            assert_eq!(decode_frames(&frames[..length]).unwrap_err().kind(), ErrorKind::UnexpectedEof);
        }
        assert_eq!(decode_upload(&frames, directory.path().join("missing")).unwrap_err().kind(), ErrorKind::NotFound);
        *frames.last_mut().unwrap() ^= 1;
        assert!(decode_frames(&frames).unwrap_err().to_string().contains("checksum"));
    }
}
