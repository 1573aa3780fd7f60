//! Batched delegates pass an exhaustive search, and fail it when a rule is removed.

use meshvm_model::delegates::Defect::{self, *};
use meshvm_model::delegates::Violation::{self, *};
use meshvm_model::delegates::{Model, search_states};

const CUSTODY: Model = Model {
    transfers: 0b011,
    delegate_count: 2,
    fault_count_max: 1,
    batch_capacity: 2,
    tracks_custody: true,
    has_delta_grants: true,
    has_partial_grants: false,
    pipelined_batch_count: 0,
    defect: None,
};
const DATA: Model = Model { transfers: 0b111, tracks_custody: false, ..CUSTODY };
const CHAIN: Model = Model { pipelined_batch_count: 3, has_delta_grants: false, ..CUSTODY };
const BOUNDS: [Model; 7] = [
    Model { fault_count_max: 2, batch_capacity: 1, ..CUSTODY },
    Model { fault_count_max: 2, batch_capacity: 1, delegate_count: 1, has_partial_grants: true, ..DATA },
    Model { fault_count_max: 0, pipelined_batch_count: 2, ..DATA },
    Model { transfers: 0b011, fault_count_max: 2, pipelined_batch_count: 2, ..DATA },
    Model { transfers: 0b011, fault_count_max: 0, pipelined_batch_count: 3, batch_capacity: 3, ..DATA },
    Model { transfers: 0b111, fault_count_max: 0, ..CUSTODY },
    Model { fault_count_max: 0, pipelined_batch_count: 2, ..CUSTODY },
];
const MUTATIONS: [(Model, Violation, &[Defect]); 11] = [
    (CUSTODY, NotSerial, &[NoVersionCheck, ImportKeepsVersion, GrantOmitsUncommitted, NoPrefixRule]),
    (Model { fault_count_max: 2, ..CUSTODY }, NotSerial, &[BatchIgnoresEpoch]),
    (CUSTODY, NotSerial, &[BatchDuringLocalStop, DeltaIgnoresEpoch, NoDeltaBaseCheck, CacheKeepsOwnWrites]),
    (Model { transfers: 0b101, ..CUSTODY }, NotSerial, &[DeltaOmitsDeletions]),
    (Model { has_partial_grants: true, ..CUSTODY }, NotSerial, &[CacheKeepsOtherKeys, MissReadsAbsent]),
    (Model { transfers: 0b101, ..CUSTODY }, ConsumedTwice, &[AdmissionOmitsTail]),
    (CUSTODY, ForwardedBeforeCommit, &[CommittedAtAppend]),
    (CUSTODY, ForwardedOtherRun, &[NoStateHashCheck]),
    (Model { transfers: 0b001, ..CUSTODY }, Stuck, &[NoGrantExpiry, NoRenewalExpiry, NoFallback, NoRebuild]),
    (CHAIN, NotSerial, &[ChainWithoutBatchId, ChainIgnoresSequence]),
    (Model { transfers: 0b111, fault_count_max: 0, ..CHAIN }, NotSerial, &[ChainReusesBatchId]),
];

fn check_model(model: Model, expected: Option<Violation>) {
    let (state_count, counterexample) = search_states(&model);
    let (violation, schedule) = counterexample.unzip();
    let steps: String = schedule.iter().flatten().map(|action| format!("\n    {action:?}")).collect();
    println!("{model:?}\n  {state_count} states, violation: {violation:?}{steps}");
    assert_eq!(violation, expected, "the violation in {model:?}");
}

#[test]
fn batches_are_serial_and_every_transfer_can_finish() {
    check_model(Model { batch_capacity: 1, ..CUSTODY }, None);
    check_model(Model { batch_capacity: 1, delegate_count: 1, has_partial_grants: true, ..DATA }, None);
}

#[test]
#[ignore = "takes minutes; run it with --release after a change to the protocol"]
fn batches_are_serial_within_larger_bounds() {
    BOUNDS.into_iter().for_each(|model| check_model(model, None));
}

#[test]
fn each_defect_has_a_counterexample() {
    for (model, violation, defects) in MUTATIONS {
        defects.iter().for_each(|&defect| check_model(Model { defect: Some(defect), ..model }, Some(violation)));
    }
}
