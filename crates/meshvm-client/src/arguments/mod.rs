//! The arguments of the commands that both the command line and the Python package have.

mod export;
mod feeds;
mod import;
mod jobs;
mod paths;
mod run;

use std::path::{Path, PathBuf};

use clap::{ArgGroup, Args};
use meshvm_protocol::Status;
use tokio::sync::SetOnce;

pub use self::export::ExportArguments;
pub use self::feeds::{DEFAULT_FEED_RETENTION, FeedCreateArguments, FeedReadArguments};
pub use self::import::{ImportCommandArguments, ImportInput};
pub use self::jobs::{CallArguments, RetryArguments};
pub use self::paths::{PathOrUrl, add_url_checks};
pub use self::run::RunArguments;
use crate::jobs::inputs::create_url_error;
use crate::jobs::partitions::PartitionLister;
use crate::jobs::program_file::read_program;
use crate::{
    Client, ClientError, CsvOptions, FileArguments, Inputs, Result, RunPlan, Source, SourceList, TaskStream,
    parse_variant,
};

const INPUT_OPTIONS: [&str; 4] = ["inputs", "input", "partitions", "inputs_from"];

#[derive(Args)]
#[command(group = ArgGroup::new("source").args(INPUT_OPTIONS))]
#[command(group = ArgGroup::new("selection").args(INPUT_OPTIONS).arg("retry_failed").multiple(true).required(true))]
pub struct RunCommandArguments {
    #[arg(value_name = "PROGRAM.py", required_unless_present = "inputs")]
    program: Option<PathBuf>,
    /// The inputs as JSON Lines, CSV or Parquet: files or directories, read in name order; - is standard input; or one URL,
    /// which the nodes read
    #[arg(long, conflicts_with = "id", value_name = "PATH|URL", num_args = 1..)]
    inputs: Vec<PathOrUrl>,
    /// The column with the program id [default: id]
    #[arg(long, value_name = "COLUMN")]
    pub id_column: Option<String>,
    /// Builds the program id from columns, such as '{carrier}/{invoice}'
    #[arg(long, value_name = "TEMPLATE", conflicts_with = "id_column")]
    pub id_template: Option<crate::Template>,
    #[command(flatten)]
    pub run: RunArguments,
    /// JSON Lines, or by its extension .parquet, .gz or .zst [default: standard output]
    #[arg(long, short, value_name = "FILE", conflicts_with = "detach")]
    pub output: Option<PathBuf>,
    #[command(flatten)]
    pub file_arguments: FileArguments,
}

impl RunCommandArguments {
    /// Returns the paths of the program and of the inputs. `--inputs` also takes a program that follows its paths.
    fn split_paths(&self) -> Result<(&Path, &[PathOrUrl])> {
        match (&self.program, &self.inputs[..]) {
            (Some(program), inputs) | (None, [inputs @ .., PathOrUrl::Path(program)])
                if self.program.is_some() || !inputs.is_empty() =>
            {
                Ok((program, inputs))
            }
            _ => Err(ClientError::InvalidArgument("the argument PROGRAM.py is required".to_owned())),
        }
    }

    /// Yields the files and directories that the run reads.
    pub fn iter_read_paths(&self) -> impl Iterator<Item = &Path> {
        let program_files = self.program.iter().chain(&self.run.definition.parameters_file).map(PathBuf::as_path);
        self.inputs.iter().filter_map(PathOrUrl::as_path).chain(program_files)
    }

    /// Compiles the program, then reads the inputs while `connect` runs. `rows` replaces the files of `--inputs`.
    pub async fn plan_run<E: From<ClientError>>(
        &self,
        rows: Option<Source>,
        connect: impl Future<Output = Result<Client, E>>,
    ) -> Result<(Client, RunPlan), E> {
        let (program, input_paths) = self.split_paths()?;
        let (definition, source) =
            self.run.definition.compile_run(read_program(program)?, Some(program.to_owned()), self.run.combine).await?;
        let (options, connection) = (self.run.create_options(source), SetOnce::new());
        let read_inputs = async {
            let inputs = Box::pin(self.read_inputs(rows, input_paths, &definition.module, &connection)).await;
            inputs.map_err(|error| ClientError::InvalidArgument(format!("{error}\nNo program was launched.")).into())
        };
        let connect = async { connect.await.inspect(|client| drop(connection.set(client.clone()))) };
        let (mut inputs, client) = tokio::try_join!(read_inputs, connect)?;
        if self.run.dry_run {
            if let Some(retry) = &options.retry {
                inputs = Box::pin(client.select_failed_inputs(inputs, retry, options.job_id.clone())).await?.inputs;
            } else if let Some(prefix) = inputs.partition_prefix().filter(|_| options.allows_empty)
                && !PartitionLister::new(&client, prefix).has_names().await?
            {
                inputs = inputs.select_programs(Default::default())?;
            }
        }
        Ok((client, RunPlan { definition, inputs, options }))
    }

    async fn read_inputs(
        &self,
        rows: Option<Source>,
        paths: &[PathOrUrl],
        module: &[u8],
        client: &SetOnce<Client>,
    ) -> Result<Inputs> {
        let columns = CsvOptions {
            id_column: self.id_column.clone(),
            id_template: self.id_template.clone(),
            ..Default::default()
        };
        let options = self.file_arguments.clone().into_options(columns);
        if let [PathOrUrl::Url(url)] = paths {
            if self.run.dry_run || self.run.retry_failed.is_some() {
                return Err(create_url_error());
            }
            return client.wait().await.check_url_inputs(url.clone(), options).await;
        }
        let paths = PathOrUrl::collect_paths(paths)?;
        let sources = rows
            .map(|rows| Ok(rows.into()))
            .or_else(|| (!paths.is_empty()).then(|| SourceList::open(&paths)))
            .transpose()?;
        self.run.read_inputs(sources, &options, module, client).await
    }
}

#[derive(Args)]
pub struct ResultsArguments {
    pub id: String,
    /// JSON Lines, or by its extension .parquet, .gz or .zst [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    pub output: Option<PathBuf>,
    /// Write only results with these statuses: completed, failed, gas_exhausted, hops_exhausted, cancelled,
    /// conflict, expired, unknown
    #[arg(long, value_delimiter = ',', value_parser = parse_variant::<Status>)]
    pub status: Vec<Status>,
}

#[derive(Args)]
pub struct ScanArguments {
    partition: String,
    /// Only keys that start with this text
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// Only keys after this one
    #[arg(long, value_name = "KEY")]
    start_after: Option<String>,
    /// At most this many records
    #[arg(long, value_name = "N")]
    limit: Option<u64>,
}

impl ScanArguments {
    pub fn start_scan(&self, client: &Client) -> TaskStream<Vec<u8>> {
        client.scan_records(&self.partition, &self.prefix, self.start_after.as_deref(), self.limit)
    }
}
