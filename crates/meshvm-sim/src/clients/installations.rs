//! Rounds of installations that reset counters while a job increments them. Each round installs `[round, 0]`, so the values that
//! the programs have read show a repeated installation, and a stop that has missed one.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{try_join, try_join_all, try_join3};
use meshvm_client::{Client, ClientError, Inputs, RunOptions};
use meshvm_protocol::{Budget, JobDefinition, Placement, ShardId, append_record_key};
use meshvm_sorted_files::{MemoryRunWriter, Options};
use rand::Rng;
use serde::Deserialize;
use serde_json::json;

use super::Context;
use super::command::parse_lines;
use crate::violation::require;
use crate::workload::encode_document;
use crate::{Scenario, Violation};

const SEED_SHARE: f64 = 0.3;
const PARTITION_COUNT: usize = 3;
const KEY_COUNT: usize = 12;
const SOURCE: &str = "
from meshvm import atomic, get, hop, put, scan

DECORATOR
def main(request):
    partition, key, uses_scan, spin_count = request
    reads = []
    for _ in range(3):
        hop(partition)
        generation, count = (dict(scan('')).get(key) if uses_scan else get(key)) or [0, 0]
        for _ in range(spin_count):
            pass
        put(key, [generation, count + 1])
        reads.append([partition, key, generation, count])
    return reads
";

/// A partition, a key, and the generation and the count of its value.
type Read = (String, String, u64, u64);

#[derive(Deserialize)]
struct ResultLine {
    value: Vec<Read>,
}

fn iter_partitions() -> impl Iterator<Item = String> {
    (0..PARTITION_COUNT).map(|index| format!("installed/{index}"))
}

fn format_key(index: usize) -> String {
    format!("{index:02}")
}

/// Installs the records of `generation` on `shard`, as files of about `file_bytes`.
async fn install_generation(
    client: &Client,
    shard: ShardId,
    generation: u64,
    file_bytes: usize,
) -> Result<(), ClientError> {
    let mut installation = client.open_installation(shard, generation).await?;
    let options = Options { file_bytes, block_bytes: 32, sample_bytes: 1, ..Options::create_small() };
    let (mut writer, mut files) = (MemoryRunWriter::new(options, file_bytes.is_multiple_of(2)), Vec::new());
    for partition in iter_partitions().filter(|partition| client.map().locate_partition(partition) == shard) {
        for index in 0..KEY_COUNT {
            let mut key = Vec::new();
            append_record_key(&partition, &format_key(index), &mut key);
            files.extend(writer.push(&key, &encode_document(&[generation, 0])).expect("the keys ascend"));
        }
    }
    for file in files.into_iter().chain(writer.finish().expect("a write to memory succeeds")) {
        installation.install_file(file.into()).await?;
    }
    Ok(())
}

impl Context {
    pub(super) async fn run_installation_rounds(&self, scenario: &Scenario) -> Result<(), Violation> {
        let mut final_records = BTreeMap::new();
        // The product installs files only in an operation, which postpones a reshard.
        for round_index in self
            .iter_rounds(scenario, scenario.has_client_rounds && self.draw_bool(SEED_SHARE) && !scenario.has_reshards)
        {
            let (generation, job_id) = (u64::from(round_index) + 1, format!("increments{round_index}"));
            let (reads, (), ()) = try_join3(
                self.increment_counters(&job_id),
                self.install_counters(generation),
                self.install_counters(generation),
            )
            .await?;
            let records = self.read_values(&Vec::from_iter(iter_partitions())).await?;
            require!(records.len() == PARTITION_COUNT * KEY_COUNT, InstallationsAreWrites, "they left {records:?}");
            for (name, value) in records {
                let is_selected = |read: &&Read| (&read.0, &read.1, read.2) == (&name.partition, &name.key, generation);
                let mut counts = Vec::from_iter(reads.iter().filter(is_selected).map(|read| read.3));
                counts.sort_unstable();
                require!(
                    value == json!([generation, counts.len()]) && counts.iter().copied().eq(0..counts.len() as u64),
                    InstallationsAreWrites,
                    "{name:?} is {value} after the reads {counts:?} of generation {generation}"
                );
                final_records.insert((name.partition, name.key), encode_document(&value));
            }
            try_join(self.delete_job(&job_id), self.install_counters(generation)).await?;
            self.count_event("installation rounds");
        }
        self.history.borrow_mut().imported_records.extend(final_records);
        Ok(())
    }

    async fn install_counters(&self, generation: u64) -> Result<(), Violation> {
        self.sleep_randomly(Duration::from_millis(self.choose_item(&[30, 200, 1000]))).await;
        let install = async |client: Client| {
            let file_bytes = self.get_scheduler().random.random_range(20..400);
            let shards = BTreeMap::from_iter(iter_partitions().map(|name| (self.map.locate_partition(&name), ())));
            try_join_all(shards.into_keys().map(|shard| install_generation(&client, shard, generation, file_bytes)))
                .await
        };
        Ok(self.prepare_command(format!("installation {generation}")).repeat(install).await.map(drop)?)
    }

    async fn increment_counters(&self, job_id: &str) -> Result<Vec<Read>, Violation> {
        let source = SOURCE.replace("DECORATOR", self.choose_item(&["", "", "@atomic"]));
        let definition = JobDefinition {
            module: meshvm_compiler::compile(&source).expect("the source compiles").into(),
            budget: Budget::default(),
            placement: self.choose_item(&[Placement::Auto, Placement::Move, Placement::Fetch]),
            max_attempts: None,
            combiner: None,
        };
        let partitions = Vec::from_iter(iter_partitions());
        let inputs = Vec::from_iter((0..12).map(|index| {
            let partition = &partitions[self.get_scheduler().random.random_range(0..PARTITION_COUNT)];
            let key = format_key(self.choose_item(&[0, 5, KEY_COUNT - 1]));
            let input = json!([partition, key, self.draw_bool(0.5), self.choose_item(&[0, 0, 3000])]);
            (format!("i{index}"), input.to_string())
        }));
        let run = async |client: Client| {
            let options = RunOptions { job_id: Some(job_id.to_owned()), ..Default::default() };
            let mut run = client.start_run(definition.clone(), Inputs::from_json(inputs.clone())?, options).await?;
            let mut reads = Vec::new();
            while let Some(batch) = run.next_batch().await? {
                reads.extend(parse_lines::<ResultLine>(&batch.json_lines)?.into_iter().flat_map(|line| line.value));
            }
            run.finish().await.map(|_| reads)
        };
        Ok(self.prepare_command(format!("run {job_id}")).repeat(run).await?)
    }
}
