//! Phrases and tables that the reports of several commands share.

use std::collections::BTreeMap;
use std::fmt;

use meshvm_client::ResultCounts;
use meshvm_protocol::Status;
use serde::Serialize;

/// Returns `1 record` or `2 records`. `noun` has a regular plural.
pub(crate) fn format_count(count: impl ToString, noun: &str) -> String {
    let count = count.to_string();
    format!("{count} {noun}{}", if count == "1" { "" } else { "s" })
}

/// Returns the name that a unit variant has in JSON.
pub(crate) fn format_variant(variant: &impl Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().to_owned()
}

pub(crate) fn format_time(unix_ms: u64) -> String {
    let timestamp = jiff::Timestamp::from_millisecond(unix_ms as i64).unwrap_or_default();
    format!("{timestamp:.0}")
}

pub(crate) fn write_table<const N: usize>(
    formatter: &mut fmt::Formatter<'_>,
    header: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> fmt::Result {
    let escape_row = |row: [String; N]| row.map(|cell| cell.replace(char::is_control, " "));
    let rows: Vec<_> = [header.map(str::to_owned)].into_iter().chain(rows.map(escape_row)).collect();
    let widths: [_; N] =
        std::array::from_fn(|index| rows.iter().map(|row| row[index].chars().count()).max().unwrap_or(0));
    rows.iter().try_for_each(|row| {
        let cells: Vec<_> = row.iter().zip(widths).map(|(cell, width)| format!("{cell:<width$}")).collect();
        writeln!(formatter, "{}", cells.join("  ").trim_end())
    })
}

pub(crate) fn describe_results(counts: &ResultCounts) -> String {
    let mut text = describe_statuses(&counts.status_counts);
    if counts.aborted_count > 0 {
        text += &format!("; {} aborted without writing", counts.aborted_count);
    } else if !counts.is_all_completed() {
        text += &format!("; {} ended early after writing", counts.partial_write_count);
    }
    if counts.retry_count > 0 {
        text += &format!("; {} repeated after a conflict", format_count(counts.retry_count, "attempt"));
    }
    if let Some(error) = &counts.combine_error {
        text += &format!("; no combined value: {error}");
    }
    text
}

pub(crate) fn describe_statuses(counts: &BTreeMap<Status, u64>) -> String {
    let parts: Vec<_> = counts.iter().map(|(status, count)| format!("{count} {}", format_variant(status))).collect();
    if parts.is_empty() { "no results".to_owned() } else { parts.join(", ") }
}
