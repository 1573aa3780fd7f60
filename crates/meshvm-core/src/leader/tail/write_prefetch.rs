//! Loads the old values of many writes in the background. Their proposal reads each one on the core's thread.

use crate::context::Context;
use crate::io::LoadSequence;
use crate::state::Shard;

/// Each round loads the blocks of one more delta, or of the base. The limit applies if the loaded pages are evicted at once.
const ROUND_COUNT_MAX: u8 = 8;
/// The keys that one call checks, at about 2 µs each.
const STEP_KEY_COUNT: usize = 8192;

#[derive(Clone, Copy, Default)]
pub(crate) struct WritePrefetch {
    last_load: LoadSequence,
    round_count: u8,
    /// The next key of the current round, and the last load that this round has started.
    key_index: usize,
    round_load: Option<LoadSequence>,
}

impl WritePrefetch {
    /// Returns whether the writes to `keys` may be proposed. If not, call it again in a later step.
    pub(crate) fn poll<'a>(
        &mut self,
        keys: impl Iterator<Item = &'a [u8]>,
        shard: &Shard,
        context: &mut Context,
    ) -> bool {
        if self.key_index == 0 && self.last_load > context.disk.finished_load {
            return false;
        }
        if self.round_count == ROUND_COUNT_MAX {
            return true;
        }
        let mut keys = keys.skip(self.key_index);
        let loads =
            keys.by_ref().take(STEP_KEY_COUNT).filter_map(|key| shard.table.prefetch_value(key, &context.disk.log));
        self.round_load = self.round_load.max(loads.max());
        if keys.next().is_some() {
            self.key_index += STEP_KEY_COUNT;
            return false;
        }
        self.key_index = 0;
        let Some(load) = self.round_load.take() else {
            self.round_count = ROUND_COUNT_MAX;
            return true;
        };
        context.counters.disk_waits += 1;
        context.disk.record_load_wait(load);
        (self.last_load, self.round_count) = (load, self.round_count + 1);
        false
    }
}
