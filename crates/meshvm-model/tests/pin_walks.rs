//! Random walks through the model of pins, with bounds that no exhaustive search reaches.

use std::mem::discriminant;

use meshvm_model::pins::PinFeature::*;
use meshvm_model::pins::{DiskSource, PinAction, PinBudget, PinCluster, PinDefect, PinFeature, PinModel, PinRequest};
use rand::prelude::*;
use stateright::{Expectation, Model, Property};

const STEP_COUNT_MAX: usize = 60;
const BUDGET: PinBudget = PinBudget {
    election_count: 3,
    entry_count: 2,
    pin_count: 3,
    release_count: 2,
    restart_count: 6,
    delayed_message_count: 2,
};

/// Each walk draws its own weight for each kind of action, because uniform walks use up their restarts at once.
#[derive(Default)]
struct ActionWeights(Vec<(PinAction, f64)>);

impl ActionWeights {
    fn draw_weight(&mut self, action: PinAction, random: &mut SmallRng) -> f64 {
        let is_same_kind = |other: &PinAction| match (other, &action) {
            (PinAction::Exchange(first, ..), PinAction::Exchange(second, ..)) => first == second,
            _ => discriminant(other) == discriminant(&action),
        };
        if let Some(&(_, weight)) = self.0.iter().find(|(other, _)| is_same_kind(other)) {
            return weight;
        }
        let exponents = match action {
            PinAction::Restart(..) | PinAction::Replace(..) | PinAction::MoveVolume(..) | PinAction::Delay(..) => {
                -6.0..-1.0
            }
            _ => -1.0..3.0,
        };
        let weight = f64::exp2(random.random_range(exponents));
        self.0.push((action, weight));
        weight
    }
}

/// Most counterexamples end with a restart from a pin record, one answer and a release, so this tries all such endings.
/// Returns the violated property, and appends the ending to `path`.
fn search_rollback(
    model: &PinModel,
    invariants: &[Property<PinModel>],
    cluster: &PinCluster,
    path: &mut Vec<PinAction>,
    depth: usize,
) -> Option<&'static str> {
    if let Some(property) = invariants.iter().find(|property| !(property.condition)(model, cluster)) {
        return Some(property.name);
    }
    let mut actions = Vec::new();
    model.actions(cluster, &mut actions);
    actions.retain(|action| match (depth, action, path.last()) {
        (0, PinAction::Restart(_, source), _) => matches!(source, DiskSource::FirstPin | DiskSource::LastPin),
        (1, PinAction::Exchange(PinRequest::Query, sender, _), Some(PinAction::Restart(index, _)))
        | (2, PinAction::Exchange(PinRequest::Release, sender, _), Some(PinAction::Exchange(_, index, _))) => {
            sender == index
        }
        _ => false,
    });
    actions.into_iter().find_map(|action| {
        let next_cluster = model.next_state(cluster, action)?;
        path.push(action);
        let property = search_rollback(model, invariants, &next_cluster, path, depth + 1);
        path.truncate(path.len() - usize::from(property.is_none()));
        property
    })
}

/// Returns the violated property and the actions that lead to it.
fn run_walk(model: &PinModel, seed: u64) -> Option<(&'static str, Vec<PinAction>)> {
    let (mut random, mut weights) = (SmallRng::seed_from_u64(seed), ActionWeights::default());
    let mut invariants = model.properties();
    invariants.retain(|property| property.expectation == Expectation::Always);
    let mut cluster: PinCluster = model.init_states().choose(&mut random)?.clone();
    let (mut path, mut actions) = (Vec::new(), Vec::new());
    while path.len() < STEP_COUNT_MAX {
        model.actions(&cluster, &mut actions);
        let mut choices =
            Vec::from_iter(actions.drain(..).map(|action| (action, weights.draw_weight(action, &mut random))));
        let (action, next_cluster) = loop {
            let (action, weight) = choices.choose_weighted_mut(&mut random, |choice| choice.1).ok()?;
            match model.next_state(&cluster, *action) {
                Some(next_cluster) => break (*action, next_cluster),
                None => *weight = 0.0,
            }
        };
        path.push(action);
        cluster = next_cluster;
        if let Some(property) = search_rollback(model, &invariants, &cluster, &mut path, 0) {
            return Some((property, path));
        }
    }
    None
}

fn find_violation(features: &'static [PinFeature], defect: Option<PinDefect>, walk_count: u64) -> Option<String> {
    let model = PinModel { budget: BUDGET, features, defect };
    (0..walk_count).find_map(|seed| Some(format!("seed {seed}: {:?}", run_walk(&model, seed)?)))
}

#[test]
fn walks_refute_a_rule_that_needs_overlapping_restarts_and_a_replacement() {
    let features = &[Replacement, Overlap, ReturningDisks, SingleLossIsSilent];
    assert!(find_violation(features, Some(PinDefect::HolderIsNotLogged), 20_000).is_some());
}

#[test]
#[ignore = "takes minutes; run it with --release after a change to the protocol"]
fn pins_are_safe_in_long_walks_that_combine_faults() {
    let feature_sets: [&[PinFeature]; 6] = [
        &[Move, UnappliedConfiguration, ForcedRelease, ReturningDisks],
        &[Replacement, MovingVolumes, ForcedRelease, Overlap, ReturningDisks, SingleLossIsSilent],
        &[Move, Replacement, Overlap, UncertainDisks, ReturningDisks, ReusedGenerations, SingleLossIsSilent],
        &[Move, Replacement, ReturningDisks],
        &[Move, Overlap, ReturningDisks, SingleLossIsSilent],
        &[Replacement, Overlap, ReturningDisks, SingleLossIsSilent],
    ];
    std::thread::scope(|scope| {
        for features in feature_sets {
            scope.spawn(move || assert_eq!(find_violation(features, None, 100_000), None, "{features:?}"));
        }
    });
}
