//! Watermarks expose exactly the disks that went back, and fail to when a rule is removed.

use meshvm_model::WatermarkDefect::*;
use meshvm_model::{CURRENT_DISK_IS_ACCEPTED, WITNESSED_LOSS_IS_DETECTED, WatermarkModel};
use stateright::{Checker, HasDiscoveries, Model};

const MODEL: WatermarkModel = WatermarkModel { process_count_max: 2, write_count_max: 1, defect: None };

#[test]
fn watermarks_expose_every_witnessed_loss_and_nothing_else() {
    let checker = MODEL.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
#[ignore = "a large search"]
fn watermarks_hold_over_three_processes() {
    let checker = WatermarkModel { process_count_max: 3, ..MODEL }.checker().threads(4).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_watermark_rule_is_needed() {
    for (defect, property) in [
        (LatestProcessOnly, WITNESSED_LOSS_IS_DETECTED),
        (NoSupersession, CURRENT_DISK_IS_ACCEPTED),
        (WatermarkBeforeSync, CURRENT_DISK_IS_ACCEPTED),
        (UnsyncedPosition, CURRENT_DISK_IS_ACCEPTED),
        (NoEndPosition, WITNESSED_LOSS_IS_DETECTED),
        (SupersessionAfterOneShard, WITNESSED_LOSS_IS_DETECTED),
        (SupersessionBeforeConfirmation, WITNESSED_LOSS_IS_DETECTED),
        (SupersessionBeforeSync, WITNESSED_LOSS_IS_DETECTED),
    ] {
        let model = WatermarkModel { process_count_max: 3, defect: Some(defect), ..MODEL };
        let checker = model.checker().finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
        assert!(checker.discovery(property).is_some(), "{defect:?} does not violate `{property}`");
    }
}
