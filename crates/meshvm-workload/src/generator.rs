//! Records and inputs with the distributions of `workload/generate.py`. The output depends only on the options.
//!
//! A partition or an input is a function of the options and its index, so the generator's memory is constant.

use std::io::Write;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use compact_str::{CompactString, format_compact};
use rand::prelude::*;
use rand_distr::Zipf;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::invoice::{InvoiceFormat, LINE_WIDTH};
use crate::model::{InputLine, Request};
use crate::permutation::{NUMBER_LIMIT, Permutation};
use crate::shared_partitions::{SharedInput, SharedPartitions};

const MANIFEST_DIGIT_COUNT: usize = 9;
const NUMERIC_COLUMN_COUNT: usize = 8;
const REFERENCE_ALPHABET: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const RECORD_LINE_BYTES: usize = 240;
const INPUT_LINE_OVERHEAD_BYTES: usize = 100;
/// The output that is generated in parallel between two writes.
const BATCH_BYTES: usize = 32 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DatasetOptions {
    pub seed: u64,
    pub program_count: usize,
    pub manifest_count: usize,
    pub parcels_per_manifest: usize,
    /// The skew of the manifest that a parcel leads to; 0 is uniform.
    pub zipf_exponent: f64,
    pub stop_counts: RangeInclusive<u32>,
    /// In the fixed-width format. The others take about twice as much.
    pub invoice_bytes: RangeInclusive<usize>,
    #[serde(default)]
    pub invoice_format: InvoiceFormat,
    #[serde(default)]
    pub shared_partitions: Option<SharedPartitions>,
    /// Datasets with different prefixes share no partition.
    pub partition_prefix: String,
}

impl DatasetOptions {
    /// Returns the defaults of `workload/generate.py` for `program_count` programs.
    pub fn new(seed: u64, program_count: usize) -> Self {
        Self {
            seed,
            program_count,
            manifest_count: program_count.saturating_mul(2),
            parcels_per_manifest: 16,
            zipf_exponent: 0.8,
            stop_counts: 5..=40,
            invoice_bytes: 4096..=65536,
            invoice_format: InvoiceFormat::FixedWidth,
            shared_partitions: None,
            partition_prefix: "manifest/".to_owned(),
        }
    }

    pub fn record_count(&self) -> usize {
        let shared_count =
            self.shared_partitions.as_ref().map_or(0, |shared| shared.partition_count * shared.record_count);
        self.manifest_count * self.parcels_per_manifest + shared_count
    }

    /// A shared partition's name has the length of a manifest's, so a shard stores them together.
    fn get_shared_input(&self) -> Option<SharedInput> {
        let prefix = format!("{}share", self.partition_prefix).into();
        Some(SharedInput { prefix, partitions: self.shared_partitions.clone()? })
    }

    fn estimate_input_line_bytes(&self) -> usize {
        INPUT_LINE_OVERHEAD_BYTES + self.invoice_bytes.start().midpoint(*self.invoice_bytes.end())
    }
}

/// Some manifests of a dataset. No parcel leads to those from `manifest_count` on.
#[derive(Serialize, Deserialize)]
pub struct DatasetPart {
    pub options: DatasetOptions,
    pub manifests: Range<usize>,
}

/// The files of a generated dataset.
#[derive(Clone, Debug)]
pub struct Dataset {
    pub records_path: PathBuf,
    pub inputs_path: PathBuf,
}

impl Dataset {
    pub fn in_directory(directory: &Path) -> Self {
        Self { records_path: directory.join("records.jsonl"), inputs_path: directory.join("inputs.jsonl") }
    }
}

/// Writes `records.jsonl` and `inputs.jsonl` to `output_directory`.
pub fn generate_dataset(options: &DatasetOptions, output_directory: &Path) -> Result<Dataset> {
    fs_err::create_dir_all(output_directory)?;
    let dataset = Dataset::in_directory(output_directory);
    let generator = Generator::new(options)?;
    generator.write_records(&dataset.records_path)?;
    generator.write_inputs(&dataset.inputs_path, 0..options.program_count)?;
    Ok(dataset)
}

pub struct Generator {
    options: DatasetOptions,
    /// Maps the index of a manifest to the number in its name. Lower indices are more popular.
    manifest_numbers: Permutation,
    successor_ranks: Zipf<f64>,
}

/// The fields of a parcel that no program changes.
pub(super) struct GeneratedParcel {
    tracking_number: u64,
    pub(super) status: &'static str,
    pub(super) service: &'static str,
    pub(super) zone: i32,
    pub(super) scanned_grams: i32,
    postcode: i32,
    pub(super) successor_index: usize,
}

impl GeneratedParcel {
    pub(super) fn format_tracking(&self) -> CompactString {
        format_compact!("FM{:012}", self.tracking_number)
    }
}

/// The other fields of a parcel.
#[derive(Clone, Copy, Default)]
pub(super) struct Adjustment {
    pub(super) cents: i64,
    pub(super) revision: i64,
}

