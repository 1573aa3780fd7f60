//! One invoice with lines in many manifests (`large_invoice.py`), as a tree of `map_parallel` or split by the client.

use std::path::Path;

use anyhow::Result;
use rustc_hash::FxHashMap;
use serde_json::{Value, json};

use crate::json_lines::filter_map_lines;
use crate::{Dataset, Verdict};

const LINES_PER_MANIFEST: u64 = 10;
const CENTS_PER_GRAM: u64 = 2;

pub struct LargeInvoice {
    seed: u64,
    manifest_count: u64,
    /// The id of each invoice so far, and whether it was split.
    invoices: Vec<(String, bool)>,
    verdict: Verdict,
}

struct Line {
    manifest: String,
    tracking: String,
    grams: u64,
    overcharge_cents: u64,
}

fn write_lines(path: &Path, lines: impl Iterator<Item = Value>) -> Result<()> {
    Ok(fs_err::write(path, String::from_iter(lines.map(|line| format!("{line}\n"))))?)
}

impl LargeInvoice {
    pub const SOURCE: &str = include_str!("large_invoice.py");

    pub fn new(seed: u64, manifest_count: usize) -> Self {
        Self { seed, manifest_count: manifest_count as u64, invoices: Vec::new(), verdict: Verdict::default() }
    }

    /// The lines of a manifest are adjacent. One in ten is overcharged.
    fn iter_lines(&self) -> impl Iterator<Item = Line> {
        (0..self.manifest_count * LINES_PER_MANIFEST).map(|index| {
            let hash = (index ^ self.seed).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
            Line {
                manifest: format!("manifest/{:06}", index / LINES_PER_MANIFEST),
                tracking: format!("FM{index:012}"),
                grams: 50 + hash % 20_000,
                overcharge_cents: if (hash / 20_000).is_multiple_of(10) { 1 + hash % 499 } else { 0 },
            }
        })
    }

    /// Writes the records. `write_inputs` writes the inputs.
    pub fn generate_dataset(&self, directory: &Path) -> Result<Dataset> {
        let dataset = Dataset::in_directory(directory);
        let format_record =
            |line: Line| json!({"partition": line.manifest, "key": line.tracking, "value": {"grams": line.grams}});
        write_lines(&dataset.records_path, self.iter_lines().map(format_record)).map(|()| dataset)
    }

    /// Writes the inputs of the next invoice: one per manifest if it `is_split`, and otherwise one.
    pub fn write_inputs(&mut self, is_split: bool, path: &Path) -> Result<()> {
        let id = format!("INV-{}", self.invoices.len());
        let lines = Vec::from_iter(self.iter_lines().map(|Line { manifest, tracking, grams, overcharge_cents }| {
            json!({"manifest": manifest, "tracking": tracking, "billed_cents": CENTS_PER_GRAM * grams + overcharge_cents})
        }));
        self.invoices.push((id.clone(), is_split));
        if !is_split {
            return write_lines(path, [json!({"id": id, "input": {"id": id, "lines": lines}})].into_iter());
        }
        let parts = lines.chunks(LINES_PER_MANIFEST as usize).map(|lines| {
            let (manifest, part_count) = (&lines[0]["manifest"], self.manifest_count);
            json!({"id": manifest, "input": {"id": id, "manifest": manifest, "lines": lines, "part_count": part_count}})
        });
        write_lines(path, parts)
    }

    /// Checks the results of the latest invoice.
    pub fn add_job(&mut self, results_path: &Path) -> Result<()> {
        let (id, is_split) = self.invoices.last().cloned().unwrap_or_default();
        let requests: FxHashMap<_, _> = if is_split {
            self.iter_lines().map(|line| (line.manifest, ())).collect()
        } else {
            FxHashMap::from_iter([(id.clone(), ())])
        };
        let completions = self.verdict.read_completions::<(), _>(results_path, &requests)?;
        let write_count: u64 = completions.iter().map(|(_, completion)| completion.write_count).sum();
        let dispute_count = self.iter_lines().filter(|line| line.overcharge_cents > 0).count() as u64;
        let expected = dispute_count + 1 + if is_split { self.manifest_count } else { 0 };
        if write_count != expected {
            self.verdict.add_violation(format_args!("{id} has {write_count} writes, expected {expected}"));
        }
        self.verdict.stop_count += self.manifest_count + if is_split { self.manifest_count } else { 1 };
        Ok(())
    }

    /// Checks the exported records after all invoices.
    pub fn finish(mut self, export_path: &Path) -> Result<Verdict> {
        let last_id = self.invoices.last().map(|(id, _)| id);
        let mut expected = FxHashMap::default();
        for Line { manifest, tracking, grams, overcharge_cents } in self.iter_lines() {
            let value = match overcharge_cents {
                0 => json!({"grams": grams}),
                _ => json!({"grams": grams, "dispute_cents": overcharge_cents, "invoice": last_id}),
            };
            expected.insert((manifest, tracking), value);
        }
        let dispute_cents: u64 = self.iter_lines().map(|line| line.overcharge_cents).sum();
        for (id, is_split) in &self.invoices {
            let build_name = |key: &str| (format!("invoice/{id}"), key.to_owned());
            expected.insert(build_name("settlement"), json!({"dispute_cents": dispute_cents}));
            let progress = json!({"part_count": self.manifest_count, "dispute_cents": dispute_cents});
            expected.extend(is_split.then(|| (build_name("progress"), progress)));
        }
        for record in filter_map_lines(export_path, |record: Value| Ok(Some(record)))? {
            let [partition, key] =
                ["partition", "key"].map(|name| record[name].as_str().unwrap_or_default().to_owned());
            let value = expected.remove(&(partition, key));
            self.verdict.record_count += 1;
            if value.as_ref() != Some(&record["value"]) {
                self.verdict.add_violation(format_args!("{record}, expected the value {value:?}"));
            }
        }
        expected.keys().for_each(|name| self.verdict.add_violation(format_args!("{name:?} is missing")));
        Ok(self.verdict)
    }
}
