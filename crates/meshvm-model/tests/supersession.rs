//! Of several processes of one node, exactly one remains.

use meshvm_model::{
    ONE_PROCESS_REMAINS, SupersessionAction, SupersessionCluster, SupersessionDefect, SupersessionModel,
    search_stuck_state,
};
use stateright::{Checker, HasDiscoveries, Model};

const MODEL: SupersessionModel = SupersessionModel { process_count: 2, generation_max: 3, defect: None };

#[test]
fn one_process_remains() {
    for model in [MODEL, SupersessionModel { process_count: 3, generation_max: 1, ..MODEL }] {
        let checker = model.checker().spawn_dfs().join();
        println!("{model:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn all_processes_exit_without_either_rule_for_claimants() {
    use SupersessionDefect::*;
    for defect in [ClaimantExitsForLowerClaim, ClaimantExitsForSilentProcess] {
        let checker = SupersessionModel { defect: Some(defect), ..MODEL }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        println!("{defect:?}: {:?}", checker.assert_any_discovery(ONE_PROCESS_REMAINS).into_actions());
    }
}

#[test]
fn one_reachable_peer_ends_the_conflict_only_with_counterclaims() {
    let find_stuck_state = |defect| {
        let model = SupersessionModel { defect, ..MODEL };
        search_stuck_state(
            &model,
            SupersessionAction::is_claim_through_first_peer,
            SupersessionCluster::has_one_process,
        )
    };
    assert_eq!(find_stuck_state(None), None);
    assert!(find_stuck_state(Some(SupersessionDefect::NoCounterclaim)).is_some());
}
