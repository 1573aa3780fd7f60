//! A native model of `workload/reconcile.py`.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use compact_str::CompactString;
use serde::Deserialize;

use crate::invoice::{Invoice, InvoiceLine};
use crate::shared_partitions::SharedInput;
use crate::store::{Manifest, Parcel};
use crate::verdict::Completion;

pub(super) const TICKET_KEY: &str = "ticket";

#[derive(Deserialize)]
pub(super) struct InputLine {
    pub(super) id: String,
    pub(super) input: Input,
}

#[derive(Deserialize)]
pub(super) struct Input {
    first_manifest: CompactString,
    stop_count: usize,
    invoice: Invoice,
    shared: Option<SharedInput>,
}

/// An input, without the columns of the invoice that the program does not read.
pub(super) struct Request {
    pub(super) first_manifest: CompactString,
    pub(super) stop_count: usize,
    pub(super) invoice_lines: Vec<InvoiceLine>,
    pub(super) shared: Option<SharedInput>,
}

impl Request {
    /// Returns the line at `index` modulo the number of lines.
    pub(super) fn get_line(&self, index: usize) -> InvoiceLine {
        self.invoice_lines[index % self.invoice_lines.len()]
    }
}

impl Input {
    pub(super) fn into_request(self) -> Result<Request> {
        let invoice_lines = self.invoice.parse_lines().context("an invoice line is malformed")?;
        ensure!(!invoice_lines.is_empty(), "the invoice is shorter than one line");
        Ok(Request {
            first_manifest: self.first_manifest,
            stop_count: self.stop_count,
            invoice_lines,
            shared: self.shared,
        })
    }
}

/// The return value of the program.
#[derive(Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Audit {
    pub(super) adjustment_cents: i64,
    pub(super) corrections: Vec<(CompactString, i64)>,
    pub(super) trail: Vec<(CompactString, u64)>,
}

/// A program between two stops.
pub(super) struct Execution {
    request: Arc<Request>,
    manifest: CompactString,
    audit: Audit,
}

impl Execution {
    pub(super) fn new(request: Arc<Request>) -> Self {
        Self { manifest: request.first_manifest.clone(), request, audit: Audit::default() }
    }

    pub(super) fn stop_index(&self) -> usize {
        self.audit.trail.len()
    }

    /// Returns the partition of the next stop, or `None` if the program has returned.
    pub(super) fn next_partition(&self) -> Option<&CompactString> {
        (self.stop_index() < self.request.stop_count).then_some(&self.manifest)
    }

    pub(super) fn run_stop(&mut self, manifest: &mut Manifest) {
        let stop_index = self.stop_index();
        let ticket = get_last_ticket(manifest) + 1;
        set_last_ticket(manifest, ticket);
        self.audit.trail.push((self.manifest.clone(), ticket));

        let (parcel_index, correction_cents) =
            audit_parcels(&self.request, stop_index, &manifest.parcels, |(_, parcel)| {
                let Parcel { status, service, zone, scanned_grams, .. } = parcel;
                RatedParcel { status, service, zone: *zone, scanned_grams: *scanned_grams }
            });
        let (_, parcel) = &mut manifest.parcels[parcel_index];
        if let Some(difference_cents) = correction_cents {
            parcel.adjustment_cents += difference_cents;
            parcel.revision += 1;
            self.audit.adjustment_cents += difference_cents;
            self.audit.corrections.push((parcel.tracking.clone(), parcel.revision));
        }
        self.manifest = parcel.next_manifest.clone();
    }

    pub(super) fn into_completion(self) -> Completion<Audit> {
        let hop_count = self.audit.trail.len() as u64;
        Completion { hop_count, write_count: hop_count + self.audit.corrections.len() as u64, value: self.audit }
    }
}

pub(super) fn get_last_ticket(manifest: &Manifest) -> u64 {
    manifest.counter.as_ref().and_then(|(_, ticket)| ticket.as_u64()).unwrap_or(0)
}

pub(super) fn set_last_ticket(manifest: &mut Manifest, ticket: u64) {
    manifest.counter = Some((TICKET_KEY, ticket.into()));
}

/// The fields of a parcel that decide a stop. No stop changes them.
pub(super) struct RatedParcel<'a> {
    pub(super) status: &'a str,
    pub(super) service: &'a str,
    pub(super) zone: i64,
    pub(super) scanned_grams: i64,
}

/// Returns the index of the parcel that a stop selects, and the cents by which it corrects that parcel.
pub(super) fn audit_parcels<T>(
    request: &Request,
    stop_index: usize,
    parcels: &[T],
    get_fields: impl Fn(&T) -> RatedParcel<'_>,
) -> (usize, Option<i64>) {
    let loaded_parcels = parcels.iter().map(&get_fields).filter(|parcel| parcel.status != "returned");
    let loaded_grams: i64 = loaded_parcels.map(|parcel| parcel.scanned_grams).sum();
    let line = request.get_line(loaded_grams as usize + stop_index);
    let parcel_index = usize::from(line.parcel_index) % parcels.len();
    let difference_cents = i64::from(line.billed_cents) - compute_rate_cents(&get_fields(&parcels[parcel_index]));
    (parcel_index, (difference_cents.abs() > 200).then_some(difference_cents))
}

fn compute_rate_cents(parcel: &RatedParcel) -> i64 {
    let kilograms = (parcel.scanned_grams + 999) / 1000;
    let cents = 450 + kilograms * 35 * parcel.zone;
    if parcel.service == "express" { cents * 3 / 2 } else { cents }
}
