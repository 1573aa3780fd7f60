//! The native answer checks accept what CPython computes, and reject each kind of corruption.

use std::path::{Path, PathBuf};

use meshvm_workload::{
    Dataset, DatasetOptions, Generator, InvoiceFormat, RECONCILE_SOURCE, RecordDigest, Replay, Requests, Shape,
    SharedPartitions, SparseReplay, Verdict, generate_dataset, run_python_script, verify_run,
};
use serde_json::{Value, json};
use tempfile::TempDir;

const PROGRAM_COUNT: usize = 40;

type Corruption = fn(&mut Vec<Value>, &mut Vec<Value>);

/// Changes to the results and the final records that every check must report.
const CORRUPTIONS: &[(&str, Corruption)] = &[
    ("lost result", |results, _| drop(results.pop())),
    ("duplicated result", |results, _| results.push(results[0].clone())),
    ("unknown result", |results, _| results[0]["id"] = json!("invoice-unknown")),
    ("failed result", |results, _| results[0]["status"] = json!("failed")),
    ("aborted result", |results, _| results[0]["aborted"] = json!(true)),
    ("result of another program", |results, _| results[0]["value"] = results[1]["value"].clone()),
    ("altered hop count", |results, _| increment(&mut results[0]["hop_count"], 1)),
    ("altered write count", |results, _| increment(&mut results[0]["write_count"], 1)),
    ("lost record", |_, records| drop(records.remove(0))),
    ("duplicated record", |_, records| records.push(records[0].clone())),
    ("extra record", |_, records| records.push(json!({"partition": "other", "key": "ticket", "value": 1}))),
    ("altered record", |_, records| increment(&mut records[0]["value"]["revision"], 1)),
    ("extra field", |_, records| records[0]["value"]["extra"] = json!(1)),
    ("int turned float", |_, records| records[0]["value"]["zone"] = json!(records[0]["value"]["zone"].as_f64())),
    ("duplicated write", |_, records| increment(find_counter(records), 1)),
    ("lost write", |_, records| increment(find_counter(records), -1)),
];

fn increment(value: &mut Value, amount: i64) {
    *value = json!(value.as_i64().unwrap() + amount);
}

fn find_counter(records: &mut [Value]) -> &mut Value {
    let record = records.iter_mut().find(|record| record["key"] == "ticket" || record["key"] == "visits").unwrap();
    if record["key"] == "ticket" { &mut record["value"] } else { &mut record["value"]["count"] }
}

