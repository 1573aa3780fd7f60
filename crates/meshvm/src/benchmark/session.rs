//! A cluster that holds a generated dataset.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use meshvm_admin::{
    ClusterOptions, LocalCluster, Machine, TemporaryScope, choose_node_count, flush_file_system, wait_until,
};
use meshvm_client::Client;
use meshvm_protocol::{NodeId, ShardId};
use meshvm_workload::{Dataset, DatasetOptions, RECONCILE_SOURCE, Shape, Verdict, generate_dataset, verify_run};

use super::Settings;
use super::client_process::{ClientUsage, run_client};
use super::meter::{Meter, NodeUsage, measure_nodes};
use super::report::{Figures, Report, WorkSummary};
use super::target::Target;
use crate::text::format_variant;

const DATASET_OPTIONS_FILE: &str = "options.json";
const BALANCE_TIMEOUT: Duration = Duration::from_secs(10);
/// A smaller job takes less time than the flush that would protect it.
const FLUSHING_PROGRAM_COUNT_MIN: usize = 10_000;

pub(super) struct Session<Cluster = LocalCluster> {
    pub(super) cluster: Cluster,
    pub(super) scope: TemporaryScope,
    pub(super) dataset: Dataset,
    pub(super) program_path: PathBuf,
    /// Replace the dataset's inputs in `run_job`.
    pub(super) input_arguments: Option<&'static [&'static str]>,
    pub(super) settings: Settings,
    pub(super) seed: u64,
    /// `None` stands for `reconcile.py`.
    shape: Option<Shape>,
    machine: Machine,
    pub(super) import_duration: Duration,
}

/// The files that a session generates before it opens its cluster.
#[derive(Clone, Copy)]
pub(super) enum DataFiles<'a> {
    Generated(&'a DatasetOptions),
    /// The case generates its data from `seed` when it needs it.
    Omitted {
        seed: u64,
    },
}

impl Session {
    /// Generates the data and starts an empty cluster.
    pub(super) fn start(settings: &Settings, options: &DatasetOptions, shape: Option<Shape>) -> Result<Self> {
        Self::start_with_files(settings, DataFiles::Generated(options), shape)
    }

    pub(super) fn start_with_files(settings: &Settings, files: DataFiles, shape: Option<Shape>) -> Result<Self> {
        let session = Self::prepare(settings, files, shape, |scope, machine| {
            let node_count = settings.node_count.unwrap_or(choose_node_count(machine));
            let credentials = settings.tls.then(|| scope.directory().join("credentials"));
            credentials.iter().try_for_each(|directory| meshvm_transport::create_credentials(directory, &[]))?;
            let options = ClusterOptions {
                node_count,
                shard_count: settings.shard_count,
                zone_count: 0,
                credentials,
                log_directory: settings.log_directory.clone(),
                node_arguments: settings.node_arguments.clone(),
            };
            eprintln!("starting {node_count} nodes in {}", scope.directory().display());
            LocalCluster::start_temporary(&std::env::current_exe()?, scope, options)
        })?;
        session.wait_for_preferred_leaders();
        Ok(session)
    }

    /// Like `start`, and imports the records.
    pub(super) fn start_loaded(settings: &Settings, options: &DatasetOptions, shape: Option<Shape>) -> Result<Self> {
        let mut session = Self::start(settings, options, shape)?;
        session.import_records()?;
        Ok(session)
    }

    /// Runs the words of `command_line` as a client in the session's directory, and returns its output.
    pub(super) fn run_line(&self, command_line: &str, expected_code: i32) -> Result<String> {
        let mut command = self.cluster.build_client_command();
        let output = command.current_dir(self.scope.directory()).args(command_line.split(' ')).output()?;
        let stderr = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.code() == Some(expected_code), "{command_line}: {stderr}");
        Ok(String::from_utf8(output.stdout)?)
    }

    pub(super) fn count_elections(&self) -> u64 {
        self.cluster.get_health().nodes.iter().filter_map(|node| node.counters.get("elections_started")).sum()
    }

    /// Returns the leader of the data shard that has applied the most stops, and its shard.
    pub(super) fn find_hottest_leader(&self) -> Result<(NodeId, ShardId)> {
        let shards = self.cluster.get_health().shards.into_iter().filter(|shard| shard.id != ShardId::METADATA);
        let hottest = shards.filter_map(|shard| Some((shard.stop_count, shard.leader?, shard.id))).max();
        hottest.map(|(_, leader, shard)| (leader, shard)).context("no data shard has a leader")
    }

    /// Nodes that start late take over their shards a moment after the cluster is healthy.
    fn wait_for_preferred_leaders(&self) {
        let is_balanced = || Ok(self.cluster.get_health().has_preferred_leaders());
        if let Err(error) = wait_until("every shard has its preferred leader", BALANCE_TIMEOUT, is_balanced) {
            eprintln!("warning: {error}");
        }
    }
}