#[derive(Clone, Copy)]
enum RandomStream {
    Names,
    Records,
    Inputs,
}

impl Generator {
    pub fn new(options: &DatasetOptions) -> Result<Self> {
        let DatasetOptions { manifest_count, zipf_exponent, .. } = *options;
        ensure!(
            (1..=NUMBER_LIMIT).contains(&manifest_count),
            "manifest_count is {manifest_count}, but must be between 1 and {NUMBER_LIMIT}"
        );
        Ok(Self {
            options: options.clone(),
            manifest_numbers: Permutation { seed: seed_rng(options.seed, RandomStream::Names, 0).random() },
            successor_ranks: Zipf::new(manifest_count as f64, zipf_exponent)
                .ok()
                .filter(|_| zipf_exponent.is_finite())
                .with_context(|| format!("zipf_exponent is {zipf_exponent}, but must be finite and at least 0"))?,
        })
    }

    pub fn options(&self) -> &DatasetOptions {
        &self.options
    }

    pub fn write_records(&self, path: &Path) -> Result<()> {
        write_synced_file(path, |file| self.stream_records(file))
    }

    /// Writes the inputs of the programs `invoice-N` for each N in `program_indices`.
    pub fn write_inputs(&self, path: &Path, program_indices: Range<usize>) -> Result<()> {
        write_synced_file(path, |file| self.stream_inputs(file, program_indices))
    }

    pub fn stream_records(&self, writer: &mut impl Write) -> Result<()> {
        let DatasetOptions { manifest_count, parcels_per_manifest, .. } = self.options;
        let shared = self.options.get_shared_input();
        let partition_count = manifest_count + shared.as_ref().map_or(0, |shared| shared.partitions.partition_count);
        write_items(writer, 0..partition_count, RECORD_LINE_BYTES * parcels_per_manifest, |index, output| match shared
            .as_ref()
            .filter(|_| index >= manifest_count)
        {
            Some(shared) => {
                self.append_partition(index, &shared.get_partition(index), shared.partitions.record_count, output)
            }
            None => self.append_manifest(index, output),
        })
    }

    pub fn stream_inputs(&self, writer: &mut impl Write, program_indices: Range<usize>) -> Result<()> {
        let item_bytes = self.options.estimate_input_line_bytes();
        write_items(writer, program_indices, item_bytes, |index, output| self.append_input(index, output))
    }

    /// Returns the records of the manifest at `index` as JSON lines.
    pub fn format_manifest(&self, index: usize) -> String {
        self.format_manifests(index..index + 1)
    }

    pub fn format_manifests(&self, mut indices: Range<usize>) -> String {
        let mut lines = Vec::with_capacity(RECORD_LINE_BYTES * self.options.parcels_per_manifest * indices.len());
        indices.try_for_each(|index| self.append_manifest(index, &mut lines)).expect("a write to memory succeeds");
        String::from_utf8(lines).expect("formatted text is UTF-8")
    }

    pub(super) fn get_manifest_name(&self, index: usize) -> CompactString {
        let number = self.manifest_numbers.get_number(index);
        format_compact!("{}{number:0MANIFEST_DIGIT_COUNT$}", self.options.partition_prefix)
    }

    /// Returns `None` if `name` is not a manifest of the dataset.
    pub(super) fn find_manifest_index(&self, name: &str) -> Option<usize> {
        let digits = name.strip_prefix(&self.options.partition_prefix)?;
        let is_canonical = digits.len() == MANIFEST_DIGIT_COUNT && digits.bytes().all(|byte| byte.is_ascii_digit());
        let index = self.manifest_numbers.get_index(digits.parse().ok().filter(|_| is_canonical)?);
        (index < self.options.manifest_count).then_some(index)
    }

    fn sample_successor_index(&self, rng: &mut StdRng) -> usize {
        // Rounding can yield a rank above `manifest_count`.
        (self.successor_ranks.sample(rng) as usize).clamp(1, self.options.manifest_count) - 1
    }

    fn append_manifest(&self, index: usize, output: &mut Vec<u8>) -> std::io::Result<()> {
        self.append_partition(index, &self.get_manifest_name(index), self.options.parcels_per_manifest, output)
    }

    fn append_partition(
        &self,
        index: usize,
        name: &str,
        record_count: usize,
        output: &mut Vec<u8>,
    ) -> std::io::Result<()> {
        let mut parcels = self.generate_parcels(index).take(record_count).enumerate();
        parcels.try_for_each(|(parcel_index, parcel)| {
            self.append_parcel(name, parcel_index, &parcel, Adjustment::default(), output)?;
            output.write_all(b"\n")
        })
    }

    pub(super) fn generate_manifest(&self, index: usize) -> Vec<GeneratedParcel> {
        self.generate_parcels(index).take(self.options.parcels_per_manifest).collect()
    }