fn read_lines(path: &Path) -> Vec<Value> {
    std::fs::read_to_string(path).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// A run of a program under CPython.
struct ReferenceRun {
    directory: TempDir,
    options: DatasetOptions,
    dataset: Dataset,
    results: Vec<Value>,
    records: Vec<Value>,
}

impl ReferenceRun {
    fn new(source: &str) -> Self {
        Self::with_invoice_format(source, InvoiceFormat::FixedWidth)
    }

    fn with_invoice_format(source: &str, invoice_format: InvoiceFormat) -> Self {
        Self::with_options(source, DatasetOptions { invoice_format, ..DatasetOptions::new(7, PROGRAM_COUNT) })
    }

    fn with_shared_partitions(source: &str, invoice_format: InvoiceFormat, program_count: usize) -> Self {
        let shared_partitions = Some(SharedPartitions { partition_count: 2, record_count: 150 });
        let options = DatasetOptions { invoice_bytes: 1024..=2048, ..DatasetOptions::new(7, program_count) };
        Self::with_options(source, DatasetOptions { invoice_format, shared_partitions, ..options })
    }

    fn with_options(source: &str, options: DatasetOptions) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let dataset = generate_dataset(&options, directory.path()).unwrap();
        Self::with_dataset(source, options, directory, dataset)
    }

    /// Runs `reconcile.py` with the next inputs on the final records of this run.
    fn run_second_job(&self) -> Self {
        let (directory, program_count) = (tempfile::tempdir().unwrap(), self.options.program_count);
        let records_path = self.write_lines("second-records", &self.records);
        let dataset = Dataset { records_path, ..Dataset::in_directory(directory.path()) };
        let generator = Generator::new(&self.options).unwrap();
        generator.write_inputs(&dataset.inputs_path, program_count..2 * program_count).unwrap();
        Self::with_dataset(RECONCILE_SOURCE, self.options.clone(), directory, dataset)
    }

    fn with_dataset(source: &str, options: DatasetOptions, directory: TempDir, dataset: Dataset) -> Self {
        let [program, results, export] = ["program.py", "results", "export"].map(|name| directory.path().join(name));
        std::fs::write(&program, source).unwrap();
        let output = run_python_script("run_reference.py", &program, &dataset, &results, &export).unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Self { results: read_lines(&results), records: read_lines(&export), directory, options, dataset }
    }

    fn write_lines(&self, name: &str, lines: &[Value]) -> PathBuf {
        let path = self.directory.path().join(name);
        std::fs::write(&path, lines.iter().map(|line| format!("{line}\n")).collect::<String>()).unwrap();
        path
    }

    fn verify(&self, shape: Option<Shape>, corrupt: Corruption) -> Verdict {
        let (mut results, mut records) = (self.results.clone(), self.records.clone());
        corrupt(&mut results, &mut records);
        let (results, export) = (self.write_lines("results", &results), self.write_lines("export", &records));
        match shape {
            Some(shape) => shape.verify_run(&self.dataset, &results, &export).unwrap(),
            None => verify_run(&self.dataset, &results, &export).unwrap(),
        }
    }

    fn assert_check_is_exact(&self, shape: Option<Shape>) {
        let verdict = self.verify(shape, |_, _| ());
        assert!(verdict.is_correct(), "{shape:?}: {verdict}");
        let stop_count: u64 = self.results.iter().map(|result| result["hop_count"].as_u64().unwrap()).sum();
        assert_eq!(
            (verdict.program_count, verdict.stop_count, verdict.record_count),
            (self.options.program_count as u64, stop_count, self.records.len() as u64)
        );
        for (name, corrupt) in CORRUPTIONS {
            assert!(!self.verify(shape, *corrupt).is_correct(), "{shape:?}: {name} was not reported");
        }
    }
}

#[test]
fn reconciliation_check_is_exact() {
    ReferenceRun::new(RECONCILE_SOURCE).assert_check_is_exact(None);
}

#[test]
fn check_of_each_shape_is_exact() {
    use Shape::*;
    for shape in [
        SmallObjects,
        GrowingState,
        RewrittenState,
        ReadMostly,
        PingPong,
        TinyState,
        GroupedRows,
        RangeScans,
        GraphWalk,
        TextReport,
        RateTable,
    ] {
        let invoice_format = match shape {
            GroupedRows => InvoiceFormat::Rows,
            TextReport => InvoiceFormat::Text,
            _ => InvoiceFormat::FixedWidth,
        };
        ReferenceRun::with_invoice_format(shape.source(), invoice_format).assert_check_is_exact(Some(shape));
    }
}

#[test]
fn lost_updates_of_a_shared_partition_are_reported() {
    let shape = Shape::SharedPartition;
    let run = ReferenceRun::with_shared_partitions(shape.source(), InvoiceFormat::Rows, PROGRAM_COUNT);
    run.assert_check_is_exact(Some(shape));
    let corruptions: [(&str, Corruption); 3] = [
        ("has reported the number", |results, _| increment(&mut results[0]["value"][1][0], 1)),
        ("expected the total", |results, _| increment(&mut results[0]["value"][0], 1)),
        ("claim/000000002", |_, records| {
            let claim = records.iter_mut().find(|record| record["key"] == "claim/000000002").unwrap();
            increment(&mut claim["value"]["zone_sum"], 1)
        }),
    ];
    for (expected_text, corrupt) in corruptions {
        let verdict = run.verify(Some(shape), corrupt).to_string();
        assert!(verdict.contains(expected_text), "{expected_text}: {verdict}");
    }
}

#[test]
fn stale_reads_of_a_reference_table_are_reported() {
    let shape = Shape::ReferenceTable;
    let run = ReferenceRun::with_shared_partitions(shape.source(), InvoiceFormat::FixedWidth, 800);
    assert!(run.records.iter().any(|record| record["value"]["revision"].as_i64() > Some(1)));
    run.assert_check_is_exact(Some(shape));
    // Under CPython all programs share the module's globals, so this emulates one cache whose invalidation is delayed
    // by two visits of each program. The totals are consistent with the stale revisions.
    let stale_read = "
            cache = CACHES.setdefault(table, [])
            cache.append(revision)
            if grams % 3 == 0 and grams // 7 % AMENDMENT_INTERVAL != 0:
                revision = cache[-800:][0]
            offset =";
    let source = shape.source().replace("\n            offset =", stale_read) + "CACHES = {}\n";
    let verdict =
        ReferenceRun::with_shared_partitions(&source, InvoiceFormat::FixedWidth, 800).verify(Some(shape), |_, _| ());
    assert!(!verdict.is_correct() && verdict.violations.iter().all(|text| text.contains("stale read")), "{verdict}");
}

