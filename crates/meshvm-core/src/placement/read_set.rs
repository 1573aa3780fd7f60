//! The keys and ranges that a waiting stop needs of a partial copy.
//!
//! Requests are built from read sets, so the limit of their pool also bounds each request, and the leader's work for it.

use crate::context::Context;
use crate::flow::Reservation;
use crate::store::KeyRange;
use crate::wire::CopyRequest;

/// The leader looks up every key anyway, so a stop that reads more costs it less as a state.
const READ_SET_BYTES_MAX: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct ReadSet {
    pub(super) ranges: Vec<KeyRange>,
    _reservation: Option<Reservation>,
}

impl ReadSet {
    /// Returns `None` if the stop must move to the leader instead.
    pub(crate) fn try_reserve(mut ranges: Vec<KeyRange>, context: &Context) -> Option<Self> {
        let reservation = match ranges.iter().map(CopyRequest::measure_range).sum() {
            0 => None,
            bytes @ 1..=READ_SET_BYTES_MAX => Some(context.read_sets.try_reserve(bytes)?),
            _ => return None,
        };
        ranges.shrink_to_fit();
        Some(Self { ranges, _reservation: reservation })
    }
}
