//! Runs a range of seeds, or replays one with a trace.

use std::collections::BTreeMap;

use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use meshvm_sim::{Mode, Promise, Report, Scenario, Violation, run_scenario};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs the meshvm core under simulated faults and checks its promises. Exits with 1 if a seed fails.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of seeds.
    #[arg(long, default_value_t = 1000)]
    count: u64,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Stop after this many failed seeds.
    #[arg(long, default_value_t = 10)]
    max_failures: u64,
    /// Run only the first seed, and print its scenario and every event.
    #[arg(long)]
    trace: bool,
    /// Print the hash of each seed's events. A refactoring of the core must not change them.
    #[arg(long)]
    trace_hashes: bool,
    /// Wipe several disks at once, and require only that nothing runs twice.
    #[arg(long)]
    beyond_promise: bool,
    /// Also roll back several disks at once. Violations after a rollback without evidence are counted separately.
    #[arg(long, conflicts_with = "beyond_promise")]
    unrestricted: bool,
    /// In every seed, run and undo jobs while others write the same records.
    #[arg(long, conflicts_with_all = ["beyond_promise", "unrestricted"])]
    undo: bool,
    /// In every seed, change settings and restore records, and deliver a late copy of every request.
    #[arg(long, conflicts_with_all = ["beyond_promise", "unrestricted"])]
    late_requests: bool,
    /// Keep the old process running wherever a node gets an empty disk or a copy.
    #[arg(long, conflicts_with_all = ["beyond_promise", "unrestricted"])]
    replacements: bool,
    /// Let disks report syncs that they have not done. Some seeds must then fail.
    #[arg(long)]
    lying_disks: bool,
}

#[derive(Default)]
struct Totals {
    passed_count: u64,
    failed_count: u64,
    /// The seeds that broke a promise after a rollback of which no disk had evidence.
    undetectable_count: u64,
    virtual_duration: Duration,
    /// By counter: its sum, and the number of seeds in which it is not zero.
    counters: BTreeMap<String, (u64, u64)>,
}

impl Totals {
    fn add_report(&mut self, report: Report) {
        self.passed_count += 1;
        self.virtual_duration += report.virtual_duration;
        for (name, count) in report.counters {
            let (sum, seed_count) = self.counters.entry(name).or_default();
            *sum += count;
            *seed_count += u64::from(count > 0);
        }
    }
}

fn run_seed(arguments: &Arguments, seed: u64) -> Result<Report, Violation> {
    let mode = match (arguments.unrestricted, arguments.beyond_promise) {
        (true, _) => Mode::Unrestricted,
        (_, true) => Mode::BeyondPromise,
        _ => Mode::WithinPromise,
    };
    let scenario = Scenario::from_seed(seed, mode);
    let scenario = Scenario {
        has_lying_disks: arguments.lying_disks,
        has_undo_rounds: arguments.undo || scenario.has_undo_rounds,
        has_late_requests: arguments.late_requests || scenario.has_late_requests,
        ..scenario
    };
    let scenario = if arguments.replacements { scenario.with_replacements() } else { scenario };
    if arguments.trace {
        println!("{:?}", Scenario { jobs: Vec::new(), faults: Vec::new(), ..scenario.clone() });
    }
    // The thread's name identifies the seed of a panic.
    thread::scope(|scope| {
        let run = || run_scenario(&scenario, arguments.trace);
        let thread = thread::Builder::new().name(format!("seed {seed}")).spawn_scoped(scope, run);
        let result = thread.expect("a thread can be started").join().unwrap_or_else(|payload| {
            let description =
                format!("panic: {}", payload.downcast_ref::<String>().map_or("see above", String::as_str));
            Err(Violation { promise: Promise::NodesStayHealthy, description, follows_undetectable_rollback: false })
        });
        if let Ok(report) = &result
            && arguments.trace_hashes
        {
            println!("hash of seed {seed}: {:016x}", report.trace_hash);
        }
        result.inspect_err(|violation| {
            let cause =
                if violation.follows_undetectable_rollback { ", after a rollback without evidence" } else { "" };
            println!("seed {seed}{cause}: {:.1000}", violation.to_string());
        })
    })
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let end_seed = arguments.seed.saturating_add(if arguments.trace { 1 } else { arguments.count });
    let next_seed = AtomicU64::new(arguments.seed);
    let totals = Mutex::new(Totals::default());
    let start_time = Instant::now();
    let run_seeds = || {
        for seed in
            std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed)).take_while(|&seed| seed < end_seed)
        {
            let report = run_seed(&arguments, seed);
            let mut totals = totals.lock().expect("no thread panics with the lock");
            match report {
                Ok(report) => totals.add_report(report),
                Err(violation) if violation.follows_undetectable_rollback => totals.undetectable_count += 1,
                Err(_) => totals.failed_count += 1,
            }
            if totals.failed_count >= arguments.max_failures {
                break;
            }
        }
    };
    thread::scope(|scope| (0..arguments.threads.max(1)).for_each(|_| drop(scope.spawn(run_seeds))));

    let Totals { passed_count, failed_count, undetectable_count, virtual_duration, counters } =
        totals.into_inner().expect("no thread panics with the lock");
    for (name, (sum, seed_count)) in counters {
        println!("{name:<36} {sum:>14} in {seed_count} seeds");
    }
    if undetectable_count > 0 {
        println!("{undetectable_count} seeds broke a promise after a rollback of which no disk had evidence");
    }
    let elapsed = start_time.elapsed();
    println!(
        "{passed_count} seeds passed and {failed_count} failed: {virtual_duration:.0?} simulated in {elapsed:.1?}"
    );
    ExitCode::from(u8::from(failed_count > 0))
}
