//! Counts in messages.

/// Returns `1 record` or `2 records`. `noun` has a regular plural.
pub(crate) fn format_count(count: impl ToString, noun: &str) -> String {
    let count = count.to_string();
    format!("{count} {noun}{}", if count == "1" { "" } else { "s" })
}
