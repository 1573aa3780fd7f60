//! Imports that sort their rows, and send them as record files.

use std::collections::BTreeMap;

use meshvm_admin::ClusterOptions;
use meshvm_client::{
    Client, ClientError, ClientOptions, FileOptions, ImportProgress, ImportSummary, ScratchDirectory,
    SortedImportSizes, Source,
};
use serde_json::{Value, json};

use crate::support::TestCluster;

const SMALL_SIZES: SortedImportSizes = SortedImportSizes {
    input_bytes_min: 1,
    run_bytes_max: 1 << 20,
    sort_buffer_bytes: 16 << 10,
    part_bytes: 32 << 10,
    file_bytes_min: 1 << 10,
};

/// Each key has several rows, far apart.
fn create_rows(row_count: usize, padding_length: usize) -> Vec<Value> {
    let create_row = |index: usize| {
        let (number, padding) = (index * 7919 % (row_count * 2 / 5), "x".repeat(padding_length));
        json!({"partition": format!("p{}", number / 8), "key": format!("k{}", number % 8), "value": [index, padding]})
    };
    (0..row_count).map(create_row).collect()
}

fn format_rows(rows: &[Value]) -> String {
    rows.iter().map(|row| format!("{row}\n")).collect()
}

#[track_caller]
fn assert_stored_rows(cluster: &TestCluster, rows: &[Value]) {
    let index_rows = |rows: &[Value]| {
        BTreeMap::from_iter(
            rows.iter().map(|row| (format!("{}{}", row["partition"], row["key"]), row["value"].clone())),
        )
    };
    assert!(index_rows(&cluster.run_client(&["export"]).assert_success().parse_json_lines()) == index_rows(rows));
}

fn count_installed_files(cluster: &TestCluster) -> u64 {
    cluster.cluster.get_health().nodes.iter().filter_map(|node| node.counters.get("files_installed")).sum()
}

fn create_options(sorted_import: SortedImportSizes) -> ClientOptions {
    ClientOptions { sorted_import, ..Default::default() }
}

/// Requests a stop once `should_stop`.
fn import_text(
    cluster: &TestCluster,
    text: &str,
    options: ClientOptions,
    should_stop: impl Fn(&ImportProgress) -> bool,
) -> Result<ImportSummary, ClientError> {
    cluster.sandbox.write_file("rows.jsonl", text);
    let (progress, file_options) = (ImportProgress::default(), FileOptions::default());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&[cluster.cluster.nodes()[0].address.clone()], options).await?;
        let source = Source::open(&cluster.sandbox.get_path("rows.jsonl"))?;
        let mut import = std::pin::pin!(client.import_records(source, &file_options, &progress));
        std::future::poll_fn(|context| {
            should_stop(&progress).then(|| progress.request_stop());
            import.as_mut().poll(context)
        })
        .await
    })
}

#[test]
fn large_file_is_stored_as_record_files_up_to_its_invalid_row() {
    let (cluster, rows) = (TestCluster::start(ClusterOptions::new(3)), create_rows(35_000, 2000));
    let late_row = r#"{"partition": "late", "key": "k", "value": 1}"#;
    cluster.sandbox.write_file("rows.jsonl", format!("{}invalid\n{late_row}\n", format_rows(&rows)));
    cluster.run_client(&["import", "rows.jsonl"]).assert_error("The rows before this error (35000) were imported");
    assert_stored_rows(&cluster, &rows);
    assert!(count_installed_files(&cluster) >= 12);
}

#[test]
fn last_row_wins_across_runs_and_over_stored_records() {
    let (cluster, mut rows) = (TestCluster::start(ClusterOptions::new(3)), create_rows(40_000, 40));
    for _ in 0..2 {
        let summary = import_text(&cluster, &format_rows(&rows), create_options(SMALL_SIZES), |_| false).unwrap();
        assert_eq!((summary.record_count, summary.replaced_row_count), (40_000, 24_000));
        assert_stored_rows(&cluster, &rows);
        rows.reverse();
    }
    assert!(count_installed_files(&cluster) > 100);
}

#[test]
fn import_goes_on_with_batches_when_its_temporary_directory_becomes_full() {
    let (cluster, mut rows) = (TestCluster::start(ClusterOptions::new(3)), create_rows(100_000, 40));
    for write_count_max in [0, 5] {
        let scratch_directory = ScratchDirectory::create_with_write_limit(write_count_max);
        let options = ClientOptions { scratch_directory, ..create_options(SMALL_SIZES) };
        let summary = import_text(&cluster, &format_rows(&rows), options, |_| false).unwrap();
        assert_eq!((summary.record_count, summary.replaced_row_count), (100_000, 60_000));
        assert_stored_rows(&cluster, &rows);
        rows.reverse();
    }
    assert!(count_installed_files(&cluster) > 0);
}

#[test]
fn stopped_import_has_stored_exactly_the_reported_first_rows() {
    let rows = create_rows(200_000, 40);
    let default_window_bytes = ClientOptions::default().unacknowledged_bytes_max;
    for (run_bytes_max, window_bytes) in [(u64::MAX, 64 << 10), (1 << 20, 64 << 10), (1 << 20, default_window_bytes)] {
        let (cluster, sizes) =
            (TestCluster::start(ClusterOptions::new(3)), SortedImportSizes { run_bytes_max, ..SMALL_SIZES });
        let options = ClientOptions { unacknowledged_bytes_max: window_bytes, ..create_options(sizes) };
        let outcome = import_text(&cluster, &format_rows(&rows), options, |progress| progress.count_sorted_rows() > 0);
        let record_count = match outcome {
            Err(ClientError::PartialImport { record_count, .. }) | Ok(ImportSummary { record_count, .. }) => {
                record_count
            }
            Err(error) => panic!("{error:?}"),
        };
        // With the default window, one poll can read the whole file before the stop is requested.
        let is_partial = outcome.is_err() && record_count < 200_000;
        assert!(is_partial || (window_bytes == default_window_bytes && record_count == 200_000), "{outcome:?}");
        assert!(record_count == 0 || run_bytes_max < u64::MAX, "{record_count}");
        assert_stored_rows(&cluster, &rows[..record_count as usize]);
    }
}
