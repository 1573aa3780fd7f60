//! A state that is lost after its receiver has requested it.

use std::cell::Cell;

use super::*;

#[test]
fn next_probe_repeats_the_request_for_a_lost_state() {
    let mut cluster = Cluster::initialize(2, Config::default());
    cluster.launch_job(1, 1, "", "hop(data)\nreturn 1");
    let (offer_count, probe_count) = (Cell::new(0), Cell::new(0));
    // The first offer is the hop, and the second answers the request for its state.
    let is_delivered = |_, _, message: &PeerMessage| {
        probe_count.update(|count| count + u32::from(message.kind() == "probe"));
        offer_count.update(|count| count + u32::from(message.kind() == "offer"));
        message.kind() != "offer" || offer_count.get() > 2
    };
    cluster.run_until(|cluster| cluster.sum_counter("results_committed") == 1, is_delivered);
    assert_eq!((probe_count.get(), cluster.sum_counter("states_requested")), (2, 1));
}
