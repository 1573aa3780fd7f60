//! Source text: normalization and positions.

/// Removes a byte order mark and converts CRLF and CR to LF, as CPython does before it tokenizes.
pub(crate) fn normalize_source(source: &str) -> String {
    source.strip_prefix('\u{feff}').unwrap_or(source).replace("\r\n", "\n").replace('\r', "\n")
}
