//! Which rows of a source an import stores.

use meshvm_client::{FileOptions, ImportProgress, Source};

use crate::mock_cluster::{MockCluster, import_bytes};

#[tokio::test]
async fn exactly_the_rows_before_an_invalid_line_are_stored() {
    let value = "x".repeat(250);
    let format_line =
        |key| format!("{{\"partition\":\"p{}\",\"key\":\"{key:06}\",\"value\":\"{value}\"}}\n", key / 1000);
    let format_lines = |keys: std::ops::Range<usize>| keys.map(format_line).collect::<String>();
    let text = format!("\n{}{{\"partition\"\n{}", format_lines(0..5000), format_lines(5000..9000));
    let (records, error) = import_bytes(text.as_bytes(), &FileOptions::default()).await;
    assert!(records == format_lines(0..5000));
    let error = error.unwrap();
    assert!(error.contains("line 5002: invalid JSON") && error.contains("before this error (5000)"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn last_row_with_a_key_wins() {
    let format_row = |value| format!("{{\"partition\":\"p\",\"key\":\"k\",\"value\":{value}}}\n");
    let text: String = (0..100_000).map(format_row).collect();
    assert_eq!(import_bytes(text.as_bytes(), &FileOptions::default()).await, (format_row(99_999), None));
}

#[tokio::test]
async fn panic_of_a_source_is_not_the_end_of_its_rows() {
    let row = b"{\"partition\": \"p\", \"key\": \"k\", \"value\": 1}\n".to_vec();
    let blocks = std::iter::once(Ok(row)).chain(std::iter::from_fn(|| panic!("the decoder has a bug")));
    let (cluster, source) = (MockCluster::start().await, Source::from_json_blocks("the table", blocks));
    let outcome =
        cluster.connect().await.import_records(source, &FileOptions::default(), &ImportProgress::default()).await;
    assert!(outcome.unwrap_err().to_string().contains("the decoder has a bug\nThe rows before this error (1)"));
}
