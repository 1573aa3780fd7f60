//! The validated inputs of a job.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use meshvm_formats::{FileOptions, JsonLinesFile, NameDecimals, RowShape, SourceList, THREAD_COUNT_MAX, check_length};
use meshvm_protocol::{JobNumber, JobRecord, Launch, RequestError, StorageUrl, SubmissionKey};
use rustc_hash::FxBuildHasher;
use tokio::sync::mpsc;
use tokio::time::Instant;
use twox_hash::XxHash3_128;

use crate::jobs::hop_estimator::HopEstimator;
use crate::jobs::input_file::{EstimatedProgram, INPUT_SHAPE, IdSet, InputFile};
use crate::jobs::partitions::PartitionLister;
use crate::task_stream::run_blocking;
use crate::{Client, ClientError, InputHash, Result, TaskStream};

const TYPE_CAUSE_COUNT_MAX: usize = 20;
const SPOOLED_CHUNK_BYTES: usize = 16 << 10;

/// Inputs that are known to be well-formed and to have distinct ids.
#[derive(Clone)]
pub struct Inputs {
    /// The programs to launch.
    ids: Arc<IdSet>,
    /// Whether `storage` may have others.
    is_selection: bool,
    single_input_hash: Option<[u8; 16]>,
    /// Counts toward the times of a run.
    pub(crate) read_duration: Duration,
    storage: Storage,
    /// With which several local files can be read again.
    file_list: Option<Arc<(Vec<PathBuf>, FileOptions)>>,
}

#[derive(Clone)]
enum Storage {
    Memory(Vec<Launch>),
    /// Chunks of serialized launches.
    Spool {
        file: Arc<File>,
        chunk_byte_counts: Vec<usize>,
    },
    /// The partitions with this prefix. They are not in `ids`.
    Partitions(String),
    /// At the homes of this job.
    /// With the name of that job.
    Retained(JobNumber, String),
    Files(Vec<InputFile>),
    /// Their ids are not in `ids`.
    Url(Box<UrlInputs>),
}

/// Files that the nodes have validated.
#[derive(Clone)]
pub(crate) struct UrlInputs {
    pub url: StorageUrl,
    pub options: FileOptions,
    /// See `InputCheckPlan`.
    pub shares_column_types: bool,
    pub key: SubmissionKey,
    /// `None` before cluster version 5.
    pub input_hash: Option<InputHash>,
    pub program_count: u64,
    pub is_table: bool,
    pub has_decimal_ids: bool,
}

/// Returns what `id` adds to the key of its submission, with wrapping.
pub fn hash_program_id(id: &str) -> u128 {
    XxHash3_128::oneshot(id.as_bytes())
}

/// Returns for each of `names` a launch whose id is NAME and whose input is `{"partition": NAME}`.
pub(crate) fn create_partition_launches(names: impl IntoIterator<Item = String>) -> Result<Vec<Launch>> {
    let mut document = Vec::new();
    let create_launch = |name: String| {
        let input = serde_json::json!({"partition": name}).to_string();
        encode_launch(name, input.as_bytes(), &mut document)
    };
    names.into_iter().map(create_launch).collect()
}

impl Inputs {
    fn new(ids: IdSet, storage: Storage) -> Self {
        Self {
            ids: Arc::new(ids),
            is_selection: false,
            single_input_hash: None,
            read_duration: Duration::ZERO,
            storage,
            file_list: None,
        }
    }

    /// Checks every row of `sources` in one parallel pass, keeping only the ids in memory. All but a single file of UTF-8
    /// JSON Lines are first converted into a temporary file.
    pub async fn read(sources: impl Into<SourceList>, options: &FileOptions) -> Result<Self> {
        Self::read_for_launch(sources.into(), options, None).await
    }

