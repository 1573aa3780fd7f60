//! A replaced machine returns within a partition.

use super::*;

#[test]
fn replaced_machine_that_returns_forms_no_second_quorum() {
    let scenarios = (0..24).map(|seed| {
        let kind = FaultKind::ReplaceMachine { is_copy: seed % 2 == 0 };
        let mut scenario = build_scenario(20, [build_fault(0, Target::Node(NodeId(seed % 3 + 1)), kind, 3000)]);
        scenario.jobs[0].batches[0].0 = get_time(4000);
        Scenario { seed: seed.into(), node_count: 3, heal_time: get_time(8000), ..scenario }
    });
    let totals = check_scenarios(scenarios, &["old machines superseded"]);
    assert_eq!(totals.get("new machines superseded"), None);
}
