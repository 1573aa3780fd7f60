//! One module per command, each with its `Arguments` and an `execute` function.

mod backup;
mod bench;
mod call;
mod chaos;
mod check;
mod cluster;
mod completions;
mod credentials;
mod demo;
mod export;
mod feed;
mod get;
mod import;
mod job;
mod location;
mod node;
pub(crate) mod operation;
mod program;

mod run;
mod scan;
mod token;

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;

use crate::options::GlobalOptions;

#[derive(Subcommand)]
pub(crate) enum Command {
    Demo(demo::Arguments),
    Run(Box<run::Arguments>),
    Call(call::Arguments),
    Job(job::Arguments),
    Program(program::Arguments),
    Import(import::Arguments),
    Export(export::Arguments),
    Feed(feed::Arguments),
    Backup(backup::BackupArguments),
    Restore(backup::RestoreArguments),
    Location(location::Arguments),
    Operation(operation::Arguments),
    Get(get::Arguments),
    Scan(scan::Arguments),
    Check(check::Arguments),
    Cluster(cluster::Arguments),
    Node(node::Arguments),
    Credentials(credentials::Arguments),
    Token(token::Arguments),
    Bench(bench::Arguments),
    Chaos(chaos::Arguments),
    Completions(completions::Arguments),
}

impl Command {
    pub(crate) fn execute(self, options: &GlobalOptions) -> Result<ExitCode> {
        match self {
            Self::Demo(arguments) => demo::execute(arguments, options),
            Self::Run(arguments) => run::execute(*arguments, options),
            Self::Call(arguments) => call::execute(arguments, options),
            Self::Job(arguments) => job::execute(arguments, options),
            Self::Program(arguments) => program::execute(arguments, options),
            Self::Import(arguments) => import::execute(arguments, options),
            Self::Export(arguments) => export::execute(arguments, options),
            Self::Feed(arguments) => feed::execute(arguments, options),
            Self::Backup(arguments) => backup::create_backup(arguments, options),
            Self::Restore(arguments) => backup::restore_backup(arguments, options),
            Self::Location(arguments) => location::execute(arguments, options),
            Self::Operation(arguments) => operation::execute(arguments, options),
            Self::Get(arguments) => get::execute(arguments, options),
            Self::Scan(arguments) => scan::execute(arguments, options),
            Self::Check(arguments) => check::execute(arguments, options),
            Self::Cluster(arguments) => cluster::execute(arguments, options),
            Self::Node(arguments) => node::execute(arguments, options),
            Self::Credentials(arguments) => credentials::execute(arguments, options),
            Self::Token(arguments) => token::execute(arguments, options),
            Self::Bench(arguments) => bench::execute(arguments, options),
            Self::Chaos(arguments) => chaos::execute(arguments, options),
            Self::Completions(arguments) => completions::execute(arguments),
        }
    }
}

/// Runs `future` on a multi-threaded runtime that ends with it.
pub(crate) fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    // Parsing has its own threads, so more workers only lengthen the start (journal/decisions/client-launch-path.md).
    let worker_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(worker_count).enable_all().build()?;
    let output = runtime.block_on(future);
    // A blocking read of stdin must not delay the exit.
    runtime.shutdown_background();
    output
}