    /// Like [`Inputs::read`]. With `module`, a large file is launched in descending order of its programs' hops.
    pub(crate) async fn read_for_launch(
        sources: SourceList,
        options: &FileOptions,
        module: Option<&[u8]>,
    ) -> Result<Self> {
        let started_at = Instant::now();
        let file_list =
            sources.list_paths().filter(|paths| paths.len() > 1).map(|paths| Arc::new((paths, options.clone())));
        let spool = sources
            .has_several_sources()
            .then(tempfile::tempfile)
            .transpose()
            .map_err(convert_spool_error)?
            .map(Arc::new);
        let (mut ids, mut line_numbers) = (IdSet::default(), Vec::new());
        // For each file, the index of its first id.
        let (mut files, mut first_indexes) = (Vec::<InputFile>::new(), Vec::new());
        let mut sources = sources.read_ahead(|source| source.start_conversion(options, INPUT_SHAPE, |lines| lines));
        while let Some((_, lines)) = sources.next().await? {
            let file = lines.into_file(spool.clone()).await?;
            let estimator = match module {
                Some(module) => HopEstimator::create_for_file(module, &file, INPUT_SHAPE).await,
                None => None,
            };
            let shape = RowShape { needs_payload: estimator.is_some(), ..INPUT_SHAPE };
            let convert_row = move |[id]: [String; 1], input: &[u8]| {
                (id, estimator.as_ref().map(|estimator| estimator.estimate_program(input)))
            };
            let mut chunks = file.to_lines().parse_rows(shape, THREAD_COUNT_MAX, convert_row, |rows| rows);
            let (mut chunk_hashes, mut programs) = (Vec::new(), Vec::new());
            first_indexes.push(ids.len());
            while let Some(chunk) = chunks.next().await? {
                chunk_hashes.push(chunk.hash);
                for ((line_index, (id, estimate)), row_range) in chunk.output.into_iter().zip(chunk.row_ranges) {
                    programs.extend(estimate.map(|estimate| EstimatedProgram {
                        estimate,
                        id_index: ids.len(),
                        row_range,
                    }));
                    let line_number = chunk.first_line_number + line_index;
                    if let (index, false) = ids.insert_full(id) {
                        let earlier_file = files.get(first_indexes.partition_point(|&first| first <= index) - 1);
                        let suffix = earlier_file.map(|file| format!(" of {}", file.lines.name)).unwrap_or_default();
                        let message =
                            format!("the id {:?} is already used on line {}{suffix}", ids[index], line_numbers[index]);
                        return Err(ClientError::InvalidLine { file_name: file.name, line_number, message });
                    }
                    line_numbers.push(line_number);
                }
            }
            files.push(InputFile { lines: file, chunk_hashes, estimated_programs: programs.into() });
        }
        Ok(Self { read_duration: started_at.elapsed(), file_list, ..Self::new(ids, Storage::Files(files)) })
    }

    /// Reads the same files with `FileOptions::types_files_separately`. Returns `None` if that cannot change an input.
    pub(crate) async fn read_with_separate_types(&self, client: &Client) -> Result<Option<Self>> {
        if !self.is_table() || self.is_selection {
            return Ok(None);
        }
        let convert_options = |options: &FileOptions| FileOptions { types_files_separately: true, ..options.clone() };
        if let Some(inputs) = self.get_url_inputs().filter(|inputs| inputs.shares_column_types) {
            return client.check_url_inputs(inputs.url.clone(), convert_options(&inputs.options)).await.map(Some);
        }
        let Some((paths, options)) = self.file_list.as_deref() else { return Ok(None) };
        let sources = SourceList::open(paths)?;
        Self::read(sources, &convert_options(options)).await.map(Some)
    }

    /// Takes pairs of a program id and an input as JSON text.
    pub fn from_json(inputs: impl IntoIterator<Item = (String, impl AsRef<[u8]>)>) -> Result<Self> {
        let mut document = Vec::new();
        let launches = inputs.into_iter().map(|(id, json)| encode_launch(id, json.as_ref(), &mut document));
        Self::from_launches(launches.collect::<Result<_>>()?)
    }

