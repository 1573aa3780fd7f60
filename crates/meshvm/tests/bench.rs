//! Every case of `meshvm bench` runs at a small size and checks its answers.

mod support;

use meshvm_admin::ClusterOptions;
use serde_json::Value;

use self::support::{Sandbox, TestCluster};

fn run_case(sandbox: &Sandbox, case: &str, program_count: u64, options: &str) -> Value {
    let arguments = format!("bench {case} --json --seed 3 --programs {program_count} {options}");
    let report = sandbox.run_meshvm(&arguments).assert_success().parse_json();
    let verdict = &report["verdict"];
    assert!(verdict["program_count"].as_u64() >= Some(program_count) && verdict["violation_count"] == 0, "{report}");
    for figure in ["wall_seconds", "cpu_microseconds_per_stop", "disk_bytes_per_stop"] {
        assert!(report[figure].as_f64() > Some(0.0), "{figure} of {report}");
    }
    // The nodes launch the programs of a sweep, so its client has no launch times.
    let latency = &report["latency_p99_ms"];
    assert!(if case == "sweep" { latency.is_null() } else { latency.as_f64() > Some(0.0) }, "{report}");
    report
}

#[test]
fn single_job_cases_give_right_answers() {
    let sandbox = Sandbox::new();
    let shapes = [
        "small-objects",
        "growing-state",
        "rewritten-state",
        "read-mostly",
        "ping-pong",
        "tiny-state",
        "grouped-rows",
        "range-scans",
        "graph-walk",
        "text-report",
        "rate-table",
        "shared-partition",
        "reference-table",
    ];
    for case in ["scan", "hot", "large-state"].into_iter().chain(shapes) {
        let report = run_case(&sandbox, case, 30, "--nodes 3");
        assert_eq!(report["verdict"]["stop_count"], report["stop_count"]);
    }
}

#[test]
fn delegates_of_hot_partitions_give_right_answers() {
    for (case, counters) in [
        ("hot", &["fetched_stops_committed", "grants_issued"][..]),
        ("shared-partition", &["fetched_stops_committed", "trial_runs"]),
        ("reference-table", &["cached_stops_proposed"]),
    ] {
        let options = "--nodes 8 --shared-partitions 1 --rate 500 -- --delegate-load 1";
        let report = run_case(&Sandbox::new(), case, 500, options);
        for name in counters {
            assert!(report["counters"][name].as_u64() > Some(0), "{case} has no {name}: {report}");
        }
    }
}

#[test]
fn each_placement_gives_right_answers() {
    for placement in ["move", "fetch"] {
        let report = run_case(&Sandbox::new(), "main", 100, &format!("--nodes 4 --placement {placement}"));
        assert_eq!(report["placement"], placement);
    }
}

#[test]
fn generated_files_are_reused_only_for_the_same_dataset() {
    let sandbox = Sandbox::new();
    let first = run_case(&sandbox, "main", 30, "--nodes 3 --data-directory data --tls");
    let second = sandbox.run_meshvm("bench main --json --programs 30 --nodes 3 --data-directory data").assert_success();
    assert!(!second.stderr.contains("generated") && second.parse_json()["stop_count"] == first["stop_count"]);
    sandbox.run_meshvm("bench hot --programs 30 --data-directory data").assert_error("holds the dataset");
}

#[test]
fn latency_and_memory_cases_report_their_figures() {
    let sandbox = Sandbox::new();
    for (case, figure) in [
        ("lone", "hop_p50_ms"),
        ("isolation", "bystander_p99_ms_on_idle_cluster"),
        ("bad-programs", "cancellation_seconds"),
        ("memory", "largest_node_with_pause_anonymous_bytes"),
        ("dense", "ratio_to_default_node_count"),
        ("atomic", "ratio_to_plain"),
        ("atomic-counter", "ratio_to_plain"),
        ("atomic-conflict", "ratio_to_best"),
        ("large-invoice", "ratio_to_split"),
        ("sweep", "ratio_to_uncombined"),
    ] {
        let report = run_case(&sandbox, case, 30, "--nodes 4 --duration 1");
        assert!(report["details"][figure].as_f64() > Some(0.0), "{report}");
    }
}

