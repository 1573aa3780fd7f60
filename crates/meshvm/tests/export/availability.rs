//! Exports beside unavailable shards and other exports.

use std::time::Duration;

use futures_util::TryStreamExt;
use futures_util::future::try_join_all;
use meshvm_admin::ClusterOptions;
use meshvm_protocol::{
    CUT_TIMEOUT_MAX, CutId, CutOpener, CutRequest, CutScope, NodeId, OperationRequest, OperationResponse, Response,
    ShardId, ShardRequest,
};
use serde_json::json;

use crate::credits::FIRST_SHARD;
use crate::{ACCOUNT_COUNT, Bank};

fn count_lines(text: &[u8]) -> usize {
    str::from_utf8(text).unwrap().lines().count()
}

#[test]
fn inconsistent_export_reads_all_available_shards_before_it_fails() {
    let bank = Bank::start_empty(ClusterOptions { shard_count: Some(4), ..ClusterOptions::new(5) });
    let partitions = bank.client.map().data_shards().map(|shard| bank.find_partition(shard));
    bank.import_records(partitions.map(|partition| json!({"partition": partition, "key": "k", "value": 0})));
    [2, 3].into_iter().for_each(|id| bank.test.cluster.get_node(NodeId(id)).kill().unwrap());
    bank.test.wait_for_health("the other data shards have leaders", |health| {
        health.shards.iter().all(|shard| shard.id <= FIRST_SHARD || shard.leader.is_some())
    });
    let client = bank.connect_client(Duration::from_secs(8)).limit_read_ahead(1);
    bank.runtime.block_on(async {
        let (mut blocks, mut record_count) = (client.export_current_records(""), 0);
        let error = loop {
            match blocks.next().await {
                Ok(block) => record_count += count_lines(&block.unwrap()),
                Err(error) => break error.to_string(),
            }
        };
        assert!(record_count == 3 && error.contains("shard 1 served no request"), "{record_count}: {error}");
    });
}

#[test]
fn export_that_waits_for_one_shard_holds_no_other() {
    let bank = Bank::start_with_shards(3);
    for index in 0..16 {
        bank.run_rounds_on(vec![ShardId(2)], CutOpener::new(CutId(index << 64), CutScope::Records, CUT_TIMEOUT_MAX));
    }
    let count_opened_cuts =
        || bank.test.cluster.get_health().nodes.iter().filter_map(|node| node.counters.get("cuts_opened")).sum::<u64>();
    let expected = count_opened_cuts();
    assert_eq!(bank.run_command("export --request-timeout=2").code, Some(2));
    assert_eq!(count_opened_cuts(), expected);
}

#[test]
fn exports_beyond_the_limit_take_turns() {
    let bank = Bank::start();
    let exports = (0..200).map(async |_| bank.client.export_records("").into_stream().try_concat().await);
    let texts = bank.runtime.block_on(try_join_all(exports)).unwrap();
    assert!(texts.iter().all(|text| count_lines(text) == ACCOUNT_COUNT));
}

#[test]
fn export_passes_several_pages_of_later_inserts_in_one_request() {
    let bank = Bank::start_with_shards(1);
    let id = bank.open_cut(1, CUT_TIMEOUT_MAX);
    bank.import_keys(30_000);
    let (mut cursor, mut request_count) = (Some(None), 0);
    while let Some(start_after) = cursor {
        let request = CutRequest::Read { partition_prefix: String::new(), start_after, limit: None };
        let response = bank.send_request(FIRST_SHARD, ShardRequest::Operations(OperationRequest::Cut(id, request)));
        let Ok(Response::Operations(OperationResponse::CutPage { records, next })) = response else {
            panic!("{response:?}")
        };
        assert_eq!(records, []);
        (cursor, request_count) = (next.map(Some), request_count + 1);
    }
    assert!(request_count < 7, "an insert rate of one page per request would stall the export");
}
