//! Durations as users write them.

use std::time::Duration;

use jiff::{Span, SpanRelativeTo};

use crate::{ClientError, Result};

/// Parses a duration such as `90s`, `1h 30m` or `30d`.
pub fn parse_duration(text: &str) -> Result<Duration> {
    let duration = text.parse::<Span>().and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()));
    duration.and_then(Duration::try_from).map_err(|_| {
        ClientError::InvalidArgument(format!("{text:?} is not a duration; the units are s, m, h, d and w, as in 30d"))
    })
}
