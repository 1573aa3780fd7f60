//! The effect of an undo's jobs on one record, and the value that reverts it.

use std::collections::BTreeMap;

use bytes::Bytes;
use meshvm_document::{read_int, read_map, write_int};
use meshvm_protocol::{RECORD_BYTES_MAX, WriteEffect};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

type Amounts = BTreeMap<String, i128>;

#[derive(Serialize, Deserialize)]
pub(super) enum RecordPlan {
    /// Only the jobs have written the record. `amounts` is present if they have used only `add`.
    Restore {
        original: Option<Bytes>,
        latest_hash: u64,
        amounts: Option<Amounts>,
    },
    /// The jobs and the later writers have used only `add`.
    Subtract(Amounts),
    Conflict,
    Reverted,
    /// Like `Restore` without `amounts`, but the last write was an `add`, so the record may differ from the history.
    RestoreAfterSum {
        original: Option<Bytes>,
    },
    /// Like `Subtract`, but only the jobs have written the record.
    SubtractOwn(Amounts),
    /// Like `SubtractOwn`, but an `add` has created a field, which a subtraction would leave. `original` is exact.
    RestoreAfterNewField {
        original: Option<Bytes>,
        amounts: Amounts,
    },
}

pub(super) enum Revert {
    /// To the value before the first change of the jobs.
    Restore {
        document: Option<Bytes>,
        is_sum: bool,
    },
    Subtract(Bytes),
    Conflict,
    Done,
}

/// A document is never empty.
fn hash_document(document: Option<&[u8]>) -> u64 {
    XxHash3_64::oneshot(document.unwrap_or_default())
}

/// Yields the name, the encoded value and the value of each int field.
fn iter_int_fields(document: Option<&[u8]>) -> impl Iterator<Item = (&str, &[u8], i64)> {
    let entries = document.and_then(|document| read_map(document).ok()).into_iter().flatten();
    entries.map_while(Result::ok).filter_map(|(name, value)| Some((name, value, read_int(value).ok()?)))
}

fn add_differences(amounts: &mut Amounts, before: Option<&[u8]>, after: Option<&[u8]>) {
    let old_values: BTreeMap<_, _> = iter_int_fields(before).map(|(name, _, value)| (name, value)).collect();
    for (name, _, value) in iter_int_fields(after) {
        let amount = i128::from(value) - i128::from(old_values.get(name).copied().unwrap_or(0));
        if amount != 0 {
            *amounts.entry(name.to_owned()).or_default() += amount;
        }
    }
}

/// Returns `None` if a field is missing, or if a difference or the record would exceed its limit.
fn subtract_amounts(mut amounts: Amounts, document: &[u8]) -> Option<Bytes> {
    let (mut result, mut copied_bytes) = (Vec::new(), 0);
    for (name, encoded, value) in iter_int_fields(Some(document)) {
        let Some(amount) = amounts.remove(name) else { continue };
        let offset = encoded.as_ptr().addr() - document.as_ptr().addr();
        result.extend_from_slice(&document[copied_bytes..offset]);
        write_int(i64::try_from(i128::from(value) - amount).ok()?, &mut result);
        copied_bytes = offset + encoded.len();
    }
    result.extend_from_slice(&document[copied_bytes..]);
    (amounts.is_empty() && result.len() <= RECORD_BYTES_MAX).then(|| result.into())
}

impl RecordPlan {
    /// Whether the jobs have used more than `add`, and nobody else has written since.
    pub(super) fn has_replaced_record(&self) -> bool {
        matches!(self, Self::Restore { amounts: None, .. } | Self::RestoreAfterSum { .. })
    }

    pub(super) fn add_foreign_write(self, is_sum: bool) -> Self {
        match self {
            Self::Restore { amounts: Some(amounts), .. }
            | Self::Subtract(amounts)
            | Self::SubtractOwn(amounts)
            | Self::RestoreAfterNewField { amounts, .. }
                if is_sum =>
            {
                Self::Subtract(amounts)
            }
            Self::Reverted => Self::Reverted,
            _ => Self::Conflict,
        }
    }

    /// The cut of a backup can have an atomic `add` and lack a concurrent one that the shard committed first. The restored
    /// record then differs from the values in the history, but the amounts are right.
    fn compare_document(self, document: Option<&[u8]>) -> Self {
        match self {
            Self::Restore { latest_hash, .. } if latest_hash == hash_document(document) => self,
            Self::Restore { amounts: None, .. } => Self::Conflict,
            // `original` may include such an `add`, unless the record was absent.
            Self::Restore { original: Some(_), amounts: Some(amounts), .. } => Self::SubtractOwn(amounts),
            _ => self,
        }
    }

    /// Precedes a write of the jobs other than `add`. No `add` is concurrent with it, so `before` is exact.
    fn resolve_original(self, before: Option<&[u8]>) -> Self {
        let original = match self {
            Self::RestoreAfterSum { original } | Self::RestoreAfterNewField { original, .. } => original,
            Self::SubtractOwn(amounts) => match before.and_then(|document| subtract_amounts(amounts, document)) {
                None => return Self::Conflict,
                original => original,
            },
            _ => return self,
        };
        Self::Restore { original, latest_hash: hash_document(before), amounts: None }
    }

    /// The same before an `add` that creates a field, which locks the record like a `put`.
    fn resolve_before_new_field(self, before: Option<&[u8]>) -> Self {
        match self {
            Self::Restore { original, amounts: Some(amounts), .. } => Self::RestoreAfterNewField { original, amounts },
            Self::SubtractOwn(amounts) => match before.and_then(|document| subtract_amounts(amounts.clone(), document))
            {
                None => Self::Conflict,
                original => Self::RestoreAfterNewField { original, amounts },
            },
            _ => self,
        }
    }

