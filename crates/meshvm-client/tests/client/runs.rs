//! Runs: one result for each input, and refused inputs.

use std::io::Cursor;
use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

use meshvm_client::{Client, ClientError, ClientOptions, FileOptions, Inputs, JobRun, RunOptions, Source};
use meshvm_protocol::{BATCH_BYTES, Budget, JobDefinition, JobEvent, JobPhase, NodeId, RequestError};

use crate::mock_cluster::MockCluster;

pub(crate) fn create_definition() -> JobDefinition {
    JobDefinition {
        module: "module".into(),
        budget: Budget::default(),
        placement: Default::default(),
        max_attempts: None,
        combiner: None,
    }
}

fn create_inputs(ids: Range<u32>) -> Inputs {
    Inputs::from_json(ids.map(|id| (id.to_string(), id.to_string()))).unwrap()
}

async fn start_run(client: &Client, job_id: Option<&str>, inputs: Inputs) -> JobRun {
    let options = RunOptions { job_id: job_id.map(str::to_owned), ..Default::default() };
    client.start_run(create_definition(), inputs, options).await.unwrap()
}

/// Returns the sorted ids of the results, each of which must carry its id as its value.
async fn collect_ids(run: &mut JobRun) -> Vec<u32> {
    let mut ids = Vec::new();
    while let Some(batch) = run.next_batch().await.unwrap() {
        for line in str::from_utf8(&batch.json_lines).unwrap().lines() {
            let result: serde_json::Value = serde_json::from_str(line).unwrap();
            assert_eq!(result["id"], result["value"].to_string());
            ids.push(result["value"].as_u64().unwrap() as u32);
        }
    }
    ids.sort_unstable();
    ids
}

async fn read_inputs(name: &str, text: String) -> meshvm_client::Result<Inputs> {
    Inputs::read(Source::from_reader(name, Cursor::new(text)), &FileOptions::default()).await
}

#[tokio::test]
async fn result_line_has_the_documented_fields() {
    let client = MockCluster::start().await.connect().await;
    let inputs = read_inputs("a.csv", "ID;grams\r\n007;12\r\n".to_owned()).await.unwrap();
    let batch = start_run(&client, None, inputs).await.next_batch().await.unwrap().unwrap();
    let expected = r#"{"id":"007","status":"completed","aborted":false,"value":{"ID":"007","grams":12},"error":null,"#;
    let expected = format!("{expected}\"gas_used\":0,\"hop_count\":0,\"write_count\":0}}\n");
    assert_eq!(String::from_utf8(batch.json_lines).unwrap(), expected);
}

#[tokio::test]
async fn large_run_is_launched_completely_although_nobody_reads_its_results() {
    let client = MockCluster::start().await.connect().await;
    let mut run = start_run(&client, None, create_inputs(0..40_000)).await;
    let wait_for_launches = async {
        while !run.is_launch_complete() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait_for_launches).await.unwrap();
    assert_eq!(collect_ids(&mut run).await, Vec::from_iter(0..40_000));
}

#[tokio::test]
async fn spreadsheet_file_is_refused_by_its_name() {
    let error = read_inputs("Invoices.XLSX", "PK".to_owned()).await.err().unwrap();
    assert!(error.to_string().contains("save the file as CSV"), "{error}");
}

