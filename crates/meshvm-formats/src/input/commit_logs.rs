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

/// The tasks of a job move their files out of this directory one by one, and `SUCCESS_NAME` follows the last.
const TEMPORARY_NAME: &str = "_temporary";
const SUCCESS_NAME: &str = "_SUCCESS";
const UNFINISHED_JOB_MESSAGE: &str =
    "a job has not committed its files, because there is no _SUCCESS; wait for it, or run it again";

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

fn is_decimal_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Iceberg writes manifests, and `vN.metadata.json` or `N-UUID.metadata.json`, optionally with `.gz` before that suffix.
fn is_iceberg_metadata(name: &str) -> bool {
    let is_uuid = |text: &str| text.split('-').map(str::len).eq([8, 4, 4, 4, 12]);
    let is_version = |stem: &str| {
        stem.strip_prefix('v').is_some_and(is_decimal_number)
            || stem.split_once('-').is_some_and(|(number, id)| is_decimal_number(number) && is_uuid(id))
    };
    name.ends_with("-m0.avro")
        || name.strip_suffix(".metadata.json").is_some_and(|stem| is_version(stem.trim_end_matches(".gz")))
}

/// Returns the id in the name of a marker of Databricks.
fn parse_transaction_id<'a>(name: &'a str, prefix: &str) -> Option<&'a str> {
    name.strip_prefix(prefix).filter(|id| is_decimal_number(id.strip_prefix("vacuum").unwrap_or(id)))
}

/// A directory of a table that is read as a whole.
pub(super) struct TablePart<'a> {
    /// Relative to the table.
    pub directory: &'a Path,
    /// All its files, including empty ones. Unless `directory` is empty, they are relative to it.
    pub paths: &'a [&'a Path],
}

/// Checks the data files `paths` against each table among `ancestors`. With `listed_paths`, the first ancestor is read as a
/// whole, those are its `TablePart::paths`, and the caller checks its own markers.
pub(super) async fn check_enclosing_tables<Tree: FileTree>(
    tree: &Tree,
    ancestors: &[PathBuf],
    paths: &[PathBuf],
    listed_paths: Option<&[&Path]>,
) -> Result<(), Tree::Error> {
    // A table has no rows below a marker.
    let mut marker_paths = Vec::<&Path>::new();
    for (index, directory) in ancestors.iter().enumerate() {
        if marker_paths.iter().any(|path| path.starts_with(directory)) {
            continue;
        }
        for name in TABLE_LOG_NAMES.iter().filter(|_| index > 0 || listed_paths.is_none()) {
            if tree.list_files(&directory.join(name), 1).await?.is_some() {
                let relative_directory = ancestors.iter().find_map(|ancestor| ancestor.strip_prefix(directory).ok());
                let part =
                    relative_directory.zip(listed_paths).map(|(directory, paths)| TablePart { directory, paths });
                check_table(tree, &directory.join(name), paths, part).await?;
            }
        }
        // A job has its markers only at the root of its table, above the `NAME=VALUE` directories.
        let is_partition = |child: &PathBuf| child.parent() == Some(directory) && get_file_name(child).contains('=');
        if listed_paths.is_some()
            && ancestors.iter().any(is_partition)
            && tree.list_files(&directory.join(TEMPORARY_NAME), 1).await?.is_some()
            && !tree.has_file(&directory.join(SUCCESS_NAME)).await?
        {
            return Err(refuse_path(&directory.join(TEMPORARY_NAME), UNFINISHED_JOB_MESSAGE).into());
        }
        let ([data_name, metadata_name], parent) = (ICEBERG_DIRECTORY_NAMES, get_parent(directory));
        if get_file_name(directory) == data_name && ancestors.iter().any(|ancestor| ancestor == parent) {
            let files = tree.list_files(&parent.join(metadata_name), ICEBERG_SAMPLE_COUNT).await?.unwrap_or_default();
            if files.iter().any(|(name, _)| is_iceberg_metadata(name)) {
                return Err(refuse_path(&parent.join(metadata_name), TABLE_MESSAGE).into());
            }
        }
        marker_paths.extend(directory.file_name().is_some_and(is_marker).then_some(directory.as_path()));
    }
    Ok(())
}