#[test]
fn altered_trails_and_amounts_are_reported() {
    let run = ReferenceRun::new(RECONCILE_SOURCE);
    let corruptions: [(&str, Corruption); 5] = [
        ("differs from the replay", |results, _| increment(&mut results[0]["value"]["adjustment_cents"], 1)),
        ("differs from the replay", |results, _| increment(&mut results[0]["value"]["corrections"][0][1], 1)),
        ("the replay hops to", |results, _| results[0]["value"]["trail"][1][0] = json!("other")),
        ("issued twice", |results, _| increment(&mut results[0]["value"]["trail"][2][1], -1)),
        ("wait for a ticket", |results, _| increment(&mut results[0]["value"]["trail"][2][1], 100_000)),
    ];
    for (expected_text, corrupt) in corruptions {
        let verdict = run.verify(None, corrupt).to_string();
        assert!(verdict.contains(expected_text), "{expected_text}: {verdict}");
    }
}

#[test]
fn overlapping_jobs_are_checked_together() {
    let run = ReferenceRun::new(RECONCILE_SOURCE);
    let mut replay = Replay::new(&[&run.dataset.records_path]).unwrap();
    for indices in [0..PROGRAM_COUNT / 2, PROGRAM_COUNT / 2..PROGRAM_COUNT] {
        let inputs_path = run.directory.path().join("part");
        Generator::new(&run.options).unwrap().write_inputs(&inputs_path, indices.clone()).unwrap();
        let mut results = run.results.clone();
        results.retain(|result| indices.clone().any(|index| result["id"] == format!("invoice-{index}")));
        replay.add_job(&Requests::load(&inputs_path).unwrap(), &run.write_lines("results", &results)).unwrap();
    }
    let verdict = replay.finish(&run.write_lines("export", &run.records)).unwrap();
    assert!(verdict.is_correct() && verdict.program_count == PROGRAM_COUNT as u64, "{verdict}");
}

/// Two jobs that leave most partitions untouched.
fn run_consecutive_jobs() -> [ReferenceRun; 2] {
    let options = DatasetOptions { manifest_count: 300, invoice_bytes: 1024..=2048, ..DatasetOptions::new(7, 6) };
    let first = ReferenceRun::with_options(RECONCILE_SOURCE, options);
    let second = first.run_second_job();
    [first, second]
}

/// Checks `jobs` in their order, after `corrupt` has changed the results and the records of the last one.
fn verify_sparsely(jobs: [&ReferenceRun; 2], corrupt: impl FnOnce(&mut Vec<Value>, &mut Vec<Value>)) -> Verdict {
    let (mut results, mut records) = (jobs[1].results.clone(), jobs[1].records.clone());
    corrupt(&mut results, &mut records);
    let generator = Generator::new(&jobs[0].options).unwrap();
    let mut replay = SparseReplay::new(&generator).unwrap();
    for (job, results) in jobs.into_iter().zip([&jobs[0].results, &results]) {
        let first_id = read_lines(&job.dataset.inputs_path)[0]["id"].take();
        let start: usize = first_id.as_str().unwrap().strip_prefix("invoice-").unwrap().parse().unwrap();
        replay.add_job(start..start + job.options.program_count, &job.write_lines("results", results)).unwrap();
    }
    // The parts are out of order, and they split partitions.
    let check_part = |part| replay.check_export(std::fs::File::open(jobs[1].write_lines("export", part)).unwrap());
    let digest = records.rchunks(1001).map(check_part).sum::<anyhow::Result<RecordDigest>>().unwrap();
    let manifest_count = jobs[0].options.manifest_count;
    let generated: RecordDigest =
        generator.format_manifests(0..manifest_count).lines().map(RecordDigest::from_line).sum();
    let stored: RecordDigest = records.iter().map(|record| RecordDigest::from_line(record.to_string())).sum();
    if stored == generated + replay.compute_digest_change() {
        assert_eq!(replay.compute_untouched_digest(0..manifest_count), digest);
        return replay.finish_with_digest(stored);
    }
    Some(replay.finish(digest, manifest_count)).filter(|verdict| !verdict.is_correct()).expect("the export differs too")
}

