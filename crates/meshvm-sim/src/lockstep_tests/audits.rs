//! The audit after a power cut or a rollback.

use std::cell::Cell;

use meshvm_core::LedgerContents;
use meshvm_protocol::{AuditState, JobRequest, Launch};

use super::lost_disks::create_job;
use super::watermarks::{FOUR_NODES, start_four_nodes};
use super::*;
use crate::rollback_evidence::find_contradiction;
use crate::workload::encode_document;

#[test]
fn audit_of_many_shards_ends_with_bounded_work_per_message() {
    const SHARD_COUNT: u32 = 900;
    let mut cluster = Cluster::initialize(SHARD_COUNT, Config::default());
    ALL_NODES.into_iter().for_each(|id| cluster.start_node(id));
    cluster.run_for(Duration::from_secs(1), |_, _, message| message.kind() != "audit");

    // Each witness is compared with each of the 300 shards that the recipient leads.
    let witness_count_max = Cell::new(0);
    cluster.run_for(Duration::from_secs(1), |_, _, message| {
        if message.kind() == "audit" {
            witness_count_max.set(witness_count_max.get().max(format!("{message:?}").matches("witness: ").count()));
        }
        true
    });
    assert_eq!(cluster.sum_counter("shards_confirmed"), u64::from(SHARD_COUNT) + 1);
    assert!((1..250).contains(&witness_count_max.get()), "a response has {} witnesses", witness_count_max.get());
}

/// Node 4 leads it.
const SOURCE: ShardId = ShardId(3);
/// It is on nodes 1 to 3.
const DESTINATION: ShardId = ShardId(4);

fn lacks_first_transfer(_: NodeId, _: NodeId, message: &PeerMessage) -> bool {
    ["consensus", "audit"].contains(&message.kind()) || !format!("{message:?}").contains("sequence: 0")
}

fn read_ledger(cluster: &Cluster, node: NodeId, shard: ShardId) -> LedgerContents {
    cluster.members[node.0 as usize - 1].node.as_ref().unwrap().inspect_ledger(shard).unwrap().unwrap()
}

/// Returns four nodes on which the first transfer from `SOURCE` to `DESTINATION` has not arrived. If `is_overtaken`, a second has.
fn delay_first_transfer(is_overtaken: bool) -> Cluster {
    /// The destination sends the source no transfer, not even a result.
    const PROGRAM: &str = "from meshvm import add, hop\ndef main(name):\n while True:\n  hop(name)\n  add('k', 'n', 1)";
    let mut cluster = start_four_nodes();
    let (map, job_number) = (cluster.build_map(), create_job(&mut cluster, "job"));
    let ids = (0..).map(|index| format!("i{index}")).filter(|id| map.locate_program(job_number, id) == SOURCE);
    for id in ids.take(1 + usize::from(is_overtaken)) {
        let partition = cluster.find_partition(DESTINATION);
        let mut launch = cluster.build_launch(SOURCE, PROGRAM, &serde_json::Value::Null);
        if let ShardRequest::Jobs(JobRequest::Launch { job, launches, .. }) = &mut launch {
            (*job, *launches) = (job_number, vec![Launch::new(id, &encode_document(&partition))]);
        }
        cluster.call_shard_with_filter(SOURCE, launch, lacks_first_transfer);
        cluster.run_for(10 * STEP_DURATION, lacks_first_transfer);
    }
    let ledger = read_ledger(&cluster, cluster.find_leader(DESTINATION).unwrap(), DESTINATION);
    assert_eq!([0, 1].map(|sequence| ledger.consumed_transfers.contains(&(SOURCE, sequence))), [false, is_overtaken]);
    cluster
}

/// Returns the state of the audit of `DESTINATION`, whose three disks have lost the first transfer. Its acknowledgement is the
/// only evidence.
fn audit_lost_transfer(is_overtaken: bool) -> Option<AuditState> {
    let mut cluster = delay_first_transfer(is_overtaken);
    let leader = cluster.find_leader(DESTINATION).unwrap();
    let images = cluster.copy_disks();
    // Node 4 gets the watermarks of one disk only.
    cluster.run_until(
        |cluster| read_ledger(cluster, JOINER, SOURCE).unacknowledged_transfers.is_empty(),
        |sender, recipient, message| {
            recipient != JOINER || (sender == leader && !format!("{message:?}").contains("relayed_watermarks: [("))
        },
    );
    ALL_NODES.into_iter().for_each(|id| cluster.restart_from_copy(id, &images));
    let [old_node, witness] = [leader, JOINER].map(|id| cluster.members[id.0 as usize - 1].node.as_ref().unwrap());
    let evidence = find_contradiction(old_node, DESTINATION, witness);
    assert_eq!(evidence.as_deref(), Some("shard 3 has the acknowledgement of transfer 0"));
    cluster.run_connected();
    cluster.get_audit(DESTINATION)
}

#[test]
fn acknowledgement_of_a_lost_transfer_contradicts_its_destination() {
    assert_eq!(audit_lost_transfer(false), Some(AuditState::Contradicted));
}

#[test]
fn acknowledgement_of_a_lost_transfer_contradicts_a_destination_that_has_a_later_one() {
    assert_eq!(audit_lost_transfer(true), Some(AuditState::Contradicted));
}

#[test]
fn overtaken_transfer_is_no_evidence_after_a_power_cut() {
    let mut cluster = delay_first_transfer(true);
    cluster.run_until(
        |cluster| read_ledger(cluster, JOINER, SOURCE).unacknowledged_transfers == [(DESTINATION, 0)].into(),
        lacks_first_transfer,
    );
    cluster.run_for(10 * STEP_DURATION, lacks_first_transfer);
    cluster.cut_power(&FOUR_NODES);
    cluster.run_for(Duration::from_secs(4), lacks_first_transfer);
    assert_eq!(cluster.sum_counter("shards_confirmed"), 5);
    cluster.assert_all_shards_serve();
}