#[tokio::test]
async fn compressible_results_arrive_in_batches_of_bounded_size() {
    let client = MockCluster::start().await.connect().await;
    let input = format!("{:?}", "x".repeat(BATCH_BYTES / 2));
    let inputs = Inputs::from_json((0..60).map(|id| (id.to_string(), &input))).unwrap();
    let (mut run, mut batch_lengths) = (start_run(&client, Some("large"), inputs).await, Vec::new());
    while let Some(batch) = run.next_batch().await.unwrap() {
        batch_lengths.push(batch.programs.len());
    }
    let mut results = client.open_results("large").await.unwrap();
    while let Some(batch) = results.next_batch().await.unwrap() {
        batch_lengths.push(batch.programs.len());
    }
    assert_eq!((batch_lengths.iter().sum(), batch_lengths.iter().max()), (120, Some(&2)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn file_of_many_chunks_gets_each_result_once_when_results_precede_acknowledgements() {
    let cluster = MockCluster::start().await;
    cluster.lock_state().commit_delay = Duration::from_millis(30);
    let format_line =
        |id: usize| format!("{{\"id\": {id}, \"input\": {id}, \"note\": \"{}\"}}\n", "x".repeat(id % 2000));
    let inputs = read_inputs("a", (0..5000).map(format_line).collect()).await.unwrap();
    let mut run = start_run(&cluster.connect().await, None, inputs).await;
    assert_eq!(collect_ids(&mut run).await, Vec::from_iter(0..5000));
    assert_eq!(run.finish().await.unwrap().new_count, 5000);
    let job = cluster.lock_state().jobs[0].clone();
    assert_eq!((job.program_count, job.is_unreleased()), (Some(5000), false));
}

#[tokio::test]
async fn run_returns_only_the_results_of_its_own_inputs() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    start_run(&client, Some("job"), create_inputs(0..600)).await.finish().await.unwrap();
    let mut run = start_run(&client, Some("job"), create_inputs(500..700)).await;
    assert_eq!(collect_ids(&mut run).await, Vec::from_iter(500..700));
    assert_eq!(run.finish().await.unwrap().new_count, 100);
    assert_eq!(cluster.lock_state().jobs[0].program_count, Some(700));
}

#[tokio::test]
async fn run_through_gateways_gets_each_result_once_whichever_node_is_paused() {
    for (gateway_count, paused_node) in [(1, None), (1, Some(2)), (1, Some(3)), (3, Some(2))] {
        let cluster = MockCluster::start().await;
        let options = ClientOptions { gateway_count: Some(gateway_count), ..Default::default() };
        let client = Client::connect(&cluster.get_addresses(), options).await.unwrap();
        start_run(&client, Some("small"), create_inputs(0..3)).await.finish().await.unwrap();
        assert_eq!(cluster.lock_state().forwarded_request_count, 0);
        cluster.lock_state().paused_node = paused_node.map(NodeId);
        let mut run = start_run(&client, Some("large"), create_inputs(0..600)).await;
        assert_eq!(collect_ids(&mut run).await, Vec::from_iter(0..600));
        assert_eq!(run.finish().await.unwrap().new_count, 600);
        assert!(cluster.lock_state().forwarded_request_count >= 10);
    }
}

#[tokio::test]
async fn conflicting_input_never_gets_the_earlier_result() {
    let client = MockCluster::start().await.connect().await;
    start_run(&client, Some("job"), create_inputs(0..1)).await.finish().await.unwrap();
    let mut run = start_run(&client, Some("job"), Inputs::from_json([("0".to_owned(), "1")]).unwrap()).await;
    assert!(matches!(run.next_batch().await, Err(ClientError::Refused(RequestError::LaunchConflict(_)))));
}

#[tokio::test]
async fn run_ends_when_its_job_is_deleted() {
    let cluster = MockCluster::start().await;
    cluster.lock_state().commit_delay = Duration::from_secs(3600);
    let client = cluster.connect().await;
    let mut run = start_run(&client, Some("job"), create_inputs(0..1)).await;
    client.update_job("job", JobEvent::Advance(JobPhase::Deleting)).await.unwrap();
    assert!(matches!(run.next_batch().await, Err(ClientError::Refused(RequestError::JobDeleted))));
}

#[tokio::test]
async fn rate_spaces_the_launches_and_only_the_first_two_per_shard_may_carry_the_module() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    let options = RunOptions { rate: NonZeroU32::new(200), is_detached: true, ..Default::default() };
    let started_at = tokio::time::Instant::now();
    let run = client.start_run(create_definition(), create_inputs(0..61), options).await.unwrap();
    assert_eq!(run.finish().await.unwrap().new_count, 61);
    assert!(started_at.elapsed() >= Duration::from_millis(300));
    assert!((5..=10).contains(&cluster.lock_state().received_definition_count));
}

#[tokio::test]
async fn empty_inputs_make_a_complete_job() {
    let client = MockCluster::start().await.connect().await;
    let run = start_run(&client, None, read_inputs("a", "\n".to_owned()).await.unwrap()).await;
    assert_eq!(run.finish().await.unwrap().program_count, 0);
}

#[tokio::test]
async fn duplicate_id_is_reported_with_both_lines() {
    let text = "{\"id\": 7, \"input\": 1}\n\n{\"id\": \"7\", \"input\": 1}".to_owned();
    let message = read_inputs("a", text).await.err().unwrap().to_string();
    assert_eq!(message, "a, line 3: the id \"7\" is already used on line 1");
}

#[tokio::test]
async fn invalid_or_oversized_input_is_refused_before_the_run() {
    let floats = format!("[{}1]", "1.0,".repeat(1 << 20));
    for (input, expected) in [("[1,]", "invalid JSON"), ("[9223372036854775808]", "64-bit"), (&floats, "the limit is")]
    {
        let text = format!("{{\"id\": 1, \"input\": 1}}\n{{\"id\": 2, \"input\": {input}}}");
        let message = read_inputs("a", text).await.err().unwrap().to_string();
        assert!(message.starts_with("a, line 2: ") && message.contains(expected), "{message}");
    }
}

#[tokio::test]
async fn file_that_changes_after_validation_is_refused() {
    let cluster = MockCluster::start().await;
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, r#"{"id": 1, "input": 1}"#).unwrap();
    let inputs = Inputs::read(Source::open(file.path()).unwrap(), &FileOptions::default()).await.unwrap();
    std::fs::write(&file, r#"{"id": 1, "input": 2}"#).unwrap();
    let mut run = start_run(&cluster.connect().await, None, inputs).await;
    assert!(run.next_batch().await.unwrap_err().to_string().contains("the file changed"));
    assert_eq!(cluster.lock_state().received_launch_count, 0);
}

#[tokio::test]
async fn deletion_after_a_page_is_not_reported_as_a_rollback() {
    let cluster = MockCluster::start().await;
    let client = cluster.connect().await;
    let mut run = start_run(&client, Some("a"), create_inputs(0..1)).await;
    collect_ids(&mut run).await;
    run.finish().await.unwrap();
    cluster.lock_state().purged_shards = Some(Vec::new());
    let error = client.open_results("a").await.unwrap().next_batch().await.err().unwrap();
    assert!(matches!(error, ClientError::Refused(RequestError::JobDeleted)), "{error}");
}
