//! `meshvm demo` verifies its run, and leaves no process or file behind however it ends.

mod support;

use std::io::{BufRead, BufReader};
use std::process::{Child, Command};

use meshvm_admin::wait_until;
use rustix::process::{Pid, Signal, kill_process};

use self::support::{Sandbox, TIMEOUT, build_command, wait_for_exit};

const NODE_COUNT: usize = 3;

fn spawn_demo(sandbox: &Sandbox, program_count: &str) -> Child {
    let mut command = build_command(["demo", "--json", "--seed", "1", "--nodes", "3", "--programs", program_count]);
    sandbox.spawn_command(command.env("TMPDIR", sandbox.scope.directory()))
}

/// Returns the processes whose command line names a path in the sandbox, then the files in it.
fn list_leftovers(sandbox: &Sandbox) -> Vec<String> {
    let listing =
        String::from_utf8(Command::new("ps").args(["-e", "-ww", "-o", "args"]).output().unwrap().stdout).unwrap();
    let prefix = format!("{}/", sandbox.scope.directory().display());
    let processes = listing.lines().filter(|line| line.contains(&prefix)).map(str::to_owned);
    let files = sandbox.scope.directory().read_dir().unwrap().map(|entry| format!("{:?}", entry.unwrap().path()));
    processes.chain(files).collect()
}

/// Sends `signal` to a demo whose job is starting, and waits for its exit.
fn interrupt_demo(sandbox: &Sandbox, signal: Signal) -> Option<i32> {
    let mut demo = spawn_demo(sandbox, "3000");
    let mut lines = BufReader::new(demo.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap() == "running the job"));
    kill_process(Pid::from_child(&demo), Signal::STOP).unwrap();
    assert_eq!(list_leftovers(sandbox).iter().filter(|line| line.contains("node start")).count(), NODE_COUNT);
    kill_process(Pid::from_child(&demo), signal).unwrap();
    kill_process(Pid::from_child(&demo), Signal::CONT).unwrap();
    wait_for_exit(demo).code
}

#[test]
fn demo_verifies_its_run_and_cleans_up() {
    let sandbox = Sandbox::new();
    let report = wait_for_exit(spawn_demo(&sandbox, "300")).assert_success().parse_json();
    let verdict = &report["verdict"];
    assert!(verdict["program_count"] == 300 && verdict["violation_count"] == 0, "{report}");
    assert_eq!(verdict["stop_count"], report["stop_count"]);
    assert_eq!(list_leftovers(&sandbox), [""; 0]);
}

#[test]
fn demo_has_cleaned_up_when_it_exits_after_sigint() {
    let sandbox = Sandbox::new();
    assert_eq!(interrupt_demo(&sandbox, Signal::INT), Some(130));
    assert_eq!(list_leftovers(&sandbox), [""; 0]);
}

#[test]
fn nodes_and_files_are_removed_after_sigkill() {
    let sandbox = Sandbox::new();
    assert_eq!(interrupt_demo(&sandbox, Signal::KILL), None);
    wait_until("nothing is left", TIMEOUT, || Ok(list_leftovers(&sandbox).is_empty())).unwrap();
}