    pub(super) fn add_own_write(plan: Option<Self>, effect: WriteEffect, is_sum: bool) -> Option<Self> {
        let mut plan = match effect {
            WriteEffect::Changed { before, after } => {
                let mut plan = plan.map_or_else(
                    || Self::Restore { original: before.clone(), latest_hash: 0, amounts: Some(Amounts::new()) },
                    |plan| match plan {
                        Self::Restore { amounts: None, .. } if is_sum => plan,
                        _ => plan.compare_document(before.as_deref()),
                    },
                );
                if !is_sum {
                    plan = plan.resolve_original(before.as_deref());
                } else if iter_int_fields(before.as_deref()).count() < iter_int_fields(after.as_deref()).count() {
                    plan = plan.resolve_before_new_field(before.as_deref());
                }
                if let Self::Restore { latest_hash, .. } = &mut plan {
                    *latest_hash = hash_document(after.as_deref());
                }
                if is_sum
                    && let Self::Restore { amounts: Some(amounts), .. }
                    | Self::Subtract(amounts)
                    | Self::SubtractOwn(amounts)
                    | Self::RestoreAfterNewField { amounts, .. } = &mut plan
                {
                    add_differences(amounts, before.as_deref(), after.as_deref());
                }
                plan
            }
            WriteEffect::Untracked | WriteEffect::TooLarge => plan?,
        };
        match &mut plan {
            Self::Restore { amounts, .. } if !is_sum => *amounts = None,
            Self::Restore { original, amounts: None, .. } => plan = Self::RestoreAfterSum { original: original.take() },
            Self::Subtract(_) if !is_sum => plan = Self::Conflict,
            _ => {}
        }
        Some(plan)
    }

    /// `current` is the record after all writes that the plan includes.
    pub(super) fn decide_revert(self, current: Option<&[u8]>) -> Revert {
        match self.compare_document(current) {
            Self::Restore { original, amounts, .. } => {
                Revert::Restore { document: original, is_sum: amounts.is_some() }
            }
            Self::RestoreAfterSum { original } => Revert::Restore { document: original, is_sum: false },
            Self::RestoreAfterNewField { original, .. } => Revert::Restore { document: original, is_sum: true },
            Self::Subtract(amounts) | Self::SubtractOwn(amounts) => current
                .and_then(|document| subtract_amounts(amounts, document))
                .map_or(Revert::Conflict, Revert::Subtract),
            Self::Conflict => Revert::Conflict,
            Self::Reverted => Revert::Done,
        }
    }
}

#[cfg(test)]
pub(super) fn encode_counter(value: Option<i64>) -> Option<Bytes> {
    let mut document = b"\x81\xa1n".to_vec();
    write_int(value?, &mut document);
    Some(document.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each write has the old value, the new value, and whether it is an `add`. Returns `None` for a conflict.
    fn revert_writes(writes: &[(Option<i64>, i64, bool)], current: i64) -> Option<Option<Bytes>> {
        let plan = writes.iter().fold(None, |plan, &(before, after, is_sum)| {
            let effect = WriteEffect::Changed { before: encode_counter(before), after: encode_counter(Some(after)) };
            RecordPlan::add_own_write(plan, effect, is_sum)
        });
        match plan.unwrap().decide_revert(encode_counter(Some(current)).as_deref()) {
            Revert::Restore { document, .. } => Some(document),
            Revert::Subtract(document) => Some(Some(document)),
            Revert::Conflict | Revert::Done => None,
        }
    }

    #[test]
    fn add_that_a_backup_lacks_is_no_conflict() {
        // The values in the history include an `add` of 100 that the restored record lacks.
        for (writes, current, expected) in [
            (&[(None, 0, false), (Some(100), 101, true)][..], 1, None),
            (&[(Some(7), 0, false), (Some(100), 101, true), (Some(1), 2, true), (Some(2), 5, false)], 5, Some(7)),
            (&[(None, 1, true), (Some(101), 102, true)], 2, None),
            (&[(Some(107), 108, true)], 8, Some(7)),
            (&[(Some(107), 108, true), (Some(8), 0, false)], 0, Some(7)),
        ] {
            assert_eq!(revert_writes(writes, current), Some(encode_counter(expected)), "{writes:?}");
        }
        assert_eq!(revert_writes(&[(None, 1, true), (Some(1), 2, false)], 3), None);
    }

    #[test]
    fn field_that_an_add_has_created_is_removed_although_the_backup_lacks_an_add() {
        let encode_json = |json: &str| {
            let mut document = Vec::new();
            meshvm_document::encode_json(json.as_bytes(), &mut document).unwrap();
            Some(Bytes::from(document))
        };
        // The history lacks an `add` of 100 to `n`.
        let writes = [(r#"{"a":7}"#, r#"{"a":7,"n":1}"#), (r#"{"a":7,"n":101}"#, r#"{"a":8,"n":102}"#)];
        let plan = writes.iter().fold(None, |plan, (before, after)| {
            let effect = WriteEffect::Changed { before: encode_json(before), after: encode_json(after) };
            RecordPlan::add_own_write(plan, effect, true)
        });
        let Revert::Restore { document, .. } = plan.unwrap().decide_revert(encode_json(r#"{"a":8,"n":2}"#).as_deref())
        else {
            panic!("the record is not reverted")
        };
        assert_eq!(document, encode_json(writes[0].0));
    }
}
