//! The records in which other writers say which of their files count. Their own readers skip the remaining files.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use percent_encoding::percent_decode_str;
use serde::Deserialize;

use super::directories::{
    CONTROL_FILE_BYTES_MAX, DirectoryListing, FileTree, get_file_name, get_parent, is_data_name, is_marker, refuse_path,
};
use crate::Result;

/// The log of a file sink of Spark's Structured Streaming.
const STREAM_LOG_NAME: &str = "_spark_metadata";
/// Delta Lake and Hudi keep the files of earlier versions beside the current ones.
const TABLE_LOG_NAMES: [&str; 3] = ["_delta_log", ".hoodie", STREAM_LOG_NAME];
/// So does Iceberg, whose table has these two directories.
const ICEBERG_DIRECTORY_NAMES: [&str; 2] = ["data", "metadata"];
const ICEBERG_SAMPLE_COUNT: usize = 100;
const TABLE_MESSAGE: &str = "the files of this table may include deleted rows; write its current rows to Parquet files";

/// Hadoop's `fs -put` appends this to the name of a file until that is complete.
const HADOOP_UPLOAD_SUFFIX: &str = "._COPYING_";
/// Other tools append these to a name such as `rows.csv`.
const UPLOAD_SUFFIXES: [&str; 6] = [".tmp", ".part", ".partial", ".filepart", ".inprogress", ".crdownload"];

/// Fails for the name of a file that is still being written. With `is_named`, the user has chosen the file.
pub(super) fn check_upload_name(path: &Path, is_named: bool) -> Result<()> {
    let name = get_file_name(path);
    let has_suffix = |suffix: &&str| !is_named && name.strip_suffix(suffix).is_some_and(is_data_name);
    if name.ends_with(HADOOP_UPLOAD_SUFFIX) || UPLOAD_SUFFIXES.iter().any(has_suffix) {
        return Err(refuse_path(
            path,
            "this is the name of an unfinished upload; wait for its writer, or remove the file",
        ));
    }
    Ok(())
}

pub(super) fn is_table_log(name: &str) -> bool {
    TABLE_LOG_NAMES.contains(&name)
}

/// Checks the data files `paths` against each table among `ancestors`. The caller knows the logs in the first
/// `listed_count` of those.
pub(super) async fn check_enclosing_tables<Tree: FileTree>(
    tree: &Tree,
    ancestors: &[PathBuf],
    listed_count: usize,
    paths: &[PathBuf],
) -> Result<(), Tree::Error> {
    // A table has no rows below a marker.
    let mut marker_paths = Vec::<&Path>::new();
    for (index, directory) in ancestors.iter().enumerate() {
        if marker_paths.iter().any(|path| path.starts_with(directory)) {
            continue;
        }
        for name in TABLE_LOG_NAMES.iter().filter(|_| index >= listed_count) {
            if tree.list_files(&directory.join(name), 1).await?.is_some() {
                check_table(tree, &directory.join(name), paths, None).await?;
            }
        }
        let ([data_name, metadata_name], parent) = (ICEBERG_DIRECTORY_NAMES, get_parent(directory));
        if get_file_name(directory) == data_name && ancestors.iter().any(|ancestor| ancestor == parent) {
            let files = tree.list_files(&parent.join(metadata_name), ICEBERG_SAMPLE_COUNT).await?.unwrap_or_default();
            if files.iter().any(|(name, _)| name.ends_with(".metadata.json") || name.ends_with("-m0.avro")) {
                return Err(refuse_path(&parent.join(metadata_name), TABLE_MESSAGE).into());
            }
        }
        marker_paths.extend(directory.file_name().is_some_and(is_marker).then_some(directory.as_path()));
    }
    Ok(())
}

/// Checks data files of the table that has `log_directory`. With `empty_names`, `paths` are all its other files.
pub(super) async fn check_table<Tree: FileTree>(
    tree: &Tree,
    log_directory: &Path,
    paths: &[PathBuf],
    empty_names: Option<&[&str]>,
) -> Result<(), Tree::Error> {
    if get_file_name(log_directory) != STREAM_LOG_NAME {
        return Err(refuse_path(log_directory, TABLE_MESSAGE).into());
    }
    // The log has the URLs under which Spark wrote the files, so only their names hold in a copy. Those are unique.
    let mut names = read_stream_log(tree, log_directory).await?;
    if let Some(path) = paths.iter().find(|path| !names.contains(get_file_name(path))) {
        let message = format!(
            "{} does not list this file, so Spark has not committed it; remove the file, or let Spark write the committed \
             rows to another directory",
            log_directory.display()
        );
        return Err(refuse_path(path, message).into());
    }
    let Some(empty_names) = empty_names else { return Ok(()) };
    paths
        .iter()
        .map(|path| get_file_name(path))
        .chain(empty_names.iter().copied())
        .for_each(|name| _ = names.remove(name));
    names.first().map_or(Ok(()), |name| Err(refuse_missing_file(log_directory, name).into()))
}

fn refuse_missing_file(log_path: &Path, name: &str) -> crate::FormatError {
    refuse_path(log_path, format!("this commit log lists the file {name:?}, which is missing"))
}

