//! Stops on caches pass an exhaustive search, and fail it when a rule is removed.

use meshvm_model::ReadCacheDefect::*;
use meshvm_model::{CUTS_ARE_CONSISTENT, READ_IS_COMMITTED, READ_IS_FRESH, ReadCacheModel};
use stateright::{Checker, HasDiscoveries, Model};

const MODEL: ReadCacheModel = ReadCacheModel { write_count: 1, request_count: 2, fault_count_max: 1, defect: None };

fn assert_safe(model: ReadCacheModel) {
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn cached_stop_is_safe() {
    assert_safe(ReadCacheModel { fault_count_max: 0, ..MODEL });
    assert_safe(ReadCacheModel { request_count: 1, fault_count_max: 2, ..MODEL });
}

#[test]
#[ignore = "is slow; run it with --release after a change to the protocol"]
fn cached_stop_is_safe_within_larger_bounds() {
    assert_safe(ReadCacheModel { fault_count_max: 2, ..MODEL });
    assert_safe(ReadCacheModel { write_count: 2, request_count: 1, fault_count_max: 2, ..MODEL });
}

#[test]
fn each_rule_of_a_cache_is_needed() {
    for (defect, property) in [
        (EarlierRequestCounts, READ_IS_FRESH),
        (RequestBeforeArrivalCounts, READ_IS_FRESH),
        (EarlierProcessCounts, READ_IS_FRESH),
        (CacheRegresses, READ_IS_FRESH),
        (ResponseBeforeCommit, READ_IS_COMMITTED),
        (NoQuorum, READ_IS_FRESH),
        (LocksIgnored, READ_IS_FRESH),
        (RequestLacksClock, CUTS_ARE_CONSISTENT),
        (ResponseLacksClock, CUTS_ARE_CONSISTENT),
    ] {
        let checker = ReadCacheModel { defect: Some(defect), ..MODEL }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
        println!("{defect:?}: {:?}", checker.assert_any_discovery(property).into_actions());
    }
}