/// Returns the results of a job on so few partitions that each has many stops, and both checks of such results.
fn run_dense_job() -> (Vec<Value>, impl Fn(&[Value]) -> [Verdict; 2]) {
    let options = DatasetOptions { manifest_count: 3, invoice_bytes: 1024..=2048, ..DatasetOptions::new(7, 4) };
    let run = ReferenceRun::with_options(RECONCILE_SOURCE, options);
    (run.results.clone(), move |results: &[Value]| {
        let (results, export) = (run.write_lines("results", results), run.write_lines("export", &run.records));
        let generator = Generator::new(&run.options).unwrap();
        let mut replay = SparseReplay::new(&generator).unwrap();
        replay.add_job(0..run.options.program_count, &results).unwrap();
        let digest = replay.check_export(std::fs::File::open(&export).unwrap()).unwrap();
        [replay.finish(digest, run.options.manifest_count), verify_run(&run.dataset, &results, &export).unwrap()]
    })
}

#[test]
fn sparse_check_reports_a_change_of_any_part_of_a_result() {
    let (results, verify) = run_dense_job();
    assert!(verify(&results).iter().all(Verdict::is_correct));
    let mut pointers = vec!["/value/adjustment_cents".to_owned()];
    for list in ["trail", "corrections"] {
        let length = results[0]["value"][list].as_array().unwrap().len();
        pointers.extend((0..length).flat_map(|index| [0, 1].map(|field| format!("/value/{list}/{index}/{field}"))));
        pointers.push(format!("/value/{list}"));
    }
    for (pointer, amount) in pointers.iter().flat_map(|pointer| [(pointer, -1), (pointer, 1)]) {
        let mut results = results.clone();
        match results[0].pointer_mut(pointer).unwrap() {
            Value::String(text) => text.push('0'),
            Value::Array(items) if amount < 0 => drop(items.pop()),
            Value::Array(items) => items.push(items[0].clone()),
            number => increment(number, amount),
        }
        assert!(!verify(&results)[0].is_correct(), "the change of {pointer} by {amount} was not reported");
    }
}

#[test]
fn sparse_check_agrees_with_the_replay_on_exchanged_tickets() {
    let (results, verify) = run_dense_job();
    let stops = results.iter().enumerate().flat_map(|(program, result)| {
        let trail = result["value"]["trail"].as_array().unwrap().iter().enumerate();
        trail.map(move |(index, stop)| {
            (&stop[0], stop[1].as_u64().unwrap(), format!("/{program}/value/trail/{index}/1"))
        })
    });
    let (stops, mut cycle_count): (Vec<_>, _) = (stops.collect(), 0);
    for (partition, ticket, pointer) in &stops {
        for (.., next_pointer) in stops.iter().filter(|other| other.0 == *partition && other.1 == ticket + 1) {
            let mut results = json!(results);
            increment(results.pointer_mut(pointer).unwrap(), 1);
            increment(results.pointer_mut(next_pointer).unwrap(), -1);
            let [sparse, complete] = verify(results.as_array().unwrap());
            assert_eq!(sparse.is_correct(), complete.is_correct(), "{pointer}: {sparse} against {complete}");
            cycle_count += usize::from(sparse.violation_count == 1 && sparse.to_string().contains("no serial order"));
        }
    }
    assert!(cycle_count > 0);
}

#[test]
fn sparse_check_of_consecutive_jobs_is_exact() {
    let [first, second] = &run_consecutive_jobs();
    let verdict = verify_sparsely([first, second], |_, _| ());
    assert!(verdict.is_correct(), "{verdict}");
    assert_eq!((verdict.program_count, verdict.record_count), (12, second.records.len() as u64));
    for (name, corrupt) in CORRUPTIONS {
        assert!(!verify_sparsely([first, second], corrupt).is_correct(), "{name} was not reported");
    }
    let reordered = verify_sparsely([second, first], |_, records| *records = second.records.clone()).to_string();
    assert!(reordered.contains("wait for a ticket"), "{reordered}");
}

