//! Seeded mutations of modules, images, inputs and records. Each must be refused or run to an outcome within its
//! budget, without a panic. `SEED_COUNT=n` sets the number of mutations of each kind.

use std::sync::Arc;

use meshvm_vm::bytecode::MAGIC;
use meshvm_vm::{Budget, Module, State, unpack_image};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::images::{new_mixed_request, new_mixed_runner};
use crate::support::{Runner, compile, new_manifest, new_reconcile_request, parse_json};

const BUDGET: Budget = Budget { gas: 200_000, hops: 20 };

/// Runs `try_mutation` for each seed. It returns whether the mutation was accepted, which must happen sometimes.
fn check_mutations(mut try_mutation: impl FnMut(&mut StdRng) -> bool) {
    let seed_count = std::env::var("SEED_COUNT").map_or(10_000, |count| count.parse().unwrap());
    let mut accepted_count = 0;
    for seed in 0..seed_count {
        let attempt = std::panic::AssertUnwindSafe(|| try_mutation(&mut StdRng::seed_from_u64(seed)));
        accepted_count +=
            u64::from(std::panic::catch_unwind(attempt).unwrap_or_else(|_| panic!("seed {seed} panicked")));
    }
    assert!(accepted_count > seed_count / 20, "only {accepted_count} of {seed_count} mutations ran");
}

/// Changes bits, bytes and whole words. A word that is copied is a well-formed reference with an unexpected kind.
fn mutate(original: &[u8], random: &mut StdRng) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..random.random_range(1..=3) {
        let (index, other_index) = (random.random_range(0..bytes.len()), random.random_range(0..bytes.len()));
        let (word, other_word) = (index / 8 * 8, other_index / 8 * 8);
        match random.random_range(0..6) {
            0 => bytes[index] ^= 1 << random.random_range(0..8),
            1 => bytes[index] = random.random(),
            2 => bytes[index] = bytes[index].wrapping_add(if random.random() { 1 } else { 0xff }),
            3 => bytes[word] = random.random_range(0..64) << 2 | 3,
            _ if word.max(other_word) + 8 <= bytes.len() => bytes.copy_within(other_word..other_word + 8, word),
            _ => bytes[index] = 0xff,
        }
    }
    bytes
}

fn finish_within_budget(runner: &mut Runner) {
    runner.partitions.retain(|name, _| name == "manifest");
    assert!(runner.run_to_end(String::new()).usage.gas_used <= BUDGET.gas);
}

#[test]
fn mutated_module_is_refused_or_runs() {
    let mut runner = Runner { budget: BUDGET, ..new_mixed_runner() };
    let (module, input) = (compile(crate::images::MIXED_SOURCE), parse_json(&new_mixed_request(8, 10)));
    check_mutations(|random| {
        let bytes = [&MAGIC[..], &mutate(&module[MAGIC.len()..], random)].concat();
        let Ok(module) = Module::load(&bytes) else { return false };
        runner.module = Arc::new(module);
        runner.machine.start(&runner.module, BUDGET, input.clone()).unwrap();
        finish_within_budget(&mut runner);
        true
    });
}

#[test]
fn mutated_state_is_refused_or_runs() {
    check_state_mutations(crate::images::MIXED_SOURCE, &new_mixed_request(18, 10));
}

#[test]
fn mutated_library_objects_are_refused_or_run() {
    let source = r#"
import hashlib, json, re
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from meshvm import hop
def main(request):
    pattern, digest, text = re.compile(r"(?P<word>[a-z]+)-(\d+)"), hashlib.sha256(b"seed"), "größe abc-12 " * 12
    moment = datetime(2024, 2, 29, 12, tzinfo=timezone(timedelta(hours=2)))
    values = [Decimal("1.25"), date(2024, 1, 31), timedelta(days=1), moment, range(1, 9, 2), frozenset({1, "a"}), b"\xff", text]
    match, view, method = pattern.search(text), dict.fromkeys(range(20)).items(), text.partition
    for index in range(2):
        hop("a")
        digest.update(match.group("word").encode())
        text += f"{values[0] * 3:.1f} {values[1] + values[2]} {moment.astimezone(timezone.utc):%H}"
        request = [repr(values), set(values), sorted(view), match.span(2), digest.hexdigest(), method("-"), text[3::-1]]
        request = json.dumps([len(request), pattern.sub(r"\2", text).title().split(), text.encode().hex(), text[-2]])
"#;
    check_state_mutations(source, "null");
}

#[test]
fn mutated_classes_are_refused_or_run() {
    check_state_mutations(crate::classes::HOPPING_SOURCE, "null");
}

fn check_state_mutations(source: &str, request: &str) {
    let mut runner = Runner { budget: BUDGET, ..Runner::new(source) };
    assert_eq!(runner.run(request).error, None);
    let states = runner.states.clone();
    check_mutations(|random| {
        let State { image, input, input_parts } = states[random.random_range(0..states.len())].clone();
        // Only in the unpacked form does a mutation hit a single value.
        let image = if random.random_bool(0.7) { unpack_image(&image).unwrap().into() } else { image };
        let state = match input.is_empty() || random.random_bool(0.9) {
            true => State { image: mutate(&image, random).into(), input, input_parts },
            false => State { image, input: mutate(&input, random).into(), input_parts },
        };
        let is_accepted = runner.machine.resume(&runner.module, BUDGET, &state).is_ok();
        is_accepted.then(|| finish_within_budget(&mut runner)).is_some()
    });
}

#[test]
fn mutated_record_is_refused_or_read() {
    let mut runner = Runner { budget: BUDGET, ..Runner::new(include_str!("../../../../workload/reconcile.py")) };
    let (manifest, input) = (new_manifest(2), parse_json(&new_reconcile_request(3)));
    check_mutations(|random| {
        let records = manifest.iter().map(|(key, record)| (key.clone(), mutate(record, random)));
        runner.partitions.insert("manifest".to_owned(), records.collect());
        runner.machine.start(&runner.module, BUDGET, input.clone()).unwrap();
        finish_within_budget(&mut runner);
        true
    });
}
