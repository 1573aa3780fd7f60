//! Writes long runs of records past the page cache, which saves allocating and clearing its pages
//! (journal/decisions/log-writes.md).

use std::fs::File;
use std::io::{self, IoSlice, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use memmap2::MmapMut;

/// A shorter run does not pay for its own request to the device.
pub(super) const DIRECT_BYTES_MIN: u64 = 64 << 10;
/// The size and the alignment of a huge page.
const BUFFER_BYTES: usize = 2 << 20;

/// A huge page, if the kernel has one. It is physically contiguous, so a request to the device has one segment instead
/// of up to one per page.
struct AlignedBuffer(MmapMut);

impl AlignedBuffer {
    fn new() -> io::Result<Self> {
        // The pages outside the aligned range are never touched, and take no memory.
        let mapping = MmapMut::map_anon(2 * BUFFER_BYTES)?;
        // This fails on a kernel without transparent huge pages, which then maps ordinary pages.
        #[cfg(target_os = "linux")]
        let _ = mapping.advise(memmap2::Advice::HugePage);
        Ok(Self(mapping))
    }

    fn as_mut_slice(&mut self) -> &mut [u8] {
        let padding = self.0.as_ptr().align_offset(BUFFER_BYTES);
        &mut self.0[padding..][..BUFFER_BYTES]
    }
}

#[derive(Default)]
pub(super) struct DirectWriter {
    /// The current segment with `O_DIRECT`, or `None` if its file system does not support that.
    file: Option<File>,
    /// Allocated at the first write.
    buffer: Option<AlignedBuffer>,
}

impl DirectWriter {
    #[cfg(target_os = "linux")]
    pub(super) fn open_segment(&mut self, path: &Path) {
        use std::os::unix::fs::OpenOptionsExt;

        self.file = File::options().write(true).custom_flags(libc::O_DIRECT).open(path).ok();
    }

    #[cfg(not(target_os = "linux"))]
    pub(super) fn open_segment(&mut self, _: &Path) {}

    /// Writes `slices` at `offset`, and returns the number of bytes that have bypassed the page cache. The partial pages
    /// at both ends go through `buffered_file`, so no page is written both ways.
    pub(super) fn write_run(
        &mut self,
        buffered_file: &File,
        mut offset: u64,
        mut slices: &mut [IoSlice<'_>],
    ) -> io::Result<u64> {
        let page_bytes = rustix::param::page_size();
        let buffer = self.buffer.take().map_or_else(AlignedBuffer::new, Ok)?;
        let buffer = self.buffer.insert(buffer).as_mut_slice();
        let (mut remaining_bytes, mut direct_bytes) = (slices.iter().map(|slice| slice.len()).sum::<usize>(), 0);
        while remaining_bytes > 0 {
            let page_offset = offset as usize % page_bytes;
            let is_aligned = page_offset == 0 && remaining_bytes >= page_bytes;
            let length = if is_aligned {
                BUFFER_BYTES.min(remaining_bytes - remaining_bytes % page_bytes)
            } else {
                remaining_bytes.min(page_bytes - page_offset)
            };
            let part = &mut buffer[..length];
            let copied_bytes = (&mut *part).write_vectored(slices)?;
            assert_eq!(copied_bytes, length, "a byte slice takes all of a vectored write that fits");
            IoSlice::advance_slices(&mut slices, length);
            match self.file.as_ref().filter(|_| is_aligned).map(|file| file.write_all_at(part, offset)) {
                Some(Ok(())) => direct_bytes += length as u64,
                // The file system requires a larger alignment.
                Some(Err(error)) if error.kind() == io::ErrorKind::InvalidInput => {
                    self.file = None;
                    buffered_file.write_all_at(part, offset)?;
                }
                Some(Err(error)) => return Err(error),
                None => buffered_file.write_all_at(part, offset)?,
            }
            offset += length as u64;
            remaining_bytes -= length;
        }
        Ok(direct_bytes)
    }
}