#[test]
fn sparse_check_reports_wrong_writes_in_touched_and_untouched_partitions() {
    let [first, second] = &run_consecutive_jobs();
    let records = &second.records;
    let has_ticket =
        |partition| records.iter().any(|other| other["partition"] == partition && other["key"] == "ticket");
    let touched_index = records.iter().position(|record| record["value"]["revision"] == 1).unwrap();
    let untouched_index = records.iter().position(|record| !has_ticket(record["partition"].clone())).unwrap();
    type RecordCorruption = fn(&mut Vec<Value>, usize);
    let corruptions: [(&str, RecordCorruption); 7] = [
        ("is missing", |records, index| drop(records.remove(index))),
        ("is repeated", |records, index| records.push(records[index].clone())),
        ("expected Parcel", |records, index| increment(&mut records[index]["value"]["revision"], -1)),
        ("expected Parcel", |records, index| increment(&mut records[index]["value"]["revision"], 1)),
        ("expected Parcel", |records, index| records[index]["value"]["status"] = json!("lost")),
        ("expected no record", |records, index| records[index]["key"] = json!("parcel/99")),
        // The count stays the same.
        ("is repeated", |records, index| records[index + 1] = records[index].clone()),
    ];
    for (touched_text, corrupt) in corruptions {
        for (index, expected_text) in [(touched_index, touched_text), (untouched_index, "untouched partitions")] {
            let verdict = verify_sparsely([first, second], |_, records| corrupt(records, index)).to_string();
            assert!(verdict.contains(expected_text), "{expected_text}: {verdict}");
        }
    }
}

#[test]
fn digests_of_parts_add_up_to_the_whole() {
    let generator = Generator::new(&DatasetOptions::new(7, 50)).unwrap();
    let mut lines = Vec::new();
    generator.stream_records(&mut lines).unwrap();
    let mut replay = SparseReplay::new(&generator).unwrap();
    let digest = replay.compute_untouched_digest(37..100) + replay.compute_untouched_digest(0..37);
    assert_eq!((replay.check_export(&lines[..]).unwrap(), digest.record_count), (digest, 1600));
}

#[test]
fn generator_of_three_billion_records_has_the_zipf_skew() {
    let (manifest_count, sample_count) = (187_500_000, 5000);
    let generator = Generator::new(&DatasetOptions { manifest_count, ..DatasetOptions::new(7, 1) }).unwrap();
    let list_records = |index| -> Vec<Value> {
        generator.format_manifest(index).lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    };
    let popular_names: std::collections::HashSet<_> =
        (0..1000).map(|index| list_records(index)[0]["partition"].clone()).collect();
    let records = (manifest_count - sample_count..manifest_count).flat_map(list_records);
    let popular_count = records.filter(|record| popular_names.contains(&record["value"]["next_manifest"])).count();
    // The sum of rank^-0.8 over the first N ranks is about 5 N^0.2 + zeta(0.8).
    let sum_weights = |rank_count: f64| 5.0 * rank_count.powf(0.2) - 4.4375;
    let expected_count = (sample_count * 16) as f64 * sum_weights(1000.0) / sum_weights(manifest_count as f64);
    assert!((popular_count as f64 / expected_count - 1.0).abs() < 0.05, "{popular_count} against {expected_count}");
}

#[test]
fn generated_data_depends_on_the_seed_and_is_skewed() {
    let generate = |seed| {
        let directory = tempfile::tempdir().unwrap();
        let dataset = generate_dataset(&DatasetOptions::new(seed, 200), directory.path()).unwrap();
        (read_lines(&dataset.records_path), read_lines(&dataset.inputs_path))
    };
    let (records, inputs) = generate(1);
    assert!(generate(1) == (records.clone(), inputs.clone()) && generate(2).1 != inputs);
    assert_eq!((records.len(), inputs.len()), (400 * 16, 200));
    let hot_count = records.iter().filter(|record| record["value"]["next_manifest"] == records[0]["partition"]).count();
    let expected_count = records.len() as f64 / (1..=400).map(|rank| f64::from(rank).powf(-0.8)).sum::<f64>();
    assert!((hot_count as f64 / expected_count - 1.0).abs() < 0.15, "{hot_count} against {expected_count}");
}