    /// Like [`Inputs::from_json`], but keeps the inputs in an unnamed file in `directory`. Blocks.
    pub fn spool_json(
        inputs: impl ExactSizeIterator<Item = (String, impl AsRef<[u8]>)>,
        directory: &Path,
    ) -> Result<Self> {
        let (input_count, mut file) = (inputs.len(), tempfile::tempfile_in(directory).map_err(convert_spool_error)?);
        let mut ids = IdSet::with_capacity_and_hasher(input_count, FxBuildHasher);
        let (mut document, mut chunk, mut chunk_byte_counts) = (Vec::new(), Vec::new(), Vec::new());
        for (id, json) in inputs {
            let launch = encode_launch(id, json.as_ref(), &mut document)?;
            chunk = postcard::to_extend(&launch, chunk).expect("a launch is serializable");
            insert_id(&mut ids, launch.program_id)?;
            if chunk.len() >= SPOOLED_CHUNK_BYTES || ids.len() == input_count {
                chunk_byte_counts.push(chunk.len());
                file.write_all(chunk.drain(..).as_slice()).map_err(convert_spool_error)?;
            }
        }
        Ok(Self::new(ids, Storage::Spool { file: Arc::new(file), chunk_byte_counts }))
    }

    /// One input whose id need not identify it. It repeats an earlier run only if the input is equal too.
    pub fn from_single(id: String, json: impl AsRef<[u8]>) -> Result<Self> {
        let launch = encode_launch(id, json.as_ref(), &mut Vec::new())?;
        Ok(Self { single_input_hash: Some(launch.input_hash), ..Self::from_launches(vec![launch])? })
    }

    /// One input `{"partition": NAME}`, whose id is NAME, for each partition that starts with `prefix`. A job lists them
    /// once, before its first launch.
    pub fn from_partitions(prefix: impl Into<String>) -> Self {
        Self::new(IdSet::default(), Storage::Partitions(prefix.into()))
    }

    pub(crate) fn from_url(inputs: UrlInputs, read_duration: Duration) -> Self {
        Self { read_duration, ..Self::new(IdSet::default(), Storage::Url(inputs.into())) }
    }

    /// The stored inputs of the unsuccessful programs of `job`. Only for a run with `RetryOptions`, which selects the ids.
    pub fn from_retained(job: &JobRecord) -> Self {
        Self::new(IdSet::default(), Storage::Retained(job.number, job.name.clone()))
    }

    fn from_launches(launches: Vec<Launch>) -> Result<Self> {
        let mut ids = IdSet::default();
        launches.iter().try_for_each(|launch| insert_id(&mut ids, launch.program_id.clone()))?;
        Ok(Self::new(ids, Storage::Memory(launches)))
    }

    /// Keeps only the programs `ids`, all of which must be present.
    pub(crate) fn select_programs(self, ids: BTreeSet<String>) -> Result<Self> {
        if !matches!(self.storage, Storage::Retained(..))
            && let Some(id) = ids.iter().find(|id| !self.contains(id))
        {
            return Err(ClientError::InvalidArgument(format!("the inputs have no program {id:?}")));
        }
        match self.storage {
            Storage::Url(_) => Err(create_url_error()),
            Storage::Partitions(_) => Self::from_launches(create_partition_launches(ids)?),
            _ => Ok(Self { ids: Arc::new(ids.into_iter().collect()), is_selection: true, ..self }),
        }
    }

    /// Returns `None` for partitions.
    pub fn count_programs(&self) -> Option<u64> {
        match &self.storage {
            Storage::Partitions(_) => None,
            Storage::Url(inputs) => Some(inputs.program_count),
            _ => Some(self.ids.len() as u64),
        }
    }

    /// Whether the nodes list and launch the programs, so that the client has no ids.
    pub fn is_listed_by_nodes(&self) -> bool {
        matches!(self.storage, Storage::Partitions(_) | Storage::Url(_))
    }

    pub(crate) fn get_url_inputs(&self) -> Option<&UrlInputs> {
        if let Storage::Url(inputs) = &self.storage { Some(inputs) } else { None }
    }

