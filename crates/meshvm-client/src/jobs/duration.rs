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

/// Parses a positive number of seconds, or a duration with a unit.
pub fn parse_start_timeout(text: &str) -> Result<Duration> {
    let timeout =
        text.parse().map_or_else(|_| parse_duration(text).ok(), |seconds| Duration::try_from_secs_f64(seconds).ok());
    timeout.filter(|timeout| !timeout.is_zero()).ok_or_else(|| {
        ClientError::InvalidArgument(format!("the start timeout must be a positive number of seconds, not {text}"))
    })
}
