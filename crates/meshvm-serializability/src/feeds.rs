//! The consumer of a change feed, which builds a replica and checks the order of what it reads.

use std::collections::{BTreeMap, HashSet};

use serde::Deserialize;
use serde_json::Value;

use crate::Records;

#[derive(Clone, Debug, Deserialize)]
pub struct ChangeSource {
    pub kind: String,
    pub job_id: Option<String>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Change {
    pub partition: String,
    pub key: String,
    #[serde(default)]
    pub value: Value,
    #[serde(default)]
    pub deleted: bool,
    pub change_id: String,
    pub source: ChangeSource,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(untagged)]
pub enum FeedLine {
    Change(Change),
    Cursor { cursor: String },
}

/// Returns whether a job's change of `key` may follow the previous value. It has the key, that value and the new one.
pub type OrderCheck = fn(&str, &Value, &Value) -> bool;

pub struct FeedConsumer {
    pub records: Records,
    /// Covers exactly `records`.
    pub cursor: Option<String>,
    pub counts_by_kind: BTreeMap<String, u64>,
    change_ids: HashSet<String>,
    is_in_order: OrderCheck,
}

impl FeedConsumer {
    pub fn new(is_in_order: OrderCheck) -> Self {
        Self {
            records: Records::new(),
            cursor: None,
            counts_by_kind: BTreeMap::new(),
            change_ids: HashSet::new(),
            is_in_order,
        }
    }

    /// Applies the output of one read up to its last cursor.
    pub fn apply_lines(&mut self, lines: impl IntoIterator<Item = FeedLine>) -> Result<(), String> {
        let mut batch = Vec::new();
        for line in lines {
            match line {
                FeedLine::Change(change) => batch.push(change),
                FeedLine::Cursor { cursor } => {
                    batch.drain(..).try_for_each(|change| self.apply_change(change))?;
                    self.cursor = Some(cursor);
                }
            }
        }
        Ok(())
    }

    fn apply_change(&mut self, change: Change) -> Result<(), String> {
        let (name, kind) = ((change.partition.clone(), change.key.clone()), change.source.kind.as_str());
        if !self.change_ids.insert(change.change_id.clone()) {
            return Err(format!("{change:?} appears twice"));
        }
        if kind == "snapshot" && self.counts_by_kind.keys().any(|kind| kind != "snapshot") {
            return Err(format!("{change:?} follows a change"));
        }
        if matches!(kind, "job" | "undo") != change.source.job_id.is_some() {
            return Err(format!("{change:?} has an invalid source"));
        }
        if let Some(previous) = self.records.get(&name)
            && kind == "job"
            && !(self.is_in_order)(&change.key, previous, &change.value)
        {
            return Err(format!("{change:?} follows the value {previous}"));
        }
        *self.counts_by_kind.entry(change.source.kind).or_default() += 1;
        if change.deleted {
            self.records.remove(&name);
        } else {
            self.records.insert(name, change.value);
        }
        Ok(())
    }
}

/// Fails unless the consumers of all parts of a feed together have each of the `exported` records once, and no other.
pub fn compare_replica<'a>(
    consumers: impl IntoIterator<Item = &'a FeedConsumer>,
    exported: &Records,
) -> Result<(), String> {
    let mut remaining = BTreeMap::from_iter(exported);
    for (name, value) in consumers.into_iter().flat_map(|consumer| &consumer.records) {
        let expected = remaining.remove(name);
        if expected != Some(value) {
            return Err(format!("the replica has {name:?} = {value}, expected {expected:?}"));
        }
    }
    remaining.first_key_value().map_or(Ok(()), |(name, value)| Err(format!("the replica lacks {name:?} = {value}")))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Each item is a change id, a kind and a value. A cursor follows them, and then a change without a cursor.
    fn consume(changes: &[(&str, &str, i64)]) -> Result<FeedConsumer, String> {
        let create_line = |&(id, kind, value): &(&str, &str, i64)| {
            let source = json!({"kind": kind, "job_id": (kind == "job").then_some("job")});
            json!({"partition": "p", "key": "k", "value": value, "change_id": id, "source": source})
        };
        let lines =
            changes.iter().map(create_line).chain([json!({"cursor": "c"}), create_line(&("last", "import", 9))]);
        let mut consumer = FeedConsumer::new(|_, previous, value| previous.as_i64() < value.as_i64());
        consumer.apply_lines(lines.map(|line| serde_json::from_value(line).unwrap())).map(|()| consumer)
    }

    #[test]
    fn checker_reports_repeated_reordered_and_missing_changes() {
        let consumer = consume(&[("a", "snapshot", 1), ("b", "job", 2)]).unwrap();
        let create_export = |key: &str, value| Records::from([(("p".to_owned(), key.to_owned()), json!(value))]);
        assert_eq!(compare_replica([&consumer], &create_export("k", 2)), Ok(()));
        assert!(compare_replica([&consumer], &create_export("k", 3)).is_err());
        assert!(compare_replica([&consumer, &consumer], &create_export("k", 2)).is_err());
        assert!(compare_replica([], &create_export("k", 2)).is_err());
        assert!(consume(&[("a", "job", 1), ("a", "job", 2)]).is_err());
        assert!(consume(&[("a", "job", 2), ("b", "job", 1)]).is_err());
        assert!(consume(&[("a", "job", 1), ("b", "snapshot", 2)]).is_err());
    }
}