    /// For inputs that the nodes list, whether `id` may be among them.
    pub(crate) fn contains(&self, id: &str) -> bool {
        match &self.storage {
            Storage::Partitions(prefix) => id.starts_with(prefix),
            Storage::Url(_) => true,
            _ => self.ids.contains(id),
        }
    }

    pub(crate) fn may_contain_prefix(&self, prefix: &str) -> bool {
        match self.partition_prefix() {
            Some(own_prefix) => own_prefix.starts_with(prefix) || prefix.starts_with(own_prefix),
            None => self.is_listed_by_nodes() || self.ids.iter().any(|id| id.starts_with(prefix)),
        }
    }

    pub(crate) fn partition_prefix(&self) -> Option<&str> {
        if let Storage::Partitions(prefix) = &self.storage { Some(prefix) } else { None }
    }

    pub(crate) fn single_input_hash(&self) -> Option<[u8; 16]> {
        self.single_input_hash
    }

    pub(crate) fn share_ids(&self) -> Arc<IdSet> {
        self.ids.clone()
    }

    pub(crate) fn iter_ids(&self) -> impl Iterator<Item = &String> {
        self.ids.iter()
    }

    /// Does not depend on the order of the inputs.
    pub(crate) fn compute_submission_key(&self) -> SubmissionKey {
        if let Storage::Url(inputs) = &self.storage {
            return inputs.key;
        }
        let prefix_hash =
            self.partition_prefix().map_or(0, |prefix| XxHash3_128::oneshot_with_seed(1, prefix.as_bytes()));
        SubmissionKey(self.ids.iter().map(|id| hash_program_id(id)).fold(prefix_hash, u128::wrapping_add))
    }

    fn list_files(&self) -> &[InputFile] {
        if let Storage::Files(files) = &self.storage { files } else { &[] }
    }

    fn iter_files(&self) -> impl Iterator<Item = &JsonLinesFile> {
        self.list_files().iter().map(|file| &file.lines)
    }

    pub(crate) fn is_table(&self) -> bool {
        self.iter_files().any(|file| file.is_table) || self.get_url_inputs().is_some_and(|inputs| inputs.is_table)
    }

    /// Whether ids have decimals whose number of fraction digits may depend on their column.
    pub(crate) fn has_scaled_ids(&self) -> bool {
        self.classify_decimals() != NameDecimals::None
            || self.get_url_inputs().is_some_and(|inputs| inputs.has_decimal_ids)
    }

    pub(crate) fn classify_decimals(&self) -> NameDecimals {
        self.iter_files().map(|file| file.name_decimals).max().unwrap_or(NameDecimals::None)
    }

    /// Describes the cells that decided the inferred types of other cells.
    pub(crate) fn get_type_causes(&self) -> Arc<[String]> {
        let has_several_files = self.iter_files().nth(1).is_some();
        let causes = self.iter_files().flat_map(|file| file.type_causes.iter().map(move |cause| (&file.name, cause)));
        let describe =
            |(name, cause): (_, &String)| if has_several_files { format!("in {name}, {cause}") } else { cause.clone() };
        causes.take(if has_several_files { TYPE_CAUSE_COUNT_MAX } else { usize::MAX }).map(describe).collect()
    }

