//! Values of a table, which are in memory or still in the write-ahead log.

use std::num::NonZeroU32;

use bytes::Bytes;
use meshvm_protocol::unpack;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::error::{FatalError, Result};
use crate::io::{LoadSequence, LogPosition, LogReader};

/// Far above the largest batch of commands that a leader builds.
const COMMAND_BYTES_MAX: usize = 1 << 30;

/// A checksummed byte range of the write-ahead log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LogSlice {
    pub position: LogPosition,
    length: u32,
    pub checksum: u32,
}

impl LogSlice {
    /// Describes `data`, which the log holds at `position`.
    pub(crate) fn new(position: LogPosition, data: &[u8]) -> Self {
        Self::with_checksum(position, data.len(), Self::compute_checksum(data))
    }

    pub(crate) fn with_checksum(position: LogPosition, length: usize, checksum: u32) -> Self {
        Self { position, length: length as u32, checksum }
    }

    pub(crate) fn compute_checksum(data: &[u8]) -> u32 {
        XxHash3_64::oneshot(data) as u32
    }

    pub(crate) fn len(self) -> usize {
        self.length as usize
    }

    pub(crate) fn read(self, log: &dyn LogReader) -> Result<Bytes> {
        let data = log.read(self.position, self.len())?;
        if Self::compute_checksum(&data) != self.checksum {
            let Self { position, length, .. } = self;
            return Err(FatalError::Damaged(format!(
                "the {length} bytes at log position {position} fail their checksum"
            )));
        }
        Ok(data)
    }
}

/// A value that is still in the write-ahead log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LoggedValue {
    pub slice: LogSlice,
    /// If the slice holds a packed block of commands, the offset and length of the value within them.
    part: Option<(u32, NonZeroU32)>,
}

/// The commands that the last read unpacked. Neighbouring keys often share them.
#[derive(Default)]
pub(crate) struct UnpackedCommands {
    last: Option<(LogPosition, Bytes)>,
    /// The sum over all reads.
    unpacked_bytes: usize,
}

impl UnpackedCommands {
    /// Whether the reader of a page should end it. A small value can share its commands with megabytes of other writes, so
    /// the size of a page does not bound its work.
    pub(crate) fn has_reached_page_limit(&self) -> bool {
        const PAGE_UNPACKED_BYTES_MAX: usize = 32 << 20;
        self.unpacked_bytes >= PAGE_UNPACKED_BYTES_MAX
    }
}

impl LoggedValue {
    pub(crate) fn new(slice: LogSlice, part: Option<(u32, NonZeroU32)>) -> Self {
        Self { slice, part }
    }

    pub(crate) fn read(self, log: &dyn LogReader, cache: &mut UnpackedCommands) -> Result<Bytes> {
        let Some((offset, length)) = self.part else { return self.slice.read(log) };
        let commands = match &mut cache.last {
            Some((position, commands)) if *position == self.slice.position => commands,
            stale => {
                let commands = unpack_commands(&self.slice.read(log)?)?;
                cache.unpacked_bytes = cache.unpacked_bytes.saturating_add(commands.len());
                &mut stale.insert((self.slice.position, commands)).1
            }
        };
        Ok(Bytes::copy_from_slice(&commands[offset as usize..][..length.get() as usize]))
    }
}

pub(crate) fn unpack_commands(packed: &[u8]) -> Result<Bytes> {
    unpack(packed, COMMAND_BYTES_MAX).map_err(|error| FatalError::ViolatedInvariant(error.to_string()))
}

#[derive(Clone, Debug)]
pub(crate) enum Value {
    Inline(Box<[u8]>),
    Logged(LoggedValue),
}

impl Value {
    pub(super) fn len(&self) -> usize {
        match self {
            Self::Inline(data) => data.len(),
            Self::Logged(value) => value.part.map_or(value.slice.len(), |(_, length)| length.get() as usize),
        }
    }

    pub(crate) fn to_ref(&self) -> ValueRef<'_> {
        match self {
            Self::Inline(data) => ValueRef::Inline(data),
            Self::Logged(value) => ValueRef::Logged(*value),
        }
    }
}

impl From<&[u8]> for Value {
    fn from(data: &[u8]) -> Self {
        Self::Inline(data.into())
    }
}

#[derive(Clone, Copy)]
pub(crate) enum ValueRef<'a> {
    Inline(&'a [u8]),
    Logged(LoggedValue),
}

impl<'a> ValueRef<'a> {
    pub(crate) fn read(self, log: &dyn LogReader) -> Result<Bytes> {
        self.read_cached(log, &mut UnpackedCommands::default())
    }

    pub(crate) fn read_cached(self, log: &dyn LogReader, cache: &mut UnpackedCommands) -> Result<Bytes> {
        match self {
            Self::Inline(data) => Ok(Bytes::copy_from_slice(data)),
            Self::Logged(value) => value.read(log, cache),
        }
    }

    /// See [`LogReader::prefetch`].
    pub(super) fn prefetch(self, log: &dyn LogReader) -> Option<LoadSequence> {
        let Self::Logged(LoggedValue { slice, .. }) = self else { return None };
        log.prefetch(slice.position, slice.len())
    }

    /// For the key spaces whose values are never left in the log.
    pub(crate) fn expect_inline(self) -> &'a [u8] {
        match self {
            Self::Inline(data) => data,
            Self::Logged(slice) => unreachable!("expected an inline value, found {slice:?}"),
        }
    }
}
