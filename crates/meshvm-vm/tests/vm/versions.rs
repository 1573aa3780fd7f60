//! A program keeps the results and the gas of the VM version with which it has started.

use meshvm_vm::{Step, read_summary};

use crate::children::run_tree;
use crate::support::{Runner, format_result};

/// Reaches behaviors that VM version 2 has changed.
const SOURCE: &str = include_str!("version_differences.py");
const MODULES: [(&str, &str); 2] = [
    ("shop/__init__.py", "from . import billing\nbilling.PERCENT = 20\n"),
    ("shop/billing.py", "PERCENT = 0\ndef add_tax(cents):\n    return cents + PERCENT\n"),
];

/// The expected values are those of a cluster of the release with cluster version 4.
#[test]
fn tree_of_version_1_has_the_result_and_the_gas_of_its_release() {
    let outcome = run_tree(&mut Runner { vm_version: 1, ..Runner::with_modules(SOURCE, &MODULES) });
    let actual = (format_result(&outcome), outcome.usage.gas_used, outcome.output.lines().count());
    assert_eq!(actual, ("\"UnsupportedError\"".to_owned(), 42_855, 6));
}

#[test]
fn tree_of_version_2_has_the_corrected_result() {
    let outcome = run_tree(&mut Runner::with_modules(SOURCE, &MODULES));
    assert_eq!(outcome.output, "top level\n[True, True, True, True] [120]\n");
    assert!(format_result(&outcome).starts_with("UnsupportedError: child 0 of 1: "), "{outcome:?}");
}

/// The previous release reads only the image formats 1 to 4.
#[test]
fn each_state_has_the_format_of_its_version_whatever_the_machine_ran_before() {
    let mut runner = Runner::with_modules(SOURCE, &MODULES);
    for (vm_version, expected_formats) in [(1, [3, 4]), (2, [5, 6]), (1, [3, 4])] {
        runner.vm_version = vm_version;
        runner.partitions.clear();
        runner.start("null");
        let (Runner { machine, module, budget, partitions, .. }, mut formats) =
            (&mut runner, std::collections::BTreeSet::new());
        let outcome = machine.run_tree(module, *budget, &mut |machine, partition| {
            let step = machine.run(partitions.entry(partition.to_owned()).or_default(), u64::MAX);
            if let Step::Hopped(state) = &step {
                read_summary(&state.image)?;
                formats.insert(state.image[3]);
                *machine = meshvm_vm::Machine::new();
            }
            Ok::<_, meshvm_vm::StateError>(step)
        });
        assert_eq!((outcome.unwrap().error.is_some(), formats), (vm_version == 2, expected_formats.into()));
    }
}