#[test]
fn large_job_case_times_small_jobs_in_each_phase() {
    let report = run_case(&Sandbox::new(), "large-job", 1, "--nodes 3 --manifests 100");
    for phase in ["beside_run", "beside_launch", "beside_cancellation", "beside_import"] {
        assert!(report["details"][phase]["small_job_max_ms"].as_f64() > Some(0.0), "{report}");
    }
}

#[test]
fn sustained_cases_give_right_answers_under_their_faults() {
    let sandbox = Sandbox::new();
    let get_details = |case| run_case(&sandbox, case, 100, "--nodes 4 --duration 2")["details"].take();
    assert_eq!(get_details("sustained")["windows"].as_array().unwrap().len(), 10);
    assert_eq!(get_details("pauses")["pause_count"], 1);
    assert_eq!(get_details("failover")["faults"].as_array().unwrap().len(), 3);
}

#[test]
fn relayed_messages_give_right_answers_also_while_relays_are_paused() {
    for case in ["main", "pauses"] {
        let report = run_case(&Sandbox::new(), case, 100, "--nodes 7 --duration 2 -- --relay-threshold 3");
        assert!(report["counters"]["messages_relayed"].as_u64() > Some(0), "{report}");
    }
}

#[test]
fn full_size_case_checks_twenty_jobs_and_every_record() {
    let report = run_case(&Sandbox::new(), "full-size", 5, "--nodes 3 --records-per-node 16000");
    let (details, verdict) = (&report["details"], &report["verdict"]);
    let jobs = details["jobs"].as_array().unwrap();
    let mut seconds: Vec<_> = jobs.iter().map(|job| job["wall_seconds"].as_f64().unwrap()).collect();
    seconds.sort_by(f64::total_cmp);
    assert_eq!((seconds.len(), &verdict["program_count"]), (20, &100.into()));
    assert_eq!(details["median_job_seconds"], seconds[9].midpoint(seconds[10]));
    assert_eq!(details["worst_job_seconds"], seconds[19]);
    assert_eq!(verdict["stop_count"], jobs.iter().map(|job| job["stop_count"].as_u64().unwrap()).sum::<u64>());
    assert!(jobs.iter().all(|job| job["log_bytes"].as_u64() > Some(0) && job["disk_write_count"].is_u64()), "{report}");
    let touched_count = details["touched_partition_count"].as_u64().unwrap();
    assert!((1..3000).contains(&touched_count), "{report}");
    assert_eq!(details["untouched_record_count"], 48_000 - 16 * touched_count);
    assert_eq!(verdict["record_count"], 48_000 + touched_count);
}

fn create_location(sandbox: &Sandbox) -> String {
    let directory = sandbox.get_path("location");
    std::fs::create_dir(&directory).unwrap();
    format!("file://{}", directory.display())
}

#[test]
fn full_size_case_checks_bulk_operations_after_jobs_beside_an_import_and_merges() {
    let sandbox = Sandbox::new();
    let options = "--nodes 3 --records-per-node 32000 --jobs 3 --with-import --import-rate 2000 --with-merges";
    let report = run_case(&sandbox, "full-size", 5, &format!("{options} --location {}", create_location(&sandbox)));
    let (details, record_count) = (&report["details"], &report["verdict"]["record_count"]);
    for name in ["backup", "next_backup", "export", "sweep", "parquet_import", "restore"] {
        let is_positive = |figure: &str| details[name][figure].as_f64() > Some(0.0);
        assert!(["wall_seconds", "node_cpu_seconds", "client_cpu_seconds"].into_iter().all(is_positive), "{report}");
    }
    for name in ["next_backup", "export", "parquet_import", "restore"] {
        assert_eq!(&details[name]["summary"]["record_count"], record_count, "{name}");
    }
    let [row_count, touched_count] = [&details["concurrent_import"]["row_count"], &details["touched_partition_count"]];
    assert!(row_count.as_u64() > Some(0) && report["verdict"]["program_count"] == 20, "{report}");
    assert_eq!(*record_count, 96_000 + row_count.as_u64().unwrap() + touched_count.as_u64().unwrap());
    // So few records may be merged before or after the jobs.
    let phases = ["rewrite", "backup", "job_between_backups", "next_backup", "digest"].map(|name| &details[name]);
    let mut phases = details["jobs"].as_array().unwrap().iter().chain(phases);
    assert!(phases.any(|phase| phase["merging_node_count"].as_u64() > Some(0)), "{report}");
}

