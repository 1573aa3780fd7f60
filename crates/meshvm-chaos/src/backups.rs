//! A backup that meets running programs and a fault, and its restore into another cluster, which meets a fault too.

use std::collections::BTreeMap;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use meshvm_admin::{ClusterOptions, LocalCluster};
use serde_json::{Value, json};

use crate::checks::{Promise, Verdict};
use crate::clients::{Clients, retry_command};
use crate::history::{BackupRound, JobOutput};
use crate::lines::{Record, ResultLine};
use crate::options::ChaosOptions;

/// One of this many rounds has a backup.
pub(crate) const BACKUP_PERIOD: usize = 8;
const PROGRAM_COUNT: usize = 32;
const HOP_COUNT: usize = 200;
const PARTITION_COUNT: usize = 50;
const KILL_DELAY: Duration = Duration::from_millis(300);
/// Its gas does not depend on the order of the stops.
const SOURCE: &str = "\
from meshvm import get, hop, put

def main(request):
    digest = request['index']
    for hop_index in range(request['hop_count']):
        digest = (digest * 31 + ord(request['padding'][digest % len(request['padding'])])) % 1000003
        hop(request['prefix'] + str(digest % request['partition_count']))
        key = str(request['index']) + '/' + str(hop_index)
        put(key, (get(key) or 0) + 1)
    return digest
";

/// Returns the URL of the backups of `name`, after adding its location.
fn prepare_url(name: &str, clients: &Clients<'_>) -> Result<String> {
    let directory = clients.scope.directory().join("backups");
    fs_err::create_dir_all(&directory)?;
    let url = format!("file://{}", directory.display());
    retry_command::<Value>(clients, &format!("location add backups {url} --json"), 0, drop)?;
    Ok(format!("{url}/{name}"))
}

/// Launches the job `name`, with which its partitions start, and writes a backup while it runs. With `uses_url`, that is the
/// second one at its URL, and a prune follows.
pub(crate) fn run_backup_round(name: String, uses_url: bool, clients: &Clients<'_>) -> Result<()> {
    fs_err::write(clients.scope.directory().join(format!("{name}.py")), SOURCE)?;
    let format_line = |index: usize| {
        let padding = (0..index * 200).fold("-".to_owned(), |padding, number| padding + &number.to_string());
        let input = json!({
            "index": index, "prefix": name, "hop_count": HOP_COUNT, "partition_count": PARTITION_COUNT, "padding": padding
        });
        json!({"id": index, "input": input}).to_string()
    };
    clients.write_lines(&format!("{name}.jsonl"), (0..PROGRAM_COUNT).map(format_line))?;
    let destination = if uses_url { prepare_url(&name, clients)? } else { name.clone() };
    let backup = format!("backup {destination} --json");
    if uses_url {
        retry_command::<Value>(clients, &backup, 0, drop)?;
    }
    let launch = format!("run {name}.py --inputs {name}.jsonl --job-id {name} --detach --json");
    retry_command::<Value>(clients, &launch, 0, drop)?;
    let mut running_count = None;
    retry_command::<Value>(clients, &backup, 0, |lines| {
        running_count = lines.first().and_then(|(_, report)| report["running_count"].as_u64());
    })?;
    if uses_url {
        retry_command::<Value>(clients, &format!("backup prune {destination} --keep 1 --json"), 0, drop)?;
    }
    let original = read_job_output(&name, clients)?;
    clients.lock_history().backup_rounds.push(BackupRound { name, uses_url, running_count, original, restored: None });
    Ok(())
}

/// Waits for the job `name`.
fn read_job_output(name: &str, clients: &Clients<'_>) -> Result<JobOutput> {
    let mut output = JobOutput::default();
    retry_command::<ResultLine>(clients, &format!("job results {name}"), 1, |lines| {
        output.results = lines.into_iter().map(|(_, line)| line).collect();
    })?;
    output.results.sort_by(|first, second| first.id.cmp(&second.id));
    retry_command::<Record>(clients, &format!("export --partitions {name}"), 0, |lines| {
        output.write_counts = BTreeMap::new();
        for (_, Record { partition, key, value }) in lines {
            output.write_counts.insert(format!("{partition} {key}"), value);
        }
    })?;
    Ok(output)
}