impl<Cluster: Target> Session<Cluster> {
    /// Generates the data, and then calls `open_cluster`.
    pub(super) fn prepare(
        settings: &Settings,
        files: DataFiles,
        shape: Option<Shape>,
        open_cluster: impl FnOnce(&TemporaryScope, &Machine) -> Result<Cluster>,
    ) -> Result<Self> {
        let scope = TemporaryScope::new_in(&settings.get_work_directory())?;
        let machine = Machine::measure(scope.directory())?;
        if machine.is_disk_in_memory {
            eprintln!("warning: {} is a tmpfs, so no figure includes a disk write", scope.directory().display());
        }
        let (dataset, seed) = match files {
            DataFiles::Generated(options) => {
                // While the kernel writes back the files of a build, a sync takes 100 times as long (journal/decisions/first-run.md).
                if options.program_count >= FLUSHING_PROGRAM_COUNT_MIN {
                    eprintln!("flushing earlier writes to the disk");
                    flush_file_system(scope.directory())?;
                }
                prepare_dataset(options, settings.data_directory.as_deref().unwrap_or(scope.directory()))?
            }
            DataFiles::Omitted { seed } => (Dataset::in_directory(scope.directory()), seed),
        };
        let program_path = scope.directory().join("program.py");
        fs_err::write(&program_path, shape.map_or(RECONCILE_SOURCE, Shape::source))?;

        let cluster = open_cluster(&scope, &machine)?;
        let (settings, import_duration) = (settings.clone(), Duration::ZERO);
        Ok(Self {
            cluster,
            scope,
            dataset,
            program_path,
            input_arguments: None,
            settings,
            seed,
            shape,
            machine,
            import_duration,
        })
    }

    pub(super) async fn connect(&self) -> Result<Client> {
        self.cluster.get_client_options().connect().await
    }

    pub(super) fn import_records(&mut self) -> Result<()> {
        eprintln!("importing the records");
        self.import_duration = self.import_file(&self.dataset.records_path)?;
        Ok(())
    }

    pub(super) fn import_file(&self, path: &Path) -> Result<Duration> {
        Ok(self.run_command(self.cluster.build_client_command()?.arg("import").arg(path))?.wall_time)
    }

    /// Sleeps until `--start-at`, if it is set.
    pub(super) fn wait_for_start_time(&self) -> Result<()> {
        let Some(seconds) = self.settings.start_time else { return Ok(()) };
        // Otherwise the first sample would delay the job while it opens a connection to every node.
        self.cluster.monitor().get_health()?;
        match (UNIX_EPOCH + Duration::from_secs(seconds.into())).duration_since(SystemTime::now()) {
            Ok(delay) => std::thread::sleep(delay),
            Err(error) => eprintln!("warning: the import ended {:.1?} after --start-at", error.duration()),
        }
        Ok(())
    }

    pub(super) fn get_results_path(&self) -> PathBuf {
        self.scope.directory().join("results.jsonl")
    }

    /// Times `meshvm run` on the dataset's inputs while `accompany` runs on this thread. Its second argument tells
    /// whether the job has ended.
    pub(super) fn measure_job<T>(
        &self,
        accompany: impl FnOnce(&Meter, &(dyn Fn() -> bool + Sync)) -> Result<T>,
    ) -> Result<(Figures, NodeUsage, T)> {
        eprintln!("running the job");
        let (((summary, client), output), nodes) = measure_nodes(&self.cluster, |meter| {
            std::thread::scope(|threads| {
                let job = threads.spawn(|| self.run_job(&self.get_results_path()));
                let output = accompany(meter, &|| job.is_finished());
                Ok((job.join().expect("the job's thread does not panic")?, output?))
            })
        })?;
        Ok((Figures::new(&summary, &client, &nodes), nodes, output))
    }

