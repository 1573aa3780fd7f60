//! The plan of an undo: for each record that its jobs have written, a summary of all writes since then.
//!
//! A plan is in the table, so it takes bounded memory and survives a change of leader. It is derived from the history
//! alone, which also has the undo's own writes. So a dry run may build it, and a backup omits it.

use std::collections::BTreeMap;

use meshvm_protocol::{Author, JobNumber, WriteEffect};
use serde::{Deserialize, Serialize};

use super::plan_entry::PlanEntry;
use super::scan::{HistoryCursor, HistoryScan};
use crate::codec::{decode, encode};
use crate::error::Result;
use crate::store::{Key, Memtable, TableReader, keys};

/// Stored under the prefix of the plan's records.
#[derive(Serialize, Deserialize)]
struct PlanHeader {
    cursor: HistoryCursor,
    /// A record whose old value the history lacks.
    incomplete_key: Option<Key>,
}

pub(super) struct PlanUpdate {
    pub writes: Memtable,
    /// Whether the plan, with `writes`, includes the whole history.
    pub is_current: bool,
    /// A record whose old value the history lacks.
    pub incomplete_key: Option<Key>,
}

/// Adds about `bytes_max` of the history to the plan of `jobs`, whose first block has `first_key`.
pub(super) fn advance_plan(
    jobs: &[JobNumber],
    first_key: &Key,
    bytes_max: usize,
    reader: &TableReader<'_>,
) -> Result<PlanUpdate> {
    let (prefix, mut writes) = (keys::encode_undo_plan(jobs), Memtable::default());
    let stored_header = reader.get_inline(&prefix)?;
    let mut header = stored_header.map(decode).transpose()?.unwrap_or_else(|| PlanHeader {
        cursor: HistoryCursor { key: first_key.clone(), write_index: 0 },
        incomplete_key: None,
    });
    let (scan, mut plans) =
        (HistoryScan { selection: None, end_key: None, bytes_max }, BTreeMap::<Key, PlanEntry>::new());
    let has_more = scan.visit_writes(&mut header.cursor, reader, |_, _, write| {
        let key = keys::extend(&prefix, write.key);
        let (mut plan, mut loaded_bytes) = (plans.remove(&key), 0);
        if plan.is_none()
            && let Some(stored) = reader.get_inline(&key)?
        {
            (plan, loaded_bytes) = (Some(decode(stored)?), stored.len());
        }
        let is_own = write.job.is_some_and(|job| jobs.contains(&job));
        let plan = if is_own {
            let effect = write.get_effect()?;
            if effect == WriteEffect::TooLarge {
                header.incomplete_key = Some(write.key.into());
            }
            Some(plan.unwrap_or_default().add_own_write(effect, write.is_sum()))
        } else {
            plan.map(|plan| match write.author {
                Author::Undo(job) | Author::Revert(job, _) if job == jobs[0] => plan.add_own_revert(),
                Author::Revert(_, cancellation) => plan.add_foreign_revert(cancellation, write.is_sum()),
                Author::Restore => plan.add_restore(),
                Author::Program(_) | Author::Undo(_) | Author::Other => plan.add_foreign_write(write.is_sum()),
            })
        };
        plans.extend(plan.map(|plan| (key, plan)));
        Ok(loaded_bytes + if is_own { write.estimate_bytes() } else { write.estimate_skip_bytes() })
    })?;
    plans.into_iter().for_each(|(key, plan)| writes.put(key, encode(&plan)[..].into()));
    let encoded_header = encode(&header);
    if stored_header != Some(&encoded_header) {
        writes.put(prefix, encoded_header[..].into());
    }
    Ok(PlanUpdate { writes, is_current: !has_more, incomplete_key: header.incomplete_key })
}
