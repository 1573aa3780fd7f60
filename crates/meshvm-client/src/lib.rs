//! The client of a meshvm cluster. It needs a tokio runtime.
//!
//! Every request is idempotent, so the client retries through failovers, and every operation may be repeated after a
//! crash.
//!
//! ```no_run
//! use meshvm_client::{Client, ClientOptions, Inputs, RunOptions};
//! # async fn run_job(definition: meshvm_protocol::JobDefinition) -> meshvm_client::Result<()> {
//! let client = Client::connect(&["127.0.0.1:7400".to_owned()], ClientOptions::default()).await?;
//! let inputs = Inputs::from_json([("invoice-7".to_owned(), r#"{"cents": 450}"#)])?;
//! let mut run = client.start_run(definition, inputs, RunOptions::default()).await?;
//! while let Some(batch) = run.next_batch().await? {
//!     print!("{}", String::from_utf8_lossy(&batch.json_lines));
//! }
//! run.finish().await?;
//! # Ok(()) }
//! ```
//!
//! A module imports only from those before it in this table, which `meshvm-layering` tests.
//!
//! | Module | Job |
//! |---|---|
//! | `error`, `json`, `environment` | What every layer uses |
//! | `scratch` | Temporary files |
//! | `page_gate`, `task_stream` | Streams of items from background tasks, with bounded read-ahead |
//! | `connection` | The `Client`: reaching a shard's leader, retries, batches and their flow control |
//! | `records` | Reading, exporting and importing records |
//! | `feeds` | Creating, reading and deleting change feeds |
//! | `operations` | Locations, and the operations that the nodes carry out themselves |
//! | `jobs` | Running jobs and calls, and everything that reads or changes an existing job |
//! | `admin` | Membership, upgrades, tokens, recovery, backup and restore |
//! | `arguments` | The arguments that the command line and Python share |

mod admin;
mod arguments;
mod connection;
mod environment;
mod error;
mod feeds;
mod jobs;
mod json;
mod operations;
mod page_gate;
mod records;
mod scratch;
mod task_stream;

pub use admin::backup::{
    BackupBlock, BackupCounts, BackupHeader, JobPart, JobTally, StoredBackup, VerifiedBackup, compress_job_block,
    decode_job_blocks, decode_manifest, encode_manifest,
};
pub use admin::recovery::RecoveryClient;
pub use admin::restore::plan::RestoreOptions;
pub use admin::restore::{LoadedJobs, RestoreSource};
pub use admin::tokens::{TokenChange, TokenList, TokenListing};
pub use admin::upgrade::UpgradeReport;
pub use admin::url_backups::{
    BackupSummary, PrunePlan, PruneReport, PruneSummary, RestorePlan, RestorePointList, RestorePointSummary,
    RestoreSummary,
};
pub use arguments::{
    CallArguments, DEFAULT_FEED_RETENTION, ExportArguments, FeedCreateArguments, FeedReadArguments,
    ImportCommandArguments, ImportInput, PathOrUrl, ResultsArguments, RetryArguments, RunArguments,
    RunCommandArguments, ScanArguments, add_url_checks,
};
pub use connection::batching::IMPORT_BATCH_LENGTH_MAX;
pub use connection::{Client, ClientOptions, NodeStatusReader, SortedImportSizes, query_node_status};
pub use environment::{Environment, run_in_environment};
pub use error::{ClientError, OverlapReason, Result};
pub use feeds::management::{FeedDeletion, FeedList, FeedListing, supervise_feeds};
pub use feeds::reader::FeedReadOptions;
pub use jobs::call::{CallOptions, OVERLOAD_RETRY_DELAY};
pub use jobs::definition::DefinitionArguments;
pub use jobs::duration::{parse_duration, parse_start_timeout};
pub use jobs::input_file::INPUT_SHAPE;
pub use jobs::input_hash::{InputHash, LaunchInputs};
pub use jobs::inputs::{Inputs, hash_program_id};
pub use jobs::job_control::{HistoryStatus, JobStatus, LockWaitStatus};
pub use jobs::job_list::{JobFilter, JobList, JobListing, JobOutcome, JobQuery};
pub use jobs::job_results::{JobResults, LaunchInterruption, MissingResults};
pub use jobs::latency::find_percentile_ms;
pub use jobs::profile::{JobProfile, PartitionProfile, ProgramProfile, StopTimes};
pub use jobs::program_file::{DEFAULT_FILE_NAME, compile_file};
pub use jobs::result_groups::{ResultExample, ResultGroup, ResultGroups};
pub use jobs::results::{CombineError, FinishedProgram, ResultBatch, ResultCounts, parse_variant};
pub use jobs::retention::{Retention, enforce_retention};
pub use jobs::run::list_launcher::{LAUNCH_CHUNK_LENGTH, LaunchSettings, ListLauncher, NewCounts};
pub use jobs::run::node_launch::{LAUNCH_STEP, LaunchPlan, LaunchSummary};
pub use jobs::run::{JobRun, RunEnding, RunProgress, RunSummary};
pub use jobs::run_options::{JobRetry, RetryOptions, RunOptions, RunPlan};
pub use jobs::schedule::ATTEMPT_TIMEOUT;
pub use jobs::submission::ShardListWriter;
pub use jobs::trace::{Position, ProgramTrace, TracedStop};
pub use jobs::trace_tree::{TracedChild, TracedFork};
pub use jobs::undo::{JobUndo, UndoSummary};
pub use jobs::url_inputs::{ComparedJob, InputCheckPlan, InputCheckReport, InputCheckSummary, JobComparison};
pub use meshvm_formats::{
    ColumnType, CsvOptions, DecimalSeparator, FileArguments, FileFormat, FileOptions, FormatError, ImportArguments,
    OutputEncoder, OutputFile, OutputFormat, PartFormat, QuoteStyle, RecordBatches, Source, SourceList, TableBuilder,
    TableKind, Template, parse_column_type, sync_directory_entry, write_masked_record,
};
pub use meshvm_protocol::{AccessRole, OperationKind, Priority, Status, StorageUrl};
pub use meshvm_transport::{Credentials, Session};
pub use operations::OperationArguments;
pub use operations::export::{ExportPlan, ExportSummary};
pub use operations::import::{ImportPlan, UrlImportSummary};
pub use operations::locations::{Location, LocationList};
pub use operations::status::{OperationList, OperationPhase, OperationStatus, StepProgress};
pub use records::import::{ImportProgress, ImportQuota, ImportSummary, RECORD_SHAPE, SourceCheck};
pub use records::installation::{Installation, is_delta};
pub use records::sorting::entries::{Entry, encode_entry};
pub use records::sorting::sorter::{SortedEntries, Sorter};
pub use records::write_record_line;
pub use scratch::{BlockFile, BlockReference, ScratchDirectory, ScratchError, unpack_block};
pub use task_stream::TaskStream;
