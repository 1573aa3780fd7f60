//! The text that tells how far a consumer has read a feed.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use meshvm_protocol::{Feed, FeedId, FeedPart, FeedPosition, RequestError, ShardId, pack, unpack};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{ClientError, Result};

const FORMAT_VERSION: u8 = 1;
const UNPACKED_BYTES_MAX: usize = 4 << 20;

fn compute_checksum(bytes: &[u8]) -> [u8; 4] {
    (XxHash3_64::oneshot(bytes) as u32).to_le_bytes()
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct FeedCursor {
    /// Of the feed's name. It only selects the message for a cursor with another `feed`.
    name_checksum: [u8; 4],
    feed: FeedId,
    part: FeedPart,
    /// The shards are explicit, and `part` is a range of hashes, so the format does not depend on the cluster map.
    pub positions: BTreeMap<ShardId, FeedPosition>,
}

#[derive(Serialize, Deserialize)]
struct StoredCursor {
    format_version: u8,
    name_checksum: [u8; 4],
    feed: FeedId,
    part: FeedPart,
    /// Each is the difference from the previous shard, so that they compress.
    shard_steps: Vec<u32>,
    positions: Vec<FeedPosition>,
}

impl FeedCursor {
    pub(super) fn new(feed: &Feed, part: FeedPart, positions: BTreeMap<ShardId, FeedPosition>) -> Self {
        Self { name_checksum: compute_checksum(feed.definition.name.as_bytes()), feed: feed.id, part, positions }
    }

    /// The text is safe in a URL and in a shell, and does not start with a hyphen.
    pub(super) fn encode(&self) -> String {
        let &Self { name_checksum, feed, part, ref positions } = self;
        let shard_steps =
            positions.keys().scan(0, |previous, shard| Some(shard.0 - std::mem::replace(previous, shard.0)));
        let (shard_steps, positions) = (shard_steps.collect(), positions.values().copied().collect());
        let stored = StoredCursor { format_version: FORMAT_VERSION, name_checksum, feed, part, shard_steps, positions };
        let packed = pack(&postcard::to_stdvec(&stored).expect("a cursor is serializable"));
        URL_SAFE_NO_PAD.encode([&packed[..], &compute_checksum(&packed)].concat())
    }

    pub(super) fn parse(text: &str) -> Result<Self> {
        let decode = || {
            let bytes = URL_SAFE_NO_PAD.decode(text.trim()).ok()?;
            let (packed, _) =
                bytes.split_last_chunk().filter(|(packed, checksum)| compute_checksum(packed) == **checksum)?;
            let StoredCursor { format_version, name_checksum, feed, part, shard_steps, positions } =
                postcard::from_bytes(&unpack(packed, UNPACKED_BYTES_MAX).ok()?).ok()?;
            let shards = shard_steps.into_iter().scan(0u32, |shard, step| {
                *shard = shard.checked_add(step)?;
                Some(ShardId(*shard))
            });
            let positions = shards.zip(positions).collect();
            (format_version == FORMAT_VERSION).then_some(Self { name_checksum, feed, part, positions })
        };
        let message = "the cursor is malformed; pass the whole string of a {\"cursor\": ...} line of this feed";
        decode().ok_or_else(|| ClientError::InvalidArgument(message.to_owned()))
    }

    /// Fails unless a read of `part` of `feed` can continue from here.
    pub(super) fn check_scope(&self, feed: &Feed, part: FeedPart) -> Result<()> {
        let name = &feed.definition.name;
        if self.name_checksum != compute_checksum(name.as_bytes()) {
            return Err(ClientError::InvalidArgument(format!("the cursor belongs to another feed than {name:?}")));
        }
        if self.feed != feed.id {
            let cause = format!(
                "the cursor belongs to feed {name:?} of another cluster, or is from before a restore, a recovery or a \
                 deletion of this feed"
            );
            return Err(RequestError::FeedCursorExpired(cause).into());
        }
        if !self.part.contains_part(part) {
            let message =
                format!("the cursor belongs to part {} of the feed, which does not contain part {part}", self.part);
            return Err(ClientError::InvalidArgument(message));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::{BlockEnd, BlockPosition};

    use super::*;

    /// Each shard has had its own elections, and up to 10^8 writes since the last one.
    fn create_cursor(shard_count: u32) -> FeedCursor {
        let create_entry = |shard: u32| {
            let hash = XxHash3_64::oneshot(&shard.to_le_bytes());
            let position =
                BlockPosition { leader_index: (hash >> 44), command_index: (hash >> 16) % 100_000_000, write_index: 0 };
            (ShardId(shard), FeedPosition::History(BlockEnd { position, checksum: (hash as u16).to_le_bytes() }))
        };
        let positions = (1..=shard_count).map(create_entry).collect();
        FeedCursor { name_checksum: [1; 4], feed: FeedId(u64::MAX), part: FeedPart::WHOLE, positions }
    }

    #[test]
    fn cursor_of_1600_shards_takes_less_than_14_characters_each() {
        let cursor = create_cursor(1600);
        let text = cursor.encode();
        assert!(text.len() < 14 * 1600 && text.starts_with('A'), "{} characters", text.len());
        assert_eq!(FeedCursor::parse(&text).unwrap(), cursor);
    }

    #[test]
    fn truncated_or_changed_cursor_is_malformed() {
        let text = create_cursor(5).encode();
        for index in 0..text.len() {
            let replacement = if &text[index..=index] == "x" { "y" } else { "x" };
            assert!(FeedCursor::parse(&text[..index]).is_err());
            assert!(FeedCursor::parse(&[&text[..index], replacement, &text[index + 1..]].concat()).is_err());
        }
    }
}
