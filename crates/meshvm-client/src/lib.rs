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
//! | Topic | Modules |
//! |---|---|
//! | Reaching a shard's leader | `routing` |
//! | Running a job | `inputs`, `job_inputs`, `partitions`, `run`, `call`, `launcher`, `window`, `throttle`, `latency`, `result_cursor`, `results`; `dry_run` runs it in this process |
//! | Repeated and concurrent runs | `submission`, `code_hash`, `retry`, `retry_counts` |
//! | Existing jobs | `catalog`, `job_list`, `job_control`, `job_results`, `result_groups`, `retention`, `trace`, `profile`, `changes`, `undo` |
//! | Records | `import`, `records`, `cut` |
//! | Operating a cluster | `membership`, `tokens`, `recovery`, `backup`, `restore` |
//! | The command line and Python | `arguments`, `program_file` |
//! | Shared | `files`, `output`, `batching`, `task_stream`, `page_gate`, `json`, `error` |

mod arguments;
mod backlog;
mod backup;
mod batching;
mod call;
mod catalog;
mod changes;
mod code_hash;
mod cut;
mod dry_run;
mod error;
mod files;
mod import;
mod inputs;
mod job_control;
mod job_inputs;
mod job_list;
mod job_results;
mod json;
mod latency;
mod launcher;
mod membership;
mod output;
mod page_gate;
mod partitions;
mod profile;
mod program_file;
mod records;
mod recovery;
mod restore;
mod result_cursor;
mod result_groups;
mod results;
mod retention;
mod retry;
mod retry_counts;
mod rollback_check;
mod routing;
mod run;
mod submission;
mod task_stream;
mod throttle;
mod tokens;
mod trace;
mod undo;
mod window;

pub use arguments::{
    CallArguments, DefinitionArguments, ExportArguments, ResultsArguments, RetryArguments, RunArguments,
    RunCommandArguments, ScanArguments, add_url_checks,
};
pub use backup::BackupBlock;
pub use call::CallOptions;
pub use error::{ClientError, Result};
pub use files::{
    ColumnType, CsvOptions, DecimalSeparator, FileArguments, FileFormat, FileOptions, ImportArguments, QuoteStyle,
    RecordBatches, Source, Template, parse_column_type, write_masked_record,
};
pub use import::{ImportProgress, ImportQuota, ImportSummary, SourceCheck};
pub use inputs::Inputs;
pub use job_control::{JobStatus, LockWaitStatus};
pub use job_list::{JobFilter, JobList, JobListing, JobOutcome, JobQuery};
pub use job_results::{JobResults, MissingResults};
pub use latency::find_percentile_ms;
pub use meshvm_protocol::{AccessRole, Status};
pub use meshvm_transport::{Credentials, Session};
pub use output::{OutputEncoder, OutputFile, OutputFormat, TableBuilder, TableKind, sync_directory_entry};
pub use profile::{JobProfile, PartitionProfile, ProgramProfile, StopTimes};
pub use program_file::{DEFAULT_FILE_NAME, compile_file};
pub use records::write_record_line;
pub use recovery::RecoveryClient;
pub use restore::StoredBackup;
pub use result_groups::{ResultExample, ResultGroup, ResultGroups};
pub use results::{FinishedProgram, ResultBatch, ResultCounts, parse_variant};
pub use retention::{Retention, enforce_retention, parse_duration};
pub use retry::{JobRetry, RetryOptions};
pub use routing::{Client, ClientOptions, query_node_status};
pub use run::{JobRun, RunEnding, RunOptions, RunPlan, RunProgress, RunSummary};
pub use submission::OverlapReason;
pub use task_stream::TaskStream;
pub use tokens::{TokenChange, TokenList, TokenListing};
pub use trace::{Position, ProgramTrace, TracedStop};
pub use undo::{JobUndo, UndoSummary};
