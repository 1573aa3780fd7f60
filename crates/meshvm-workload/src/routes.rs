//! The stops of programs of `reconcile.py` on generated records.
//!
//! A program's route and its corrections depend only on fields that no stop changes, so each result is traced on its
//! own. Only the tickets and the revisions depend on the other programs.

use crate::Generator;
use crate::generator::Adjustment;
use crate::model::{Audit, RatedParcel, Request, audit_parcels};
use crate::verdict::Completion;

pub(super) struct Stop {
    pub(super) manifest_index: usize,
    /// As reported.
    pub(super) ticket: u64,
    /// The index of the corrected parcel, the cents that the stop adds, and the revision that it has reported.
    pub(super) correction: Option<(usize, Adjustment)>,
    is_first: bool,
}

/// Returns the stops of the program with `request`, or the first difference between them and `reported`.
pub(super) fn trace_route(
    generator: &Generator,
    request: &Request,
    reported: &Completion<Audit>,
) -> Result<Vec<Stop>, String> {
    let Audit { adjustment_cents, corrections, trail } = &reported.value;
    let mut manifest_index = generator.find_manifest_index(&request.first_manifest).ok_or("an unknown manifest")?;
    let (mut stops, mut correction_count, mut expected_cents) = (Vec::with_capacity(request.stop_count), 0, 0);
    for stop_index in 0..request.stop_count {
        let (partition, reported_stop) = (generator.get_manifest_name(manifest_index), trail.get(stop_index));
        let Some(&(_, ticket)) = reported_stop.filter(|(name, _)| *name == partition) else {
            return Err(format!("the replay hops to {partition:?}, the trail has {reported_stop:?}"));
        };
        let parcels = generator.generate_manifest(manifest_index);
        let (parcel_index, correction_cents) = audit_parcels(request, stop_index, &parcels, |parcel| RatedParcel {
            status: parcel.status,
            service: parcel.service,
            zone: parcel.zone.into(),
            scanned_grams: parcel.scanned_grams.into(),
        });
        let mut stop = Stop { manifest_index, ticket, correction: None, is_first: stop_index == 0 };
        if let Some(cents) = correction_cents {
            let (tracking, correction) = (parcels[parcel_index].format_tracking(), corrections.get(correction_count));
            let Some(&(_, revision)) = correction.filter(|(name, _)| *name == tracking) else {
                return Err(format!("the replay corrects {tracking:?}, the result has {correction:?}"));
            };
            stop.correction = Some((parcel_index, Adjustment { cents, revision }));
            (correction_count, expected_cents) = (correction_count + 1, expected_cents + cents);
        }
        stops.push(stop);
        manifest_index = parcels[parcel_index].successor_index;
    }
    let (stop_count, write_count) = (stops.len(), stops.len() + correction_count);
    let expected = (stop_count, correction_count, expected_cents, stop_count as u64, write_count as u64);
    let actual = (trail.len(), corrections.len(), *adjustment_cents, reported.hop_count, reported.write_count);
    if actual != expected {
        return Err(format!("(stops, corrections, cents, hops, writes) is {actual:?}, expected {expected:?}"));
    }
    Ok(stops)
}

/// Returns the number of stops that are in or after a cycle of the programs' and the partitions' orders. `stops` has the
/// routes one after the other, and `serial_order` their indexes by partition and ticket.
pub(super) fn count_unordered_stops(stops: &[Stop], serial_order: &[usize]) -> usize {
    let mut predecessor_counts: Vec<u8> = stops.iter().map(|stop| u8::from(!stop.is_first)).collect();
    let mut partition_successors = vec![None; stops.len()];
    for pair in serial_order.windows(2).filter(|pair| stops[pair[0]].manifest_index == stops[pair[1]].manifest_index) {
        partition_successors[pair[0]] = Some(pair[1]);
        predecessor_counts[pair[1]] += 1;
    }
    let mut runnable_stops = Vec::from_iter((0..stops.len()).filter(|&index| predecessor_counts[index] == 0));
    let mut unordered_count = stops.len();
    while let Some(index) = runnable_stops.pop() {
        unordered_count -= 1;
        let program_successor = stops.get(index + 1).filter(|stop| !stop.is_first).map(|_| index + 1);
        for successor in program_successor.into_iter().chain(partition_successors[index]) {
            predecessor_counts[successor] -= 1;
            runnable_stops.extend((predecessor_counts[successor] == 0).then_some(successor));
        }
    }
    unordered_count
}