    /// Encodes and compresses the inputs in parallel, a bounded distance ahead of the consumer. Partitions are
    /// those that are stored now, all listed at once and in order, for a dry run.
    pub(crate) fn into_launches(self, client: &Client) -> TaskStream<Vec<Launch>> {
        let (sender, mut stream) =
            TaskStream::with_capacity(matches!(self.storage, Storage::Spool { .. }).then_some(1));
        match self.storage {
            Storage::Memory(mut launches) => {
                launches.retain(|launch| self.ids.contains(&launch.program_id));
                sender.try_send(launches).expect("a new channel has room");
            }
            Storage::Spool { file, chunk_byte_counts } => {
                let selected_ids = self.is_selection.then_some(self.ids);
                stream.spawn(send_spooled_launches(file, chunk_byte_counts, selected_ids, sender));
            }
            Storage::Retained(job, name) => {
                stream.spawn(client.clone().send_retained_inputs(job, name, self.ids.iter().cloned().collect(), sender))
            }
            Storage::Partitions(prefix) => {
                let mut lister = PartitionLister::new(client, &prefix);
                stream.spawn(async move {
                    let mut names = Vec::new();
                    while let page = lister.read_names().await?
                        && !page.is_empty()
                    {
                        names.extend(page);
                    }
                    if names.is_empty() {
                        return Err(RequestError::NoPartition(prefix).into());
                    }
                    names.sort_unstable();
                    let _ = sender.send(create_partition_launches(names)?).await;
                    Ok(())
                });
            }
            Storage::Url(_) => stream.spawn(async { Err(create_url_error()) }),
            Storage::Files(_) => return self.stream_file_launches(),
        }
        stream
    }

    pub(crate) fn stream_file_launches(self) -> TaskStream<Vec<Launch>> {
        let (sender, mut stream) = TaskStream::new();
        stream.spawn(async move {
            for file in self.list_files().iter().take_while(|_| !sender.is_closed()) {
                file.send_launches(self.ids.clone(), self.is_selection, &sender).await?;
            }
            Ok(())
        });
        stream
    }
}

pub(crate) fn create_url_error() -> ClientError {
    ClientError::InvalidArgument(
        "only the nodes read a URL, so it cannot supply --dry-run or --retry-failed; pass a local copy, or let \
         --retry-failed take the stored inputs"
            .to_owned(),
    )
}

fn insert_id(ids: &mut IdSet, id: String) -> Result<()> {
    check_length(INPUT_SHAPE.names[0], id.len()).map_err(ClientError::InvalidArgument)?;
    match ids.insert_full(id) {
        (_, true) => Ok(()),
        (index, false) => Err(ClientError::InvalidArgument(format!("the id {:?} is used more than once", ids[index]))),
    }
}

fn convert_spool_error(cause: io::Error) -> ClientError {
    ClientError::Read { file_name: "the inputs through a temporary file".to_owned(), cause }
}

async fn send_spooled_launches(
    file: Arc<File>,
    chunk_byte_counts: Vec<usize>,
    selected_ids: Option<Arc<IdSet>>,
    output: mpsc::Sender<Vec<Launch>>,
) -> Result<()> {
    let mut offset = 0;
    for byte_count in chunk_byte_counts {
        let (Ok(slot), file) = (output.reserve().await, file.clone()) else { break };
        let mut launches =
            run_blocking(move || read_spooled_chunk(&file, offset, byte_count).map_err(convert_spool_error)).await?;
        launches.retain(|launch| selected_ids.as_ref().is_none_or(|ids| ids.contains(&launch.program_id)));
        slot.send(launches);
        offset += byte_count as u64;
    }
    Ok(())
}

fn read_spooled_chunk(file: &File, offset: u64, byte_count: usize) -> io::Result<Vec<Launch>> {
    let mut chunk = vec![0; byte_count];
    file.read_exact_at(&mut chunk, offset)?;
    let (mut rest, mut launches) = (&chunk[..], Vec::new());
    while !rest.is_empty() {
        let launch;
        (launch, rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
        launches.push(launch);
    }
    Ok(launches)
}

/// Converts the JSON text of an input. `document` is a scratch buffer.
pub(crate) fn encode_launch(id: String, json: &[u8], document: &mut Vec<u8>) -> Result<Launch> {
    let describe = |cause: String| ClientError::InvalidArgument(format!("the input of {id:?}: {cause}"));
    document.clear();
    meshvm_document::encode_json(json, document).map_err(|error| describe(error.to_string()))?;
    check_length(INPUT_SHAPE.payload, document.len()).map_err(describe)?;
    Ok(Launch::new(id, document))
}
