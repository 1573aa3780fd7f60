//! The validated inputs of a job.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use meshvm_protocol::{INPUT_BYTES_MAX, Launch, NAME_BYTES_MAX};
use twox_hash::XxHash3_128;

use crate::files::{FileOptions, JsonLinesFile, RowShape, Source, THREAD_COUNT_MAX, check_length};
use crate::{ClientError, Result, TaskStream};

const INPUT_SHAPE: RowShape<1> =
    RowShape { names: [("id", NAME_BYTES_MAX)], payload: ("input", INPUT_BYTES_MAX), payload_repeats_names: true };

/// Inputs that are known to be well-formed and to have distinct ids.
#[derive(Clone)]
pub struct Inputs {
    /// The programs to launch. `storage` may have others.
    ids: Arc<HashSet<String>>,
    hash: u128,
    partition_prefix: Option<String>,
    storage: Storage,
}

#[derive(Clone)]
enum Storage {
    Memory(Vec<Launch>),
    /// Read a second time for launching. `chunk_hashes` exposes a change in between.
    File {
        file: JsonLinesFile,
        chunk_hashes: Vec<u128>,
    },
}

impl Inputs {
    /// Checks every row of `source` in one parallel pass, keeping only the ids in memory. Standard input, CSV and
    /// other encodings than UTF-8 are first converted into a temporary file.
    pub async fn read(source: Source, options: &FileOptions) -> Result<Self> {
        let file = source.into_json_lines(options, INPUT_SHAPE).await?.into_file().await?;
        let mut chunks = file.to_lines().parse_rows(INPUT_SHAPE, THREAD_COUNT_MAX, |[id], _| id, |rows| rows);
        let mut line_numbers = HashMap::new();
        let mut chunk_hashes = Vec::new();
        let mut hasher = XxHash3_128::new();
        while let Some(chunk) = chunks.next().await? {
            chunk_hashes.push(chunk.hash);
            hasher.write(&chunk.hash.to_le_bytes());
            for (line_index, id) in chunk.output {
                let line_number = chunk.first_line_number + line_index;
                match line_numbers.entry(id) {
                    Entry::Vacant(entry) => _ = entry.insert(line_number),
                    Entry::Occupied(entry) => {
                        let message = format!("the id {:?} is already used on line {}", entry.key(), entry.get());
                        return Err(ClientError::InvalidLine { file_name: file.name, line_number, message });
                    }
                }
            }
        }
        let storage = Storage::File { file, chunk_hashes };
        Ok(Self {
            ids: Arc::new(line_numbers.into_keys().collect()),
            hash: hasher.finish_128(),
            partition_prefix: None,
            storage,
        })
    }

    /// Takes pairs of a program id and an input as JSON text.
    pub fn from_json(inputs: impl IntoIterator<Item = (String, impl AsRef<[u8]>)>) -> Result<Self> {
        let mut document = Vec::new();
        let launches = inputs.into_iter().map(|(id, json)| {
            let describe = |cause: String| ClientError::InvalidArgument(format!("the input of {id:?}: {cause}"));
            document.clear();
            meshvm_document::encode_json(json.as_ref(), &mut document).map_err(|error| describe(error.to_string()))?;
            check_length(INPUT_SHAPE.payload, document.len()).map_err(describe)?;
            Ok(Launch::new(id, &document))
        });
        Self::from_launches(launches.collect::<Result<_>>()?)
    }

    fn from_launches(launches: Vec<Launch>) -> Result<Self> {
        let mut ids = HashSet::new();
        let mut hasher = XxHash3_128::new();
        for Launch { program_id, input_hash, .. } in &launches {
            check_length(INPUT_SHAPE.names[0], program_id.len()).map_err(ClientError::InvalidArgument)?;
            if !ids.insert(program_id.clone()) {
                return Err(ClientError::InvalidArgument(format!("the id {program_id:?} is used more than once")));
            }
            hasher.write(&(program_id.len() as u64).to_le_bytes());
            hasher.write(program_id.as_bytes());
            hasher.write(input_hash);
        }
        Ok(Self {
            ids: Arc::new(ids),
            hash: hasher.finish_128(),
            partition_prefix: None,
            storage: Storage::Memory(launches),
        })
    }

    /// Keeps only the programs `ids`, all of which must be present.
    pub fn select_programs(self, ids: BTreeSet<String>) -> Result<Self> {
        let mut hasher = XxHash3_128::new();
        hasher.write(&self.hash.to_le_bytes());
        for id in &ids {
            if !self.ids.contains(id) {
                return Err(ClientError::InvalidArgument(format!("the inputs have no program {id:?}")));
            }
            hasher.write(&XxHash3_128::oneshot(id.as_bytes()).to_le_bytes());
        }
        Ok(Self { ids: Arc::new(ids.into_iter().collect()), hash: hasher.finish_128(), partition_prefix: None, ..self })
    }

    pub fn len(&self) -> u64 {
        self.ids.len() as u64
    }

    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    /// Marks the inputs as the partitions with `prefix`. An interrupted job is then recognized by the prefix, because
    /// its programs may have created or emptied partitions.
    pub(crate) fn with_partition_prefix(self, prefix: &str) -> Self {
        let hash = XxHash3_128::oneshot(format!("partitions {prefix}").as_bytes());
        Self { hash, partition_prefix: Some(prefix.to_owned()), ..self }
    }

    pub(crate) fn partition_prefix(&self) -> Option<&str> {
        self.partition_prefix.as_deref()
    }

    pub(crate) fn iter_ids(&self) -> impl Iterator<Item = &String> {
        self.ids.iter()
    }

    pub(crate) fn hash(&self) -> u128 {
        self.hash
    }

    /// Describes the cells that decided the inferred types of other cells.
    pub(crate) fn get_type_causes(&self) -> Arc<[String]> {
        match &self.storage {
            Storage::File { file, .. } => file.type_causes[..].into(),
            _ => Arc::default(),
        }
    }

    /// Encodes and compresses the inputs in parallel, a bounded distance ahead of the consumer.
    pub(crate) fn into_launches(self) -> TaskStream<Vec<Launch>> {
        let (sender, mut stream) = TaskStream::new();
        match self.storage {
            Storage::Memory(mut launches) => {
                launches.retain(|launch| self.ids.contains(&launch.program_id));
                sender.try_send(launches).expect("a new channel has room");
            }
            Storage::File { file, chunk_hashes } => stream.spawn(async move {
                let mut chunks = file.to_lines().parse_rows(
                    INPUT_SHAPE,
                    THREAD_COUNT_MAX,
                    move |[id], input| self.ids.contains(&id).then(|| Launch::new(id, input)),
                    |rows| rows.into_iter().filter_map(|(_, launch)| launch).collect(),
                );
                for expected_hash in chunk_hashes {
                    let Some(chunk) = chunks.next().await?.filter(|chunk| chunk.hash == expected_hash) else {
                        let message = "the file changed while its programs were being launched".to_owned();
                        return Err(ClientError::InvalidFile { file_name: file.name, message });
                    };
                    if sender.send(chunk.output).await.is_err() {
                        break;
                    }
                }
                Ok(())
            }),
        }
        stream
    }
}