/// Starts another cluster of three nodes, and returns it with its clients.
pub(crate) fn start_small_cluster<'a>(
    shard_count: Option<u32>,
    clients: &Clients<'a>,
    options: &ChaosOptions,
) -> Result<(LocalCluster, Clients<'a>)> {
    let cluster_options = ClusterOptions { shard_count, ..ClusterOptions::new(3) };
    let cluster = LocalCluster::start_temporary(&options.executable, clients.scope, cluster_options)?;
    let target = Clients {
        addresses: cluster.nodes().iter().map(|node| node.address.clone()).collect(),
        executables: clients.executables.clone(),
        credentials: None,
        repeat_prefix: String::new(),
        deadline: Default::default(),
        history: Default::default(),
        ..*clients
    };
    target.set_timeout(options.timeout);
    Ok((cluster, target))
}

/// Restores each backup into a new cluster with another shard count, in which one node is killed.
pub(crate) fn restore_backups(clients: &Clients<'_>, options: &ChaosOptions) -> Result<()> {
    let rounds =
        Vec::from_iter(clients.lock_history().backup_rounds.iter().map(|round| (round.name.clone(), round.uses_url)));
    for (index, (name, uses_url)) in rounds.iter().enumerate() {
        let shard_count = Some(1 + (options.seed.wrapping_add(3 * index as u64) % 7) as u32);
        let (cluster, target) = start_small_cluster(shard_count, clients, options)?;
        let source = if *uses_url { prepare_url(name, &target)? } else { name.clone() };
        thread::scope(|scope| {
            let restore = scope.spawn(|| retry_command::<Value>(&target, &format!("restore {source} --json"), 0, drop));
            thread::sleep(KILL_DELAY);
            cluster.nodes()[index % 3].kill()?;
            restore.join().expect("no thread panics")
        })?;
        let restored = read_job_output(name, &target)?;
        clients.lock_history().backup_rounds[index].restored = Some(restored);
        cluster.kill()?;
    }
    Ok(())
}

pub(crate) fn check_backup_rounds(rounds: &[BackupRound]) -> Verdict {
    let mut verdict = Verdict::new(Promise::RestoredProgramsContinueOnce);
    for BackupRound { name, original, restored, .. } in rounds {
        for (cluster, output) in [("original", Some(original)), ("restored", restored.as_ref())] {
            let Some(JobOutput { results, write_counts }) = output else { continue };
            let single_count = write_counts.values().filter(|&count| count == 1).count();
            if single_count != PROGRAM_COUNT * HOP_COUNT || *write_counts != original.write_counts {
                let record_count = write_counts.len();
                verdict.report(format!(
                    "{single_count} of the {record_count} records of {name} were written once in the {cluster} cluster"
                ));
            }
            if results.len() != PROGRAM_COUNT || *results != original.results {
                verdict.report(format!("{name} has the results {results:?} in the {cluster} cluster"));
            }
        }
    }
    let running_count: u64 = rounds.iter().filter_map(|round| round.running_count).sum();
    let url_count = rounds.iter().filter(|round| round.uses_url).count();
    verdict.evidence = format!("{} backups ({url_count} to a URL), {running_count} running programs", rounds.len());
    verdict
}

#[test]
fn checker_reports_a_repeated_write_and_a_lost_result() {
    let line = json!({"id": "0", "status": "completed", "aborted": false, "value": 1, "gas_used": 1, "hop_count": 1, "write_count": 1});
    let original = JobOutput {
        results: vec![serde_json::from_value(line).unwrap(); PROGRAM_COUNT],
        write_counts: (0..PROGRAM_COUNT * HOP_COUNT).map(|index| (index.to_string(), json!(1))).collect(),
    };
    let count_violations = |edit: fn(&mut JobOutput)| {
        let (mut restored, original) = (original.clone(), original.clone());
        edit(&mut restored);
        let round = BackupRound {
            name: "job".to_owned(),
            uses_url: false,
            running_count: None,
            original,
            restored: Some(restored),
        };
        check_backup_rounds(&[round]).violation_count
    };
    assert_eq!(count_violations(|_| {}), 0);
    assert_eq!(count_violations(|output| drop(output.write_counts.insert("0".to_owned(), json!(2)))), 1);
    assert_eq!(count_violations(|output| drop(output.results.pop())), 1);
    assert_eq!(count_violations(|output| output.results[0].usage.gas_used += 1), 1);
}
