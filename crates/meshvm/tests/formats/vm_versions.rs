//! The activation of a VM version, in a cluster of the previous release.

use std::path::Path;

use meshvm_admin::wait_until;

use crate::RestoredCluster;
use crate::support::TIMEOUT;

/// Returns whether `put` refuses a sorted list of an earlier stop, which VM version 1 does not.
const SOURCE: &str = "
from meshvm import ConflictError, get, hop, put
def main(is_gated):
    hop('gate')
    put('has_started', is_gated)
    while is_gated and not get('is_open'):
        hop('gate')
    put('list', [2, 1])
    items = get('list')
    items.sort(key=abs)
    put('list', [])
    hop('gate')
    try:
        put('list', items)
    except ConflictError:
        return True
    return False
";

#[test]
fn program_keeps_the_vm_version_that_was_active_at_its_start() {
    let fixture_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/formats/fixtures/version-4.tar.zst");
    let cluster = RestoredCluster::start(&fixture_path);
    cluster.sandbox.write_file("sort.py", SOURCE);
    let read_value = |command: &str| cluster.run_client(command).assert_success().parse_json()["value"].clone();
    assert_eq!(read_value("run sort.py --input false --job-id before"), false);
    assert_eq!(read_value("run sort.py --input false --dry-run"), false);
    cluster.run_client("run sort.py --input true --job-id during --max-hops 10000000 --detach").assert_success();
    let has_started = || Ok(cluster.run_client("get gate has_started").stdout.contains("true"));
    wait_until("the program has started", TIMEOUT, has_started).unwrap();

    assert_eq!(cluster.run_client("cluster upgrade").assert_success().parse_json()["previous_version"], 4);
    cluster.sandbox.write_file("gate.jsonl", r#"{"partition": "gate", "key": "is_open", "value": true}"#);
    cluster.run_client("import gate.jsonl").assert_success();
    assert_eq!(read_value("job results during"), false);
    assert_eq!(read_value("run sort.py --input false --job-id after"), true);
    assert_eq!(read_value("run sort.py --input false --dry-run"), true);
}
