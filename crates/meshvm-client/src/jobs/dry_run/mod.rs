//! Runs programs in this process against the cluster's records, and keeps their writes instead of applying them.

mod read_ahead;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use meshvm_protocol::{
    AttemptSummary, Budget, INPUT_BYTES_MAX, INSTALLED_CLUSTER_VERSION, JobDefinition, Launch, OLDEST_CLUSTER_VERSION,
    Outcome, Record, RecordQuery, get_vm_version, unpack,
};
use meshvm_vm::{Host, Machine, Module, RecordVisitor, StateError, Step};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use self::read_ahead::ReadAhead;
use crate::jobs::combiner::Combiner;
use crate::json::{write_document, write_member};
use crate::task_stream::run_blocking;
use crate::{Client, ClientError, FinishedProgram, Inputs, Result, ResultBatch, ResultCounts, TaskStream};

/// Each program has a thread, which mostly waits for a read.
const CONCURRENT_PROGRAM_COUNT: usize = 64;
/// Only this many programs at a time continue with more memory than `SMALL_PROGRAM_BYTES_MAX`.
const LARGE_PROGRAM_COUNT: usize = 4;
const SMALL_PROGRAM_BYTES_MAX: usize = 8 << 20;
/// A scan may end after a few records, so its pages begin with this many and then double.
const FIRST_PAGE_RECORD_COUNT: u64 = 128;
/// The gas after which a program checks whether a read has failed.
const SLICE_GAS: u64 = 100_000;

/// By key, the last value that a program wrote, or `None` if it deleted the record.
type Writes = BTreeMap<String, Option<Vec<u8>>>;

impl Client {
    /// Yields one batch per input, in input order. Its JSON line has the additional member `writes`. A program sees
    /// the current records and its own writes, but not those of other programs. Its children run one after another,
    /// and count as a part of it. With a combiner, only the programs that write or do not complete have a line, and the
    /// combined value follows.
    pub fn start_dry_run(&self, definition: &JobDefinition, inputs: Inputs) -> Result<TaskStream<ResultBatch>> {
        let module = Arc::new(Module::load(&definition.module).map_err(create_argument_error)?);
        let (client, budget) = (self.clone(), definition.budget);
        let large_programs = Arc::new(Semaphore::new(LARGE_PROGRAM_COUNT));
        let (mut combiner, mut counts) = (Combiner::load(definition)?, ResultCounts::default());
        let (sender, mut batches) = TaskStream::new();
        batches.spawn(async move {
            let is_upgraded = client.is_version_active(INSTALLED_CLUSTER_VERSION).await?;
            let vm_version =
                get_vm_version(if is_upgraded { INSTALLED_CLUSTER_VERSION } else { OLDEST_CLUSTER_VERSION });
            let mut chunks = inputs.into_launches(&client);
            while let Some(launches) = chunks.next().await? {
                let runs = stream::iter(launches).map(|launch| {
                    let (client, module, large_programs) = (client.clone(), module.clone(), large_programs.clone());
                    run_blocking(move || run_program(&client, &module, budget, vm_version, launch, &large_programs))
                });
                let mut runs = runs.buffered(CONCURRENT_PROGRAM_COUNT);
                while let Some(batch) = runs.next().await {
                    let mut batch = batch?;
                    counts.add_batch(&batch);
                    if let (Some(combiner), [FinishedProgram { program_id, outcome, .. }]) =
                        (&mut combiner, &batch.programs[..])
                        && let Some(value) = &outcome.value
                    {
                        combiner.add_value(program_id, value).await?;
                        if outcome.usage.write_count == 0 {
                            batch = batch.into_counts();
                        }
                    }
                    if sender.send(batch).await.is_err() {
                        return Ok(());
                    }
                }
            }
            if let Some(combiner) = combiner.filter(|combiner| counts.is_all_completed() || combiner.failure.is_some())
            {
                let _ = sender.send(combiner.finish(counts.result_count)?).await;
            }
            Ok(())
        });
        Ok(batches)
    }
}

fn create_argument_error(error: impl ToString) -> ClientError {
    ClientError::InvalidArgument(error.to_string())
}

impl From<StateError> for ClientError {
    fn from(error: StateError) -> Self {
        create_argument_error(error)
    }
}

fn run_program(
    client: &Client,
    module: &Arc<Module>,
    budget: Budget,
    vm_version: u32,
    launch: Launch,
    large_programs: &Semaphore,
) -> Result<ResultBatch> {
    let input = unpack(&launch.packed_input, INPUT_BYTES_MAX).map_err(create_argument_error)?;
    let (mut machine, mut writes, mut permit) = (Machine::new(), BTreeMap::<String, Writes>::new(), None);
    machine.start_with_version(module, budget, input, vm_version)?;
    let outcome = machine.run_tree(module, budget, &mut |machine, partition| {
        let (writes, read_ahead) = (writes.entry(partition.to_owned()).or_default(), &mut ReadAhead::default());
        let mut host = OverlayHost { client, partition, writes, read_ahead, failure: None };
        loop {
            if permit.is_none() && machine.memory_bytes() > SMALL_PROGRAM_BYTES_MAX {
                permit = Handle::current().block_on(large_programs.acquire()).ok();
            }
            match (machine.run(&mut host, SLICE_GAS), host.failure.take()) {
                (_, Some(error)) => return Err(error),
                (Step::Yielded, None) => {}
                (step, None) => return Ok(step),
            }
        }
    })?;
    let attempts = AttemptSummary { attempt_count: 1, total_gas_used: outcome.usage.gas_used };
    let outcome = Outcome { attempts: module.is_atomic().then_some(attempts), ..outcome };
    if outcome.is_aborted() {
        writes.clear();
    }
    let mut batch = ResultBatch::default();
    batch.push_outcome(launch.program_id, outcome, None, &format_writes(&writes)?)?;
    Ok(batch)
}