    /// Times `meshvm run` on the dataset's inputs.
    pub(super) fn run_job(&self, results_path: &Path) -> Result<(WorkSummary, ClientUsage)> {
        let mut command = self.cluster.build_client_command()?;
        command.args(["run", "--json", "--new-job"]).arg(&self.program_path);
        match self.input_arguments {
            Some(arguments) => command.args(arguments),
            None => command.arg("--inputs").arg(&self.dataset.inputs_path),
        };
        command.arg("--output").arg(results_path);
        command.arg("--placement").arg(format_variant(&self.settings.placement));
        command.args(self.settings.rate.map(|rate| format!("--rate={rate}")));
        let client = self.run_command(&mut command)?;
        let summary: WorkSummary = serde_json::from_str(client.stderr.lines().last().unwrap_or_default())
            .with_context(|| format!("`meshvm run` printed no summary: {}", client.stderr))?;
        Ok((summary, client))
    }

    /// Checks the job of `measure_job`.
    pub(super) fn verify_job(&self, figures: Figures) -> Result<Report> {
        self.build_report(figures, |export_path| match self.shape {
            Some(shape) => shape.verify_run(&self.dataset, &self.get_results_path(), export_path),
            None => verify_run(&self.dataset, &self.get_results_path(), export_path),
        })
    }

    /// Exports the records and passes the file to `verify`.
    pub(super) fn build_report(
        &self,
        figures: Figures,
        verify: impl FnOnce(&Path) -> Result<Verdict>,
    ) -> Result<Report> {
        eprintln!("exporting the records and checking every answer");
        let export_path = self.scope.directory().join("final_records.jsonl");
        let export_start = Instant::now();
        let export = self.cluster.export_dataset(&export_path, &self.scope);
        self.cluster.check_processes().and(export)?;
        let export_duration = export_start.elapsed();
        Ok(self.create_report(figures, export_duration, verify(&export_path)?))
    }

    pub(super) fn create_report(&self, figures: Figures, export_duration: Duration, verdict: Verdict) -> Report {
        Report {
            case: None,
            seed: self.seed,
            core_count: self.machine.core_count,
            node_count: self.cluster.map().members.len(),
            shard_count: self.cluster.map().data_shard_count(),
            tls: self.settings.tls,
            placement: self.settings.placement,
            import_seconds: self.import_duration.as_secs_f64(),
            export_seconds: export_duration.as_secs_f64(),
            figures,
            details: Default::default(),
            verdict,
            failed_operations: Vec::new(),
            reference: None,
        }
    }

    pub(super) fn run_command(&self, command: &mut Command) -> Result<ClientUsage> {
        let usage = run_client(&self.scope, command);
        // A node's crash explains a client's error, and must not go unnoticed without one.
        self.cluster.check_processes()?;
        usage
    }
}

/// Returns the dataset in `directory`, generated if it is missing, and the seed that it was generated from.
pub(super) fn prepare_dataset(options: &DatasetOptions, directory: &Path) -> Result<(Dataset, u64)> {
    let (dataset, options_path) = (Dataset::in_directory(directory), directory.join(DATASET_OPTIONS_FILE));
    if !dataset.records_path.exists() && !dataset.inputs_path.exists() {
        let start = Instant::now();
        // The files get their names last, so that an interrupted run leaves no partial dataset.
        fs_err::create_dir_all(directory)?;
        let staging = TemporaryScope::new_in(directory)?;
        let staged = generate_dataset(options, staging.directory())?;
        fs_err::write(&options_path, serde_json::to_string(options)?)?;
        fs_err::rename(staged.records_path, &dataset.records_path)?;
        fs_err::rename(staged.inputs_path, &dataset.inputs_path)?;
        let (record_count, program_count) = (options.record_count(), options.program_count);
        eprintln!("generated {record_count} records and {program_count} inputs in {:.1?}", start.elapsed());
    }
    // `workload/generate.py` leaves no options.
    if !options_path.exists() {
        return Ok((dataset, options.seed));
    }
    let stored: DatasetOptions = serde_json::from_slice(&fs_err::read(&options_path)?)?;
    let expected = DatasetOptions { seed: stored.seed, ..options.clone() };
    ensure!(
        stored == expected,
        "{} holds the dataset {stored:?}, but this run needs {expected:?}",
        directory.display()
    );
    Ok((dataset, stored.seed))
}
