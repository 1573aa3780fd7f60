//! Divides the input of an import into splits, which tasks parse independently.

use std::ops::Range;

use meshvm_formats::PieceContext;
use meshvm_protocol::{CLUSTER_VERSION_5, STEP_OUTPUT_BYTES_MAX};
use meshvm_workload::DatasetPart;
use serde::{Deserialize, Serialize};

use crate::coordinator::Coordinator;
use crate::error::{Error, Result};
use crate::kinds::datasets::divide_manifests;
use crate::store::InputFile;
use crate::task::encode_output;

/// A slow node then takes fewer splits than the others. Each split costs one request for each shard.
const SPLITS_PER_NODE: usize = 4;
const SPLIT_MANIFEST_COUNT_MIN: usize = 4096;

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Split {
    /// A range of the partitions of the plan's dataset.
    Generated(Range<usize>),
    /// Each object with a range of its bytes. The split has the rows that start within that range.
    /// Its conversion has `FileOptions::types_files_separately`, which is the only one that cluster version 4 knows.
    Objects(Vec<(InputFile, Range<u64>)>),
    /// Since cluster version 5. The same, but an empty CSV column has the type that other files give it.
    ObjectsWithSharedTypes(Vec<(InputFile, Range<u64>)>),
}

/// What the rows of a split depend on among the earlier ones. The default holds at the start of the input.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Boundary {
    /// The first row of the split begins this many bytes before its first line, because a quoted cell has line breaks.
    pub carried_bytes: u64,
    pub context: PieceContext,
}

impl Split {
    pub(super) fn get_ranges(&self) -> &[(InputFile, Range<u64>)] {
        match self {
            Self::Generated(_) => &[],
            Self::Objects(ranges) | Self::ObjectsWithSharedTypes(ranges) => ranges,
        }
    }

    pub(super) fn shares_column_types(&self) -> bool {
        matches!(self, Self::ObjectsWithSharedTypes(_))
    }

    /// Whether the split lies within one object, so that its line numbers continue those of the previous split.
    pub(super) fn continues_line_numbers(&self) -> bool {
        matches!(self.get_ranges(), [(file, range)] if range.end < file.object.byte_count)
    }
}

async fn count_splits(coordinator: &Coordinator) -> Result<usize> {
    Ok(SPLITS_PER_NODE * coordinator.client.fetch_map().await?.members.len())
}

pub(super) async fn divide_dataset(coordinator: &Coordinator, dataset: &DatasetPart) -> Result<Vec<Split>> {
    let split_count = count_splits(coordinator).await?.min(dataset.manifests.len().div_ceil(SPLIT_MANIFEST_COUNT_MIN));
    Ok(divide_manifests(dataset, split_count)?.map(Split::Generated).collect())
}

/// Also returns warnings. The splits have the versions of their objects, so every attempt reads the same bytes or fails.
/// They also have their conversion, so that an activation during the operation does not change it.
pub(super) async fn divide_objects(
    coordinator: &Coordinator,
    may_share_types: bool,
) -> Result<(Vec<Split>, Vec<String>)> {
    let shares_types = may_share_types && coordinator.client.is_version_active(CLUSTER_VERSION_5).await?;
    let (files, warnings) = coordinator.get_store()?.list_input_files().await?;
    let byte_count: u64 = files.iter().map(|file| file.object.byte_count).sum();
    let split_bytes = byte_count.div_ceil(count_splits(coordinator).await? as u64);
    let file_count = files.len();
    let create_split = if shares_types { Split::ObjectsWithSharedTypes } else { Split::Objects };
    let splits = cut_objects(files, split_bytes.max(coordinator.import_sizes.split_bytes_min));
    let listing = (Vec::from_iter(splits.into_iter().map(create_split)), warnings);
    if encode_output(&listing).is_err() {
        return Err(Error::permanent(format!(
            "{} has {file_count} files, whose names and versions exceed the limit of {} MiB; import its subdirectories \
             separately, or combine small files",
            coordinator.get_store()?.describe_object(""),
            STEP_OUTPUT_BYTES_MAX >> 20
        )));
    }
    Ok(listing)
}

/// An object that is smaller than a split, or has a checksum, is not divided.
fn cut_objects(files: Vec<InputFile>, split_bytes: u64) -> Vec<Vec<(InputFile, Range<u64>)>> {
    let (mut splits, mut ranges, mut free_bytes) = (Vec::new(), Vec::new(), split_bytes);
    for file in files {
        let (object, mut start) = (&file.object, 0);
        loop {
            let end = if object.byte_count <= split_bytes || file.checksum.is_some() {
                object.byte_count
            } else {
                object.byte_count.min(start + free_bytes)
            };
            ranges.push((file.clone(), start..end));
            (free_bytes, start) = (free_bytes.saturating_sub(end - start), end);
            if free_bytes == 0 {
                splits.push(std::mem::take(&mut ranges));
                free_bytes = split_bytes;
            }
            if end == object.byte_count {
                break;
            }
        }
    }
    splits.extend((!ranges.is_empty()).then_some(ranges));
    splits
}
