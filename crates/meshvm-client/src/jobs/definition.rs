//! What a job's definition has besides its program.

use std::num::NonZeroU32;
use std::path::PathBuf;

use meshvm_compiler::Entry;
use meshvm_protocol::{Budget, JobDefinition, JobSource, Placement};
use tokio::sync::Semaphore;

use crate::jobs::program_file::{compile_entry, normalize_parameters, read_parameters};
use crate::task_stream::run_blocking;
use crate::{Result, parse_variant};

/// A program with more text can take seconds and hundreds of megabytes to compile, so smaller ones do not wait for it.
const SMALL_PROGRAM_BYTES_MAX: usize = 32 << 10;
static SMALL_PROGRAM_COMPILERS: Semaphore = Semaphore::const_new(2);
/// Two of the largest sources together would exceed the default memory budget of a node.
static LARGE_PROGRAM_COMPILERS: Semaphore = Semaphore::const_new(1);

#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, clap::Args)]
pub struct DefinitionArguments {
    /// The value that get_parameters() returns in every program of the job
    #[arg(long, value_name = "JSON", allow_negative_numbers = true)]
    pub parameters: Option<String>,
    /// Reads --parameters from a file
    #[arg(long, value_name = "FILE", conflicts_with = "parameters")]
    pub parameters_file: Option<PathBuf>,
    #[arg(long, value_name = "N", help = format!("The gas budget of each program [default: {}]", Budget::default().gas))]
    pub gas: Option<u64>,
    #[arg(long, value_name = "N", help = format!("The hop budget of each program [default: {}]", Budget::default().hops))]
    pub max_hops: Option<u32>,
    /// End an @atomic program with the status `conflict` once it has lost N attempts [default: unlimited]
    #[arg(long, value_name = "N")]
    pub max_attempts: Option<NonZeroU32>,
    /// Where stops run: move the state to the data, fetch the data to the state; results are the same [default: auto]
    #[arg(long, value_name = "auto|move|fetch", value_parser = parse_variant::<Placement>)]
    pub placement: Option<Placement>,
}

impl DefinitionArguments {
    /// Compiles `source` with the parameters, and returns it with them. `path` names its main file in errors.
    pub async fn compile_job(&self, source: JobSource, path: Option<PathBuf>) -> Result<(JobDefinition, JobSource)> {
        self.compile_run(source, path, false).await
    }

    /// Like `compile_job`. With `combines`, the definition has a combiner.
    pub async fn compile_run(
        &self,
        mut source: JobSource,
        path: Option<PathBuf>,
        combines: bool,
    ) -> Result<(JobDefinition, JobSource)> {
        let arguments = self.load_parameters().await?;
        let texts =
            source.modules.values().chain([&source.source]).chain(&arguments.parameters).chain(&source.parameters);
        let is_small = texts.map(String::len).sum::<usize>() <= SMALL_PROGRAM_BYTES_MAX;
        let compilers = if is_small { &SMALL_PROGRAM_COMPILERS } else { &LARGE_PROGRAM_COMPILERS };
        let permit = meshvm_formats::wait_for_threads(compilers.acquire()).await;
        run_blocking(move || {
            // The compiler continues if the caller is dropped.
            let _permit = permit;
            source.parameters =
                arguments.parameters.as_deref().map(normalize_parameters).transpose()?.or(source.parameters);
            let compile = |entry| compile_entry(&source, path.as_deref(), entry).map(Into::into);
            let (module, combiner) = (compile(Entry::Main)?, combines.then(|| compile(Entry::Combine)).transpose()?);
            let defaults = JobDefinition {
                module,
                budget: Budget::default(),
                placement: Placement::Auto,
                max_attempts: None,
                combiner,
            };
            Ok((arguments.apply_to(defaults), source))
        })
        .await
    }

    /// Returns these arguments with the current content of `parameters_file` in place of its path.
    pub(crate) async fn load_parameters(&self) -> Result<Self> {
        let mut arguments = self.clone();
        if let Some(path) = arguments.parameters_file.take() {
            arguments.parameters = Some(run_blocking(move || read_parameters(&path)).await?);
        }
        Ok(arguments)
    }

    pub(crate) fn has_parameters(&self) -> bool {
        self.parameters.is_some() || self.parameters_file.is_some()
    }

    pub(crate) fn apply_to(&self, base: JobDefinition) -> JobDefinition {
        JobDefinition {
            module: base.module,
            budget: Budget {
                gas: self.gas.unwrap_or(base.budget.gas),
                hops: self.max_hops.unwrap_or(base.budget.hops),
            },
            placement: self.placement.unwrap_or(base.placement),
            max_attempts: self.max_attempts.or(base.max_attempts),
            combiner: base.combiner,
        }
    }
}