    /// Yields the parcels of the partition at `index`, without an end.
    fn generate_parcels(&self, index: usize) -> impl Iterator<Item = GeneratedParcel> {
        let mut rng = seed_rng(self.options.seed, RandomStream::Records, index);
        std::iter::repeat_with(move || GeneratedParcel {
            tracking_number: rng.random_range(0..10_u64.pow(12)),
            status: match rng.random_range(0..10) {
                0..7 => "delivered",
                7..9 => "in_transit",
                _ => "returned",
            },
            service: if rng.random_ratio(1, 3) { "express" } else { "ground" },
            zone: rng.random_range(1..=8),
            scanned_grams: rng.random_range(50..=20_000),
            postcode: rng.random_range(0..100_000),
            successor_index: self.sample_successor_index(&mut rng),
        })
    }

    /// Appends the record of `parcel` as `meshvm export` writes it, without the newline.
    pub(super) fn append_parcel(
        &self,
        partition: &str,
        parcel_index: usize,
        parcel: &GeneratedParcel,
        adjustment: Adjustment,
        output: &mut Vec<u8>,
    ) -> std::io::Result<()> {
        write!(
            output,
            concat!(
                r#"{{"partition":"{}","key":"parcel/{:02}","value":{{"tracking":"{}","status":"{}","#,
                r#""service":"{}","zone":{},"scanned_grams":{},"postcode":"{:05}","adjustment_cents":{},"#,
                r#""revision":{},"next_manifest":"{}"}}}}"#
            ),
            partition,
            parcel_index,
            parcel.format_tracking(),
            parcel.status,
            parcel.service,
            parcel.zone,
            parcel.scanned_grams,
            parcel.postcode,
            adjustment.cents,
            adjustment.revision,
            self.get_manifest_name(parcel.successor_index),
        )
    }

    pub(super) fn generate_request(&self, program_index: usize) -> Result<Request> {
        let mut line = Vec::new();
        self.append_input(program_index, &mut line)?;
        serde_json::from_slice::<InputLine>(&line)?.input.into_request()
    }

    fn append_input(&self, program_index: usize, output: &mut Vec<u8>) -> std::io::Result<()> {
        let DatasetOptions { seed, stop_counts, invoice_bytes, .. } = &self.options;
        let mut rng = seed_rng(*seed, RandomStream::Inputs, program_index);
        write!(
            output,
            r#"{{"id":"{}","input":{{"first_manifest":"{}","stop_count":{},"invoice":"#,
            format_program_id(program_index),
            self.get_manifest_name(rng.random_range(0..self.options.manifest_count)),
            rng.random_range(stop_counts.clone()),
        )?;
        let line_count = rng.random_range(invoice_bytes.start() / LINE_WIDTH..=invoice_bytes.end() / LINE_WIDTH);
        let mut invoice = vec![0; line_count * LINE_WIDTH];
        rng.fill_bytes(&mut invoice);
        for line in invoice.chunks_exact_mut(LINE_WIDTH) {
            let (digits, reference) = line.split_at_mut(NUMERIC_COLUMN_COUNT);
            digits.iter_mut().for_each(|byte| *byte = b'0' + *byte % 10);
            reference.iter_mut().for_each(|byte| *byte = REFERENCE_ALPHABET[usize::from(*byte % 32)]);
        }
        self.options.invoice_format.append_invoice(&invoice, output)?;
        if let Some(shared) = self.options.get_shared_input() {
            write!(output, r#","shared":{}"#, serde_json::to_string(&shared)?)?;
        }
        output.write_all(b"}}\n")
    }
}

pub(super) fn format_program_id(program_index: usize) -> String {
    format!("invoice-{program_index}")
}

fn seed_rng(seed: u64, stream: RandomStream, index: usize) -> StdRng {
    let words = [seed, stream as u64, index as u64, 0].map(u64::to_le_bytes);
    StdRng::from_seed(words.as_flattened().try_into().expect("four words are 32 bytes"))
}

/// Syncs the file so that its writeback does not overlap a timed run.
fn write_synced_file(path: &Path, write_content: impl FnOnce(&mut fs_err::File) -> Result<()>) -> Result<()> {
    let mut file = fs_err::File::create(path)?;
    write_content(&mut file)?;
    Ok(file.sync_data()?)
}

/// Generates the items in parallel, and writes them in order.
fn write_items(
    writer: &mut impl Write,
    indices: Range<usize>,
    item_bytes: usize,
    append_item: impl Fn(usize, &mut Vec<u8>) -> std::io::Result<()> + Sync,
) -> Result<()> {
    let mut buffers = vec![Vec::new(); rayon::current_num_threads()];
    let items_per_buffer = (BATCH_BYTES / buffers.len() / item_bytes.max(1)).max(1);
    for batch_start in indices.clone().step_by(items_per_buffer * buffers.len()) {
        buffers.par_iter_mut().enumerate().try_for_each(|(buffer_index, buffer)| {
            buffer.clear();
            let start = batch_start + buffer_index * items_per_buffer;
            (start..indices.end.min(start + items_per_buffer)).try_for_each(|index| append_item(index, buffer))
        })?;
        buffers.iter().try_for_each(|buffer| writer.write_all(buffer))?;
    }
    Ok(())
}