/// Checks data files of the table that has `log_directory`. With `part`, that must have all its committed files.
pub(super) async fn check_table<Tree: FileTree>(
    tree: &Tree,
    log_directory: &Path,
    paths: &[PathBuf],
    part: Option<TablePart<'_>>,
) -> Result<(), Tree::Error> {
    if get_file_name(log_directory) != STREAM_LOG_NAME {
        return Err(refuse_path(log_directory, TABLE_MESSAGE).into());
    }
    // The log has the URLs under which Spark wrote the files, so only their names hold in a copy. Those are unique.
    let mut urls = read_stream_log(tree, log_directory).await?;
    if let Some(path) = paths.iter().find(|path| !urls.contains_key(get_file_name(path))) {
        let message = format!(
            "{} does not list this file, so Spark has not committed it; remove the file, or let Spark write the committed \
             rows to another directory",
            log_directory.display()
        );
        return Err(refuse_path(path, message).into());
    }
    let Some(TablePart { directory, paths }) = part else { return Ok(()) };
    paths.iter().for_each(|path| _ = urls.remove(get_file_name(path)));
    // The log does not say where the table's root is in a URL, but all files of a table have the same depth.
    let depths = BTreeSet::from_iter(paths.iter().map(|path| path.iter().count()));
    let is_in_part = |url: &Path| {
        let has_depth =
            |depth: &usize| url.ancestors().nth(*depth).is_some_and(|ancestor| ancestor.ends_with(directory));
        directory.as_os_str().is_empty() || depths.iter().any(has_depth)
    };
    let missing_file = urls.iter().find(|(_, url)| is_in_part(url));
    missing_file.map_or(Ok(()), |(name, _)| Err(refuse_missing_file(log_directory, name).into()))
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

/// Returns the URLs of the committed files by name. The batch `N` has the file `N`, or `N.compact` with all earlier batches.
/// Each has a line with its version, and then one JSON object per file.
async fn read_stream_log<Tree: FileTree>(
    tree: &Tree,
    directory: &Path,
) -> Result<BTreeMap<String, PathBuf>, Tree::Error> {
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
    let mut urls = BTreeMap::new();
    for (name, length) in &batches[first_index..] {
        let path = directory.join(name);
        let content = read_log_file(tree, &path, *length).await?;
        let entries = content.splitn(2, |&byte| byte == b'\n').nth(1).unwrap_or_default();
        for entry in serde_json::Deserializer::from_slice(entries).into_iter() {
            let Entry { path: url, action } = entry.map_err(|error| refuse_log(&path, error))?;
            let url = PathBuf::from(&*percent_decode_str(&url).decode_utf8_lossy());
            let name = get_file_name(&url).to_owned();
            _ = if action == "delete" { urls.remove(&name) } else { urls.insert(name, url) };
        }
    }
    Ok(urls)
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
        if self.has_marker(&parent.join(TEMPORARY_NAME)) && !self.has_marker(&parent.join(SUCCESS_NAME)) {
            return Err(refuse_path(&directory.join(TEMPORARY_NAME), UNFINISHED_JOB_MESSAGE).into());
        }
        // Databricks writes `_started_ID`, files with `-tid-ID-` in their names, and `_committed_ID`.
        let (mut transaction_ids, mut added_names, mut removed_names) =
            (BTreeSet::new(), BTreeMap::new(), BTreeSet::new());
        for (name, length) in self.iter_markers(parent) {
            if let Some(id) = parse_transaction_id(name, "_started_") {
                transaction_ids.insert(id);
            } else if let Some(id) = parse_transaction_id(name, "_committed_") {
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
            // A vacuum deletes the markers of old transactions. A file without an id belongs to none.
            let id = name.split_once("-tid-").and_then(|(_, rest)| rest.split(['-', '.']).next());
            let is_committed = added_names.remove(name).is_some() || id.is_none_or(|id| !transaction_ids.contains(id));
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
