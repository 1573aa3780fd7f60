//! A host fails while a replica moves between two of its nodes.

use meshvm_sim::Operation;

use super::*;

const OUTAGE_MS: u32 = 8000;

#[test]
fn shard_serves_and_recovers_without_its_leaving_and_its_joining_voter() {
    for seed in 0..10 {
        let fault = build_fault(0, Target::MovingVoters, FaultKind::WipeDisk, OUTAGE_MS.into());
        let mut scenario = Scenario { seed, mode: Mode::BeyondPromise, ..build_scenario(20, [fault]) };
        (scenario.node_count, scenario.data_shard_count) = (3, 1);
        scenario.operations = vec![(get_time(0), Operation::Join)];
        scenario.jobs[0].batches[0].0 = get_time(2000);
        let report = run_scenario(&scenario, false).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        assert_eq!((report.counters["fault WipeDisk"], report.counters.get("beyond promise, stalled")), (2, None));
        assert_eq!(report.result_times.values().filter(|&&time| time < get_time(OUTAGE_MS)).count(), 20);
    }
}
