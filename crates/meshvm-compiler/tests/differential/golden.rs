//! Compares the results and the gas of all cases with `golden/vm.txt`, so that neither changes without `VM_VERSION`.

use std::collections::BTreeMap;
use std::fmt::Write;

use twox_hash::XxHash3_64;

use crate::{cases, get_test_path, runner};

const VM_MANIFEST: &str = include_str!("../../../meshvm-vm/Cargo.toml");
/// A specification fixes their output, or no program can observe them. The cases cover `meshvm-document`.
const VERSION_INDEPENDENT_DEPENDENCIES: &str = "blake3 bytecount bytemuck bytes either itoa md-5 memchr \
    meshvm-document num-integer postcard serde sha1 sha2 simdutf8 smallvec thiserror twox-hash zstd";

/// The cases cover only a part of what these libraries compute. `cargo install` ignores `Cargo.lock`.
fn list_pinned_dependencies() -> impl Iterator<Item = (&'static str, &'static str)> {
    let lines = VM_MANIFEST.lines().skip_while(|&line| line != "[dependencies]").skip(1);
    lines.take_while(|line| !line.is_empty()).filter_map(|line| {
        let name = line.split([' ', '.']).next()?;
        let version = line.split('"').find_map(|text| text.strip_prefix('='));
        let is_independent = VERSION_INDEPENDENT_DEPENDENCIES.split_whitespace().any(|other| other == name);
        assert!(version.is_some() || is_independent, "meshvm-vm must pin {name} with \"=VERSION\"");
        Some((name, version?))
    })
}

/// Returns the content of a golden file.
fn describe_version(vm_version: u32) -> String {
    let mut text = format!("version: {vm_version}\nunicode: {:?}\n", char::UNICODE_VERSION);
    list_pinned_dependencies().for_each(|(name, version)| writeln!(text, "{name}: {version}").unwrap());
    let directories = ["cases", "cases/language", "programs"].map(get_test_path);
    for case in directories.iter().flat_map(|directory| cases::load_directory(directory)) {
        let (outcome, records) = runner::run_case_once(&case, vm_version);
        let case_hash = XxHash3_64::oneshot(&serde_json::to_vec(&case).unwrap());
        let result_hash = XxHash3_64::oneshot(&postcard::to_stdvec(&(&outcome, records)).unwrap());
        let label: String = case.name.replace(": ", " ").chars().take(60).collect();
        writeln!(text, "{label} {case_hash:016x}: gas {}, result {result_hash:016x}", outcome.usage.gas_used).unwrap();
    }
    text
}

#[test]
fn results_and_gas_match_the_golden_file() {
    let text = describe_version(meshvm_vm::VM_VERSION);
    println!("After a difference, follow \"Changing a format\" in CONTRIBUTING.md.");
    expect_test::expect_file![get_test_path("../../../golden/vm.txt")].assert_eq(&text);
}

/// A node runs that version until `cluster upgrade`, beside nodes of the released build. Cases come and go.
#[test]
fn released_version_keeps_its_results_and_gas() {
    let released = std::fs::read_to_string(get_test_path("../../../golden/released/vm.txt")).unwrap();
    let released = BTreeMap::from_iter(released.lines().filter_map(|line| line.split_once(": ")));
    let text = describe_version(released["version"].parse().unwrap());
    let entries = text.lines().filter_map(|line| line.split_once(": "));
    let common_entries: Vec<_> = entries.filter(|(key, _)| released.contains_key(key)).collect();
    assert!(2 * common_entries.len() > released.len(), "only {} released cases remain", common_entries.len());
    let changed_entries: Vec<_> = common_entries.iter().filter(|(key, value)| released[key] != *value).collect();
    assert!(changed_entries.is_empty(), "these differ from golden/released/vm.txt: {changed_entries:#?}");
}
