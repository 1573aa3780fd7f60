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
    let report: Value = serde_json::from_str(&stdout).unwrap_or_else(|_| panic!("{stderr}{stdout}"));
    let [failures, log_directory, problems] = ["failures", "log_directory", "problems"].map(|name| &report[name]);
    assert!(output.status.success(), "{failures:#}\nthe logs are in {log_directory}\n{stderr}{problems:#}");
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

#[test]
fn run_whose_commands_time_out_has_a_report_and_its_logs() {
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_meshvm"))
        .args(["chaos", "--programs=20", "--nodes=3", "--rounds=1", "--faults=kill", "--timeout=0"])
        .env_remove("MESHVM_ADDRESS")
        .env("TMPDIR", directory.path())
        .output()
        .unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.code() == Some(1) && stdout.starts_with("Failure "), "{stdout}{stderr}");
    let log_directory = stdout.trim_end().rsplit_once("The logs and the history are in ").unwrap().1;
    assert!(std::path::Path::new(log_directory).join("history.json").exists());
}
