//! The audit after a power cut, with many shards per node.

use std::cell::Cell;

use super::*;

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