fn format_writes(writes: &BTreeMap<String, Writes>) -> Result<Vec<u8>> {
    let mut json = br#","writes":["#.to_vec();
    let records = writes.iter().flat_map(|(partition, writes)| writes.iter().map(move |write| (partition, write)));
    for (index, (partition, (key, value))) in records.enumerate() {
        write_member(if index == 0 { br#"{"partition":"# } else { br#",{"partition":"# }, partition, &mut json);
        write_member(br#","key":"#, key, &mut json);
        if let Some(value) = value {
            json.extend_from_slice(br#","value":"#);
            write_document(value, &mut json)?;
        } else {
            json.extend_from_slice(br#","deleted":true"#);
        }
        json.push(b'}');
    }
    json.push(b']');
    Ok(json)
}

/// A program's own writes to a partition, over the cluster's records. It blocks its thread.
struct OverlayHost<'a> {
    client: &'a Client,
    partition: &'a str,
    writes: &'a mut Writes,
    /// Of the current stop.
    read_ahead: &'a mut ReadAhead,
    /// A failed read, after which the run is void.
    failure: Option<ClientError>,
}

/// Returns records of `partition`, and whether more may follow. After a failure, it returns none.
fn read_page(
    (client, partition, failure): (&Client, &str, &mut Option<ClientError>),
    key_prefix: &str,
    start_after: Option<&str>,
    limit: u64,
) -> (Vec<Record>, bool) {
    if failure.is_some() {
        return Default::default();
    }
    let query = RecordQuery::for_partition(partition, key_prefix, start_after, Some(limit));
    let page = Handle::current().block_on(client.read_records(client.map().locate_partition(partition), query));
    page.map_err(|error| *failure = Some(error)).unwrap_or_default()
}

/// Returns the cluster's records of `partition`, which are read page by page as the iterator advances.
fn iterate_records<'a>(
    (client, partition, failure): (&'a Client, &'a str, &'a mut Option<ClientError>),
    key_prefix: &'a str,
    start_after: Option<&str>,
    mut limit: u64,
) -> impl Iterator<Item = Record> + use<'a> {
    let (mut last_key, mut has_more) = (start_after.map(str::to_owned), true);
    let read_page = move || {
        if !has_more {
            return None;
        }
        let records;
        (records, has_more) = read_page((client, partition, failure), key_prefix, last_key.as_deref(), limit);
        (last_key, limit) = (records.last().map(|record| record.key.clone()), limit.saturating_mul(2));
        Some(records)
    };
    std::iter::from_fn(read_page).flatten()
}

impl Host for OverlayHost<'_> {
    fn get(&mut self, key: &str, visit: &mut dyn FnMut(&[u8])) {
        if let Some(written) = self.writes.get(key) {
            return written.as_deref().into_iter().for_each(visit);
        }
        let (client, partition, failure) = (self.client, self.partition, &mut self.failure);
        let read_page = |key_prefix: &str, start_after: Option<&str>, limit| {
            read_page((client, partition, failure), key_prefix, start_after, limit)
        };
        self.read_ahead.get_value(key, read_page).into_iter().for_each(|value| visit(&value));
    }

    fn scan(&mut self, prefix: &str, start_after: Option<&str>, visitor: &mut RecordVisitor<'_>) {
        let mut visit = |key: &[u8], value: &[u8]| visitor.visit_record(key, value);
        let source = (self.client, self.partition, &mut self.failure);
        let mut stored = iterate_records(source, prefix, start_after, FIRST_PAGE_RECORD_COUNT).peekable();
        let start = start_after.filter(|key| *key >= prefix).map_or(Bound::Included(prefix), Bound::Excluded);
        let written = self.writes.range::<str, _>((start, Bound::Unbounded));
        for (key, value) in written.take_while(|(key, _)| key.starts_with(prefix)) {
            while let Some(record) = stored.next_if(|record| record.key <= *key) {
                if record.key != *key && visit(record.key.as_bytes(), &record.value).is_break() {
                    return;
                }
            }
            if value.as_ref().is_some_and(|value| visit(key.as_bytes(), value).is_break()) {
                return;
            }
        }
        let _ = stored.try_for_each(|record| visit(record.key.as_bytes(), &record.value));
    }

    fn put(&mut self, key: &str, value: &[u8]) {
        self.writes.insert(key.to_owned(), Some(value.to_vec()));
    }

    fn delete(&mut self, key: &str) {
        self.writes.insert(key.to_owned(), None);
    }
}