#[test]
fn full_size_case_keeps_its_report_if_bulk_operations_fail() {
    let sandbox = Sandbox::new();
    // No directory can be created below a regular file.
    let path = sandbox.get_path("location");
    std::fs::write(&path, "").unwrap();
    let options = "--json --nodes 3 --manifests 400 --jobs 2 --programs 5 --operations backup,export,sweep,import";
    let output = sandbox.run_meshvm(&format!("bench full-size {options} --location file://{}", path.display()));
    assert_eq!(output.code, Some(2), "{}", output.stderr);
    let report = output.parse_json();
    let failures = report["failed_operations"].as_array().unwrap();
    assert_eq!(Vec::from_iter(failures.iter().map(|failure| &failure["name"])), ["backup", "export", "parquet_import"]);
    assert!(failures[1]["error"].as_str().unwrap().contains(path.to_str().unwrap()), "{report}");
    assert!(report["verdict"]["program_count"] == 10 && report["verdict"]["violation_count"] == 0, "{report}");
    assert!(report["details"]["sweep"]["wall_seconds"].is_f64(), "{report}");
}

#[test]
fn files_of_a_remote_run_are_loaded_into_empty_clusters_and_checked() {
    let source = TestCluster::start(ClusterOptions::new(3));
    let options = format!("--manifests 400 --jobs 1 --export-digits 3 --location {}", create_location(&source.sandbox));
    let address = source.cluster.format_address_option();
    let mut report = run_case(&source.sandbox, "full-size", 5, &format!("--remote --address {address} {options}"));
    let [exported_count, record_count] =
        ["export", "next_backup"].map(|name| &report["details"][name]["summary"]["record_count"]);
    assert!((1..record_count.as_u64().unwrap() / 4).contains(&exported_count.as_u64().unwrap()), "{report}");
    // The import is checked against a wrong digest.
    report["details"]["export_files"]["digest"]["hash_sum"] = 1.into();
    let path = source.sandbox.get_path("report.json");
    std::fs::write(&path, report.to_string()).unwrap();
    let load_files = |cluster: &TestCluster, operation| {
        let path = path.to_str().unwrap();
        cluster.run_client(&[
            "bench",
            "full-size",
            "--remote",
            "--json",
            "--source-report",
            path,
            "--operations",
            operation,
        ])
    };
    load_files(&source, "restore").assert_error("the cluster must be empty");
    let restored = load_files(&TestCluster::start(ClusterOptions::new(3)), "restore").assert_success().parse_json();
    assert_eq!(restored["verdict"]["record_count"], report["verdict"]["record_count"]);
    let imported = load_files(&TestCluster::start(ClusterOptions::new(3)), "import").parse_json();
    assert_eq!(imported["verdict"]["violation_count"], 1, "{imported}");
}

#[test]
fn options_of_other_cases_are_refused() {
    let sandbox = Sandbox::new();
    sandbox.run_meshvm("bench main --records-per-node 10").assert_error("apply only to full-size");
    sandbox.run_meshvm("bench full-size --data-directory data --generate-only").assert_error("has no data files");
    sandbox.run_meshvm("bench full-size --operations export").assert_error("need --location");
    sandbox.run_meshvm("bench full-size --operations restore").assert_error("restore needs backup");
    sandbox.run_meshvm("bench full-size --operations restore --remote").assert_error("--source-report");
}

#[test]
fn remote_runs_share_a_cluster_and_check_only_their_own_records() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    let options = format!("--remote --manifests 400 --address {}", cluster.cluster.format_address_option());
    let cases = [("main", ""), ("full-size", " --jobs 2"), ("main", "")];
    let reports = cases.map(|(case, jobs)| run_case(&cluster.sandbox, case, 30, &format!("{options}{jobs}")));
    let record_count: u64 = reports.iter().map(|report| report["verdict"]["record_count"].as_u64().unwrap()).sum();
    assert_eq!(cluster.run_client(&["export"]).assert_success().stdout.lines().count() as u64, record_count);
    cluster.run_client(&["bench", "failover", "--remote"]).assert_error("a case that is one job");
}