async fn read_log_file<Tree: FileTree>(tree: &Tree, path: &Path, length: u64) -> Result<Vec<u8>, Tree::Error> {
    if length > CONTROL_FILE_BYTES_MAX {
        let message = format!("the commit log has {length} bytes, and the limit is {CONTROL_FILE_BYTES_MAX}");
        return Err(refuse_path(path, message).into());
    }
    tree.read_file(path).await
}

fn refuse_log(path: &Path, error: serde_json::Error) -> crate::FormatError {
    refuse_path(path, format!("the commit log is damaged: {error}"))
}

/// Returns the names of the committed files. The batch `N` has the file `N`, or `N.compact` with all earlier batches. Each
/// has a line with its version, and then one JSON object per file.
async fn read_stream_log<Tree: FileTree>(tree: &Tree, directory: &Path) -> Result<BTreeSet<String>, Tree::Error> {
    #[derive(Deserialize)]
    struct Entry {
        path: String,
        #[serde(default)]
        action: String,
    }
    let files = tree.list_files(directory, usize::MAX).await?.unwrap_or_default();
    let parse_batch = |(name, length): (String, u64)| {
        Some((name.strip_suffix(".compact").unwrap_or(&name).parse::<u64>().ok()?, (name, length)))
    };
    let batches = Vec::from_iter(BTreeMap::from_iter(files.into_iter().filter_map(parse_batch)).into_values());
    let first_index = batches.iter().rposition(|(name, _)| name.ends_with(".compact")).unwrap_or(0);
    let mut names = BTreeSet::new();
    for (name, length) in &batches[first_index..] {
        let path = directory.join(name);
        let content = read_log_file(tree, &path, *length).await?;
        let entries = content.splitn(2, |&byte| byte == b'\n').nth(1).unwrap_or_default();
        for entry in serde_json::Deserializer::from_slice(entries).into_iter() {
            let Entry { path: url, action } = entry.map_err(|error| refuse_log(&path, error))?;
            let name = percent_decode_str(url.rsplit('/').next().unwrap_or_default()).decode_utf8_lossy().into_owned();
            _ = if action == "delete" { names.remove(&name) } else { names.insert(name) };
        }
    }
    Ok(names)
}

impl<T> DirectoryListing<T> {
    /// Checks the markers that batch jobs of Hadoop and Databricks leave directly in `parent`.
    pub(super) async fn check_job_markers<Tree: FileTree>(
        &self,
        tree: &Tree,
        parent: &Path,
    ) -> Result<(), Tree::Error> {
        #[derive(Deserialize)]
        struct Commit {
            added: Vec<String>,
            #[serde(default)]
            removed: Vec<String>,
        }
        let directory = self.directory.join(parent);
        // Its tasks may have moved a part of their files out of `_temporary`.
        if self.has_marker(&parent.join("_temporary")) && !self.has_marker(&parent.join("_SUCCESS")) {
            let message =
                "a job has not committed its files, because there is no _SUCCESS; wait for it, or run it again";
            return Err(refuse_path(&directory.join("_temporary"), message).into());
        }
        // Databricks writes `_started_ID`, files with `-tid-ID-` in their names, and `_committed_ID`.
        let (mut transaction_ids, mut added_names, mut removed_names) =
            (BTreeSet::new(), BTreeMap::new(), BTreeSet::new());
        for (name, length) in self.iter_markers(parent) {
            if let Some(id) = name.strip_prefix("_started_") {
                transaction_ids.insert(id);
            } else if let Some(id) = name.strip_prefix("_committed_") {
                let path = directory.join(name);
                let content = read_log_file(tree, &path, length).await?;
                let Commit { added, removed } =
                    serde_json::from_slice(&content).map_err(|error| refuse_log(&path, error))?;
                transaction_ids.insert(id);
                added_names.extend(added.into_iter().map(|added_name| (added_name, name)));
                removed_names.extend(removed);
            }
        }
        if transaction_ids.is_empty() {
            return Ok(());
        }
        for path in
            self.list_data_paths(parent).iter().filter(|path| get_parent(path).components().eq(directory.components()))
        {
            let name = get_file_name(path);
            // A vacuum deletes the markers of old transactions.
            let id = name.split_once("-tid-").and_then(|(_, rest)| rest.split(['-', '.']).next());
            let is_committed = added_names.remove(name).is_some() || id.is_some_and(|id| !transaction_ids.contains(id));
            let problem = match (removed_names.contains(name), is_committed) {
                (true, _) => "a _committed_ file beside it has removed this file",
                (false, false) => "no _committed_ file beside it lists this file, so Spark has not committed it",
                (false, true) => continue,
            };
            return Err(refuse_path(path, format!("{problem}; remove it, as VACUUM does")).into());
        }
        let is_missing = |name: &String| {
            !removed_names.contains(name) && self.empty_paths.binary_search(&parent.join(name)).is_err()
        };
        match added_names.into_iter().find(|(name, _)| is_missing(name)) {
            Some((name, log_name)) => Err(refuse_missing_file(&directory.join(log_name), &name).into()),
            None => Ok(()),
        }
    }
}
