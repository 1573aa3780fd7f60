//! A small run of `meshvm chaos`.

use std::process::Command;

use serde_json::Value;

#[test]
fn promises_hold_under_every_kind_of_fault() {
    let output = Command::new(env!("CARGO_BIN_EXE_meshvm"))
        .args(["chaos", "--programs=1000", "--nodes=4", "--rounds=18", "--seed=1", "--json"])
        .env_remove("MESHVM_ADDRESS")
        .output()
        .unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{stderr}{stdout}");

    let report: Value = serde_json::from_str(&stdout).unwrap();
    for kind in [
        "kill",
        "pause",
        "partition",
        "one-way-partition",
        "kill-and-pause",
        "wipe",
        "rollback",
        "rollback-beside-restart",
        "cluster-kill",
        "power-cut",
        "power-cut-without-node",
        "restart",
        "restart-beside-dead",
        "restart-while-pinned",
        "slow-node",
        "full-disk",
        "zone-loss",
        "zone-partition",
    ] {
        assert_eq!(report["fault_counts"][kind], 1, "{report}");
    }
    for kind in ["client-kill", "client-pause", "client-duplicate", "bad-programs"] {
        assert!(report["fault_counts"][kind].as_u64() > Some(0), "{report}");
    }
    for name in ["checkpoints_written", "record_merges", "snapshots_installed"] {
        assert!(report["counters"][name].as_u64() > Some(0), "{report}");
    }
    for status in ["completed", "failed", "gas_exhausted", "hops_exhausted"] {
        assert!(report["status_counts"][status].as_u64() > Some(0), "{report}");
    }
}
