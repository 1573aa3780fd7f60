//! The blocks of the history, as feeds address them.

use std::ops::ControlFlow;

use meshvm_protocol::{BlockEnd, BlockPosition};
use twox_hash::XxHash3_64;

use crate::error::Result;
use crate::store::{TableReader, keys};

pub(super) struct Block<'a> {
    pub key: &'a [u8],
    pub position: BlockPosition,
    /// `None` if the shard had no feed then.
    pub time_ms: Option<u64>,
    pub value: &'a [u8],
}

impl Block<'_> {
    pub(super) fn count_bytes(&self) -> usize {
        self.key.len() + self.value.len()
    }

    pub(super) fn get_end(&self) -> BlockEnd {
        let checksum = XxHash3_64::oneshot_with_seed(self.time_ms.unwrap_or(0), self.value) as u16;
        BlockEnd { position: self.position, checksum: checksum.to_le_bytes() }
    }
}

fn scan_blocks(
    first_key: &[u8],
    reader: &TableReader<'_>,
    mut visit: impl FnMut(Block<'_>) -> Result<ControlFlow<()>>,
) -> Result<()> {
    reader.scan(&keys::get_history_prefix(), first_key, |key, value| {
        let (position, time_ms) = (keys::decode_history(key)?.into(), keys::decode_history_time(key));
        visit(Block { key, position, time_ms, value: value.expect_inline() })
    })
}

/// Visits the blocks after `position` in order.
pub(super) fn scan_blocks_after(
    position: BlockPosition,
    reader: &TableReader<'_>,
    visit: impl FnMut(Block<'_>) -> Result<ControlFlow<()>>,
) -> Result<()> {
    scan_blocks(&keys::encode_history_successor(position), reader, visit)
}

pub(super) fn has_block_after(position: BlockPosition, reader: &TableReader<'_>) -> Result<bool> {
    reader.has_key(&keys::get_history_prefix(), &keys::encode_history_successor(position))
}

pub(super) fn has_block(end: BlockEnd, reader: &TableReader<'_>) -> Result<bool> {
    let mut is_found = false;
    scan_blocks(&keys::encode_history(end.position.into()), reader, |block| {
        is_found = block.get_end() == end;
        Ok(ControlFlow::Break(()))
    })?;
    Ok(is_found)
}
