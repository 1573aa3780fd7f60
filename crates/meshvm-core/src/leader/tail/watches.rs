//! What is written to a partition while a worker runs a stop on it, and the keys whose writers must wait.

use std::ops::Range;

use rangemap::RangeSet;

use super::recent_writes::RecentWrites;
use crate::flow::TaskId;
use crate::store::{Key, Memtable, keys};

/// Beyond this, the written keys are merged into one range.
const WRITTEN_KEY_COUNT_MAX: usize = 4096;

struct Watch {
    task: TaskId,
    partition_prefix: Key,
    written_keys: RangeSet<Key>,
    /// Stops and imports that would write these keys wait for the task. Validation does not rely on that.
    protected_keys: RangeSet<Key>,
}

#[derive(Default)]
pub(crate) struct Watches {
    /// At most one per worker.
    tasks: Vec<Watch>,
    pub imports: RecentWrites,
}

fn create_point_range(key: &[u8]) -> Range<Key> {
    key.into()..keys::get_successor(key)
}

fn iter_partition_keys<'a>(writes: &'a Memtable, prefix: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
    writes.iter_from(prefix).map(|(key, _)| key).take_while(move |key| key.starts_with(prefix))
}

impl Watches {
    pub(crate) fn begin_watch(&mut self, task: TaskId, partition_prefix: Key, protected_keys: RangeSet<Key>) {
        self.tasks.push(Watch { task, partition_prefix, written_keys: RangeSet::new(), protected_keys });
    }

    /// Whether none of `accessed_keys` was written since `begin_watch`.
    pub(crate) fn is_unchanged(&self, task: TaskId, accessed_keys: &RangeSet<Key>) -> bool {
        self.tasks
            .iter()
            .any(|watch| watch.task == task && !watch.written_keys.iter().any(|range| accessed_keys.overlaps(range)))
    }

    pub(crate) fn end_watch(&mut self, task: TaskId) {
        self.tasks.retain(|watch| watch.task != task);
    }

    pub(crate) fn has_task(&self, task: TaskId) -> bool {
        self.tasks.iter().any(|watch| watch.task == task)
    }

    pub(crate) fn has_protected_keys(&self) -> bool {
        self.tasks.iter().any(|watch| !watch.protected_keys.is_empty()) || self.imports.has_protected_keys()
    }

    pub(crate) fn is_protected(&self, key: &Key) -> bool {
        self.is_protected_by_task(key) || self.imports.is_protected(key)
    }

    pub(crate) fn is_protected_by_task(&self, key: &Key) -> bool {
        self.tasks.iter().any(|watch| watch.protected_keys.contains(key))
    }

    pub(crate) fn has_import_conflict<'a>(&self, mut keys: impl Iterator<Item = &'a [u8]>) -> bool {
        self.imports.has_protected_keys() && keys.any(|key| self.imports.is_protected(key))
    }

    pub(crate) fn has_task_conflict(&self, writes: &Memtable) -> bool {
        !self.tasks.is_empty() && writes.iter_from(&[]).any(|(key, _)| self.is_protected_by_task(&key.into()))
    }

    pub(crate) fn blocks_writes(&self, writes: &Memtable) -> bool {
        self.has_protected_keys() && writes.iter_from(&[]).any(|(key, _)| self.is_protected(&key.into()))
    }

    /// Any key in `range` may have been written.
    pub(super) fn record_range(&mut self, range: &Range<Key>) {
        self.tasks.iter_mut().for_each(|watch| watch.written_keys.insert(range.clone()));
    }

    #[inline]
    pub(super) fn record_writes(&mut self, writes: &Memtable) {
        for Watch { partition_prefix, written_keys, .. } in &mut self.tasks {
            for key in iter_partition_keys(writes, partition_prefix) {
                written_keys.insert(create_point_range(key));
                if written_keys.len() > WRITTEN_KEY_COUNT_MAX
                    && let Some((first, last)) = written_keys.first().zip(written_keys.last())
                {
                    written_keys.insert(first.start.clone()..last.end.clone());
                }
            }
        }
    }
}
