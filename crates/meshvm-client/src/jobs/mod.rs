//! Running jobs, and everything that reads or changes an existing job.
//!
//! | Topic | Modules |
//! |---|---|
//! | What a job runs | `program_file`, `definition`, `inputs`, `input_file`, `url_inputs`, `input_hash`, `hop_estimator`, `job_inputs`, `partitions` |
//! | Running it | `run_options`, `run`, `call`, `dry_run`, `latency` |
//! | Repeated and concurrent runs | `submission`, `code_hash`, `retry`, `retry_counts`, `lost_retries` |
//! | Results | `results`, `result_cursor`, `rollback_check`, `job_results`, `result_groups`, `combiner`, `combined_results` |
//! | Existing jobs | `catalog`, `job_list`, `job_control`, `schedule`, `duration`, `job_ages`, `retention`, `trace`, `trace_tree`, `profile`, `changes`, `undo` |

pub(crate) mod call;
pub(crate) mod catalog;
pub(crate) mod changes;
pub(crate) mod code_hash;
pub(crate) mod combined_results;
pub(crate) mod combiner;
pub(crate) mod definition;
pub(crate) mod dry_run;
pub(crate) mod duration;
pub(crate) mod hop_estimator;
pub(crate) mod input_file;
pub(crate) mod input_hash;
pub(crate) mod inputs;
pub(crate) mod job_ages;
pub(crate) mod job_control;
pub(crate) mod job_inputs;
pub(crate) mod job_list;
pub(crate) mod job_results;
pub(crate) mod latency;
pub(crate) mod lost_retries;
pub(crate) mod partitions;
pub(crate) mod profile;
pub(crate) mod program_file;
pub(crate) mod result_cursor;
pub(crate) mod result_groups;
pub(crate) mod results;
pub(crate) mod retention;
pub(crate) mod retry;
pub(crate) mod retry_counts;
pub(crate) mod rollback_check;
pub(crate) mod run;
pub(crate) mod run_options;
pub(crate) mod schedule;
pub(crate) mod submission;
pub(crate) mod trace;
pub(crate) mod trace_tree;
pub(crate) mod undo;
pub(crate) mod url_inputs;
