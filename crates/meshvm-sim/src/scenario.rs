//! What a seed selects. Each seed enables its own subset of the faults and program shapes (swarm testing).

use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::Duration;

use meshvm_core::{BalancingConfig, Config};
use meshvm_protocol::{Budget, NodeId, Placement, ShardId};
use meshvm_serializability::Workload;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{Fault, FaultKind, JobEnding, JobPlan, NetworkConditions, Operation, ProgramInput, ProgramKind, Target};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// A disk is lost only once the replicas of the previous one have recovered. Every promise is checked.
    WithinPromise,
    /// Any disks are wiped at once. If the cluster stalls, the operator recovers it. Nothing may run twice or get a
    /// wrong answer.
    BeyondPromise,
    /// Any disks are also rolled back, and the run is checked as in `BeyondPromise`. Some random scenarios fail, because
    /// no protocol can tell old disks from an earlier power loss when no other disk has seen what they lack.
    Unrestricted,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    /// Selects the timing of every message, step and sync.
    pub seed: u64,
    pub mode: Mode,
    pub node_count: u32,
    /// The founders are in this many failure domains, in turn. With 0, each has its own.
    pub zone_count: u32,
    /// Without it, the nodes do not measure their disks.
    pub disk_reserve_bytes: Option<u64>,
    pub data_shard_count: u32,
    pub partition_count: u32,
    pub config: Config,
    pub network: NetworkConditions,
    pub step_duration_max: Duration,
    pub sync_duration_max: Duration,
    pub checkpoint_duration_max: Duration,
    /// Disks that report most syncs without doing them. No seed selects this: it tests the checkers.
    pub has_lying_disks: bool,
    /// Further clients run rounds of commands, and all client processes are killed and paused at random.
    pub has_client_rounds: bool,
    /// A client writes a backup, and the run continues in a second cluster that restores it.
    pub has_backup: bool,
    /// A further client runs and undoes jobs of its own. Only for `Mode::WithinPromise`.
    pub has_undo_rounds: bool,
    /// Further clients change settings and restore records, and every request arrives again later. Only for
    /// `Mode::WithinPromise`.
    pub has_late_requests: bool,
    /// Clients send half of their requests through a random node.
    pub uses_gateways: bool,
    /// Stops read launch inputs from the memory of their homes.
    pub shares_inputs: bool,
    /// What clients state in `JobRequest::Launch`.
    pub planned_count: u64,
    pub jobs: Vec<JobPlan>,
    /// The records of the jobs that run transactions. They are in other partitions.
    pub transactions: Workload,
    pub faults: Vec<Fault>,
    /// In the order of their times.
    pub operations: Vec<(Duration, Operation)>,
    /// If set, a sequence of faults follows the first replica move for this long (see `move_faults.rs`).
    pub move_fault_duration: Option<Duration>,
    /// If set, starts choose between two releases, and the operator runs `cluster upgrade` from this time on.
    pub upgrade_time: Option<Duration>,
    /// No fault begins after this time, and the network becomes reliable.
    pub heal_time: Duration,
    /// A fault that begins once all nodes have recovered from the others, and lasts until the clients have finished.
    pub outage: Option<(NodeId, FaultKind)>,
}

/// Four nodes with default settings and a reliable network, without jobs or faults.
impl Default for Scenario {
    fn default() -> Self {
        Self {
            seed: 1,
            mode: Mode::WithinPromise,
            node_count: 4,
            zone_count: 0,
            disk_reserve_bytes: None,
            data_shard_count: 4,
            partition_count: 4,
            config: Config::default(),
            network: NetworkConditions::RELIABLE,
            step_duration_max: Duration::from_micros(100),
            sync_duration_max: Duration::from_millis(2),
            checkpoint_duration_max: Duration::from_millis(5),
            has_lying_disks: false,
            has_client_rounds: false,
            has_backup: false,
            has_undo_rounds: false,
            has_late_requests: false,
            uses_gateways: false,
            shares_inputs: false,
            planned_count: 0,
            outage: None,
            operations: Vec::new(),
            move_fault_duration: None,
            upgrade_time: None,
            transactions: Default::default(),
            jobs: Vec::new(),
            faults: Vec::new(),
            heal_time: Duration::ZERO,
        }
    }
}

impl Scenario {
    pub(crate) fn is_faultless(&self) -> bool {
        self.faults.is_empty()
            && self.outage.is_none()
            && self.operations.is_empty()
            && self.network == NetworkConditions::RELIABLE
    }

    pub fn from_seed(seed: u64, mode: Mode) -> Self {
        let mut generator = Generator(SmallRng::seed_from_u64(seed));
        let heal_time = generator.draw_duration(2_000_000..=20_000_000);
        let node_count = generator.draw_number(3..=7);
        let partition_count = generator.0.random_range(1..=8);
        let outage = generator.draw_outage(node_count);
        let launch_period = if outage.is_some() { heal_time * 2 } else { heal_time };
        let job_count = generator.draw_number(1..=4);
        let mut jobs: Vec<_> =
            (0..job_count).map(|index| generator.draw_job(index, partition_count, launch_period)).collect();
        let transactions =
            if seed % 2 == 1 { generator.add_transactions(&mut jobs, launch_period) } else { Workload::default() };
        let mut scenario = Self {
            seed,
            mode,
            node_count,
            zone_count: 0,
            disk_reserve_bytes: None,
            data_shard_count: generator.0.random_range(1..=7),
            partition_count,
            config: Config {
                page_bytes_max: [1, 200, 1 << 20][(seed / 3 % 3) as usize],
                worker_count: 2 + (seed / 9 % 3) as usize,
                pin_delay: [Duration::ZERO, Duration::from_millis(700), Config::default().pin_delay]
                    [(seed / 2 % 3) as usize],
                ..generator.draw_config()
            },
            network: generator.draw_network(),
            step_duration_max: generator.draw_duration(10..=2_000),
            sync_duration_max: generator.draw_duration(100..=30_000),
            checkpoint_duration_max: generator.draw_duration(1_000..=500_000),
            has_lying_disks: false,
            has_client_rounds: true,
            has_backup: seed % 17 < 2,
            has_undo_rounds: mode == Mode::WithinPromise && seed % 43 >= 35,
            has_late_requests: mode == Mode::WithinPromise && seed % 47 >= 40,
            uses_gateways: false,
            shares_inputs: seed % 15 == 9 || seed % 7 == 3,
            planned_count: 0,
            faults: generator.draw_faults(mode, node_count, &jobs, heal_time),
            jobs,
            transactions,
            heal_time,
            outage,
            operations: Vec::new(),
            move_fault_duration: None,
            upgrade_time: None,
        };
        if seed % 4 >= 2 {
            generator.add_operations(&mut scenario, launch_period);
        }
        if seed % 5 == 4 {
            generator.add_remote_inputs(&mut scenario);
        }
        if seed % 3 == 1 {
            scenario.config.relay_threshold = 3;
            scenario.config.spans_hosts |= seed % 9 != 1;
        }
        scenario.uses_gateways = seed % 7 >= 5;
        if seed % 11 < 5 {
            generator.add_hot_partitions(&mut scenario);
        }
        if mode == Mode::Unrestricted && seed % 13 < 3 {
            scenario.add_paired_rollback(&mut generator.0);
        } else if seed % 29 < 9 {
            generator.add_restarts_beside_dead_node(&mut scenario);
        }
        if seed % 19 < 6 {
            generator.add_zones(&mut scenario);
        }
        if seed % 23 < 8 {
            generator.add_slow_nodes(&mut scenario);
        }
        if seed % 31 < 10 {
            generator.add_full_disks(&mut scenario);
        }
        if seed % 41 < 14 {
            scenario.config.balancing = BalancingConfig {
                sample_interval: Duration::from_millis(100),
                hot_stop_count_min: 8,
                large_shard_bytes_min: 600,
            };
        }
        if (13..25).contains(&(seed % 37)) {
            generator.add_upgrade(&mut scenario);
        }
        if (20..28).contains(&(seed % 37)) {
            generator.add_power_cut_without_node(&mut scenario);
        }
        scenario
    }
}

struct Generator(SmallRng);

impl Generator {
    /// Draws so that each order of magnitude in `range` is equally likely.
    fn draw_number(&mut self, range: RangeInclusive<u32>) -> u32 {
        let (low, high) = (f64::from(*range.start()), f64::from(*range.end()) + 1.0);
        ((low * (high / low).powf(self.0.random())) as u32).clamp(*range.start(), *range.end())
    }

    fn draw_duration(&mut self, microseconds: RangeInclusive<u32>) -> Duration {
        Duration::from_micros(self.draw_number(microseconds).into())
    }

    fn draw_time(&mut self, period: Duration) -> Duration {
        period.mul_f64(self.0.random())
    }

    /// Draws a number with `probability`, and otherwise returns `None`.
    fn draw_optional(&mut self, probability: f64, range: RangeInclusive<u32>) -> Option<u32> {
        self.0.random_bool(probability).then(|| self.draw_number(range))
    }

    fn draw_config(&mut self) -> Config {
        let default = Config::default();
        let mut draw_limit = |range, default: u64| self.draw_optional(0.75, range).map_or(default, u64::from);
        Config {
            memory_budget_bytes: draw_limit(4_000..=4_000_000, default.memory_budget_bytes as u64) as usize,
            checkpoint_log_bytes: draw_limit(2_000..=500_000, default.checkpoint_log_bytes),
            retained_log_bytes: draw_limit(1..=200_000, default.retained_log_bytes),
            snapshot_chunk_bytes: draw_limit(500..=50_000, default.snapshot_chunk_bytes as u64) as usize,
            input_request_cost_bytes: draw_limit(1..=4000, default.input_request_cost_bytes as u64) as usize,
            slice_gas: draw_limit(100..=20_000, default.slice_gas),
            backlog_max: draw_limit(1..=100, default.backlog_max),
            delegates_writes_within_host: true,
            delegate_core_share: default.delegate_core_share / draw_limit(1..=200, 1) as f64,
            snapshot_bytes_per_second: draw_limit(200_000..=5_000_000, default.snapshot_bytes_per_second.get())
                .try_into()
                .expect("the rate is positive"),
            ..default
        }
    }

    fn draw_network(&mut self) -> NetworkConditions {
        let mut draw_probability = || f64::from(self.draw_optional(0.6, 1..=200).unwrap_or(0)) / 1000.0;
        NetworkConditions {
            loss_probability: draw_probability(),
            duplicate_probability: draw_probability(),
            long_delay_probability: draw_probability() / 2.0,
            latency_max: self.draw_duration(200..=40_000),
            long_delay_max: self.draw_duration(100_000..=10_000_000),
        }
    }

    fn draw_job(&mut self, job_index: u32, partition_count: u32, launch_period: Duration) -> JobPlan {
        let default = Budget::default();
        let budget = Budget {
            gas: self.draw_optional(0.2, 50..=20_000).map_or(default.gas, u64::from),
            hops: self.draw_optional(0.2, 1..=10).unwrap_or(default.hops),
        };
        let shape_probability = if self.0.random() { 0.3 } else { 0.05 };
        let batches: Vec<_> = (0..self.draw_number(1..=12))
            .map(|batch_index| {
                let ids = (0..self.draw_number(1..=20)).map(|index| format!("j{job_index}b{batch_index}i{index}"));
                let programs = ids.map(|id| self.draw_program(id, partition_count, shape_probability)).collect();
                (self.draw_time(launch_period), programs)
            })
            .collect();
        // An ending just after a launch meets programs in flight.
        let ending_time = batches[0].0 + self.draw_duration(1_000..=3_000_000);
        let ending = [JobEnding::Cancel, JobEnding::Delete].get(self.0.random_range(0..6));
        let crash_count = self.draw_optional(0.4, 1..=3).unwrap_or(0);
        let mut client_crash_times: Vec<_> = (0..crash_count).map(|_| self.draw_time(launch_period)).collect();
        client_crash_times.sort();
        let ending = ending.map(|&ending| (ending_time, ending));
        let placement = [Placement::Auto, Placement::Move, Placement::Fetch][self.0.random_range(0..3)];
        let (name, kind) = (format!("j{job_index}"), ProgramKind::Walk);
        JobPlan {
            name,
            kind,
            max_attempts: None,
            budget,
            placement,
            batches,
            rate: None,
            has_direct_launches: false,
            client_crash_times,
            ending,
        }
    }

    /// Adds atomic jobs, and plain jobs on the same records.
    fn add_transactions(&mut self, jobs: &mut Vec<JobPlan>, launch_period: Duration) -> Workload {
        let mut workload = Workload {
            partition_prefix: "t".to_owned(),
            partition_count: self.draw_number(1..=8) as usize,
            account_count: self.draw_number(1..=8) as usize,
            program_count: 0,
        };
        let mut launch_times = Vec::new();
        for index in 0..self.0.random_range(1..=4) {
            let is_atomic = index == 0 || self.0.random();
            let mut job = self.draw_job(jobs.len() as u32, 1, launch_period);
            job.kind = ProgramKind::Transaction { is_atomic };
            job.max_attempts = self.draw_optional(0.2, 1..=3).and_then(NonZeroU32::new);
            // A plain stop that ran out of gas would have written without logging it.
            job.budget.gas = if is_atomic { job.budget.gas } else { Budget::default().gas };
            for (batch_index, (time, programs)) in job.batches.iter_mut().enumerate() {
                // The jobs launch together, so that they conflict.
                launch_times.push(*time);
                *time = launch_times[batch_index];
                for program in programs {
                    let transaction = Some(workload.draw_input(workload.program_count, is_atomic, &mut self.0));
                    *program = ProgramInput { id: program.id.clone(), transaction, ..ProgramInput::default() };
                    workload.program_count += 1;
                }
            }
            if let Some((time, _)) = &mut job.ending {
                *time = launch_times[0] + self.draw_duration(1_000..=3_000_000);
            }
            jobs.push(job);
        }
        workload
    }

    /// Also shortens the rebuild timeout, so that faults cause rebuilds, and aims faults at the new nodes and at moves.
    fn add_operations(&mut self, scenario: &mut Scenario, period: Duration) {
        use Operation::{Drain, Join, Remove, Resume};
        scenario.config.rebuild_timeout = self.draw_duration(300_000..=8_000_000);
        let mut node_count = scenario.node_count;
        for _ in 0..self.draw_number(1..=14) {
            let operation = [Join, Join, Join, Drain, Resume, Remove, Remove, Remove][self.0.random_range(0..8)];
            node_count += u32::from(operation == Join);
            scenario.operations.push((self.draw_time(period), operation));
        }
        scenario.operations.sort_by_key(|&(time, _)| time);
        for fault in &mut scenario.faults {
            if matches!(fault.target, Target::Node(_)) {
                fault.target = Target::Node(NodeId(self.0.random_range(1..=node_count)));
            }
            if self.0.random_bool(0.3) {
                let (time, _) = scenario.operations[self.0.random_range(0..scenario.operations.len())];
                fault.time = time + self.draw_duration(100_000..=3_000_000);
            }
        }
        if self.0.random_bool(0.2) {
            scenario.outage = Some((NodeId(self.0.random_range(1..=scenario.node_count)), FaultKind::Crash));
        }
        scenario.move_fault_duration = self.0.random_bool(0.3).then(|| self.draw_duration(50_000..=1_000_000));
    }

    fn draw_node(&mut self, scenario: &Scenario) -> NodeId {
        NodeId(self.0.random_range(1..=scenario.node_count))
    }

    fn draw_launch_time(&mut self, scenario: &Scenario) -> Duration {
        let batches = &scenario.jobs[self.0.random_range(0..scenario.jobs.len())].batches;
        batches[self.0.random_range(0..batches.len())].0
    }

    /// Founds the cluster in zones, which fail as a whole or lose their links to each other while programs run.
    fn add_zones(&mut self, scenario: &mut Scenario) {
        scenario.zone_count = self.0.random_range(2..=3);
        for _ in 0..self.draw_number(1..=4) {
            let cut = FaultKind::CutDomainOf(self.draw_node(scenario));
            let fault = Fault {
                time: self.draw_launch_time(scenario) + self.draw_duration(100..=500_000),
                target: Target::DomainOf(self.draw_node(scenario)),
                kind: [FaultKind::Crash, FaultKind::Pause, FaultKind::Isolate, cut][self.0.random_range(0..4)],
                duration: self.draw_duration(200_000..=8_000_000),
            };
            scenario.faults.push(fault);
        }
    }

    /// Makes nodes or whole domains slow for long enough that their leaderships move. One may stay slow as the outage.
    fn add_slow_nodes(&mut self, scenario: &mut Scenario) {
        for _ in 0..self.draw_number(1..=3) {
            let (node, delay) = (self.draw_node(scenario), self.draw_duration(30_000..=400_000));
            let kind = if self.0.random() { FaultKind::SlowDisk(delay) } else { FaultKind::ThrottleCpu(delay) };
            let target = if self.0.random_bool(0.3) { Target::DomainOf(node) } else { Target::Node(node) };
            let time = self.draw_launch_time(scenario).saturating_sub(self.draw_duration(100_000..=3_000_000));
            scenario.faults.push(Fault { time, target, kind, duration: self.draw_duration(3_000_000..=20_000_000) });
            if let Some((_, outage_kind @ FaultKind::StallDisk)) = &mut scenario.outage
                && self.0.random()
            {
                *outage_kind = kind;
            }
        }
    }

    /// Fills the disks of single nodes, of a shard or of all nodes, around launches and changes of the membership.
    fn add_full_disks(&mut self, scenario: &mut Scenario) {
        scenario.disk_reserve_bytes = Some(self.draw_number(16_000..=4_000_000).into());
        for _ in 0..self.draw_number(1..=5) {
            let shard = ShardId(self.0.random_range(0..=scenario.data_shard_count));
            let node = Target::Node(self.draw_node(scenario));
            let target = [node, node, Target::Replicas(shard), Target::AllNodes][self.0.random_range(0..4)];
            let operation = scenario.operations.get(self.0.random_range(0..=2 * scenario.operations.len()));
            let time = operation.map_or_else(|| self.draw_launch_time(scenario), |&(time, _)| time);
            scenario.faults.push(Fault {
                time: (time + self.draw_duration(1_000..=600_000)).saturating_sub(Duration::from_millis(200)),
                target,
                kind: FaultKind::FullDisk(self.0.random_range(1..=28)),
                duration: self.draw_duration(500_000..=10_000_000),
            });
        }
    }

    /// Aims at a join half of the time. The later losses of disks let the old release start again.
    fn add_upgrade(&mut self, scenario: &mut Scenario) {
        let join = scenario.operations.iter().find(|(_, operation)| *operation == Operation::Join);
        let join_time = join.map(|&(time, _)| time).filter(|_| self.0.random());
        let upgrade_time = join_time.unwrap_or_else(|| self.draw_time(scenario.heal_time / 2));
        scenario.upgrade_time = Some(upgrade_time);
        for _ in 0..self.draw_number(1..=4) {
            scenario.faults.push(Fault {
                time: upgrade_time + self.draw_duration(500_000..=8_000_000),
                target: Target::Node(self.draw_node(scenario)),
                kind: [FaultKind::WipeDisk, FaultKind::RollBackDisk, FaultKind::Crash][self.0.random_range(0..3)],
                duration: self.draw_duration(1_000..=500_000),
            });
        }
    }

    /// Makes the first job leave its inputs at their homes, and takes a whole shard away while it runs.
    fn add_remote_inputs(&mut self, scenario: &mut Scenario) {
        scenario.config.input_request_cost_bytes = self.draw_number(1..=1000) as usize;
        let job = &mut scenario.jobs[0];
        job.placement = Placement::Auto;
        for program in job.batches.iter_mut().flat_map(|(_, programs)| programs) {
            let length = self.draw_number(1_000..=10_000) as usize;
            program.padding = Alphanumeric.sample_string(&mut self.0, length);
        }
        scenario.faults.push(Fault {
            time: job.batches[0].0 + self.draw_duration(1_000..=300_000),
            target: Target::Replicas(ShardId(self.0.random_range(1..=scenario.data_shard_count))),
            kind: if self.0.random() { FaultKind::Pause } else { FaultKind::Crash },
            duration: self.draw_duration(1_000_000..=10_000_000),
        });
    }

    /// Restarts the other nodes while one is silent, and while it returns. Every fault copies the disk, so some
    /// rollbacks find a pin record, and some find none.
    fn add_restarts_beside_dead_node(&mut self, scenario: &mut Scenario) {
        use FaultKind::{CorruptLog, Crash, DamageLastGroup, Isolate, Pause, RollBackDisk, WipeDisk};
        let node_count = scenario.node_count;
        let dead_node = self.0.random_range(1..=node_count);
        let start_time = scenario.jobs[0].batches[0].0.min(scenario.heal_time / 2).max(Duration::from_secs(1));
        let duration = scenario.config.pin_delay + self.draw_duration(2_000_000..=8_000_000);
        let mut add_fault = |time, node, kind, duration| {
            scenario.faults.push(Fault { time, target: Target::Node(NodeId(node)), kind, duration })
        };
        add_fault(start_time, dead_node, [Crash, Isolate, Pause][self.0.random_range(0..3)], duration);
        let mut time = start_time + scenario.config.pin_delay + Duration::from_millis(400);
        while time < start_time + duration + Duration::from_secs(2) {
            // The nodes next to it share its shards.
            let offset = [1, 2, node_count - 1][self.0.random_range(0..3)];
            let kinds = [Crash, Crash, Crash, Pause, RollBackDisk, RollBackDisk, CorruptLog, DamageLastGroup, WipeDisk];
            let (kind, downtime) = (kinds[self.0.random_range(0..kinds.len())], self.draw_duration(1_000..=300_000));
            add_fault(time, 1 + (dead_node + offset - 1) % node_count, kind, downtime);
            time += downtime + self.draw_duration(200_000..=2_000_000);
        }
        scenario.heal_time = scenario.heal_time.max(time);
    }

    /// Cuts the power of all nodes while programs run. One returns much later, or was only paused and still leads its shards.
    /// In an unrestricted run, the disks of the others may go back.
    fn add_power_cut_without_node(&mut self, scenario: &mut Scenario) {
        use FaultKind::{CorruptLog, Crash, Pause, RollBackDisk};
        let (missing_node, cut_time) = (self.draw_node(scenario), self.draw_launch_time(scenario));
        let time = cut_time.max(Duration::from_secs(1)) + self.draw_duration(1_000..=500_000);
        let delay_ms = [0, 700, 5000][(scenario.seed / 5 % 3) as usize];
        let absence = Duration::from_millis(delay_ms) + self.draw_duration(2_000_000..=8_000_000);
        let loss_probability = if scenario.mode == Mode::Unrestricted { self.0.random() } else { 0.0 };
        for node in (1..=scenario.node_count).map(NodeId) {
            let loss_kind = [CorruptLog, RollBackDisk][self.0.random_range(0..2)];
            let (kind, duration) = match node == missing_node {
                true => ([Crash, Pause][self.0.random_range(0..2)], absence),
                false if self.0.random_bool(loss_probability) => (loss_kind, self.draw_duration(1_000..=300_000)),
                false => (Crash, self.draw_duration(1_000..=300_000)),
            };
            scenario.faults.push(Fault { time, target: Target::Node(node), kind, duration });
        }
        scenario.heal_time = scenario.heal_time.max(time + absence);
    }

    /// Makes a few stops per second hot, and lets the programs of the first job start together and run for long enough.
    fn add_hot_partitions(&mut self, scenario: &mut Scenario) {
        scenario.config.delegate_core_share = f64::from(self.draw_number(1..=1000)) * 1e-6;
        let (read_probability, partition_count) = ([0.15, 0.97][self.0.random_range(0..2)], self.draw_number(1..=2));
        let message_kinds = if read_probability > 0.5 {
            ["refresh", "refresh", "refresh_request", "assignment"]
        } else {
            ["batch", "grant", "grant_request", "committed"]
        };
        let job = &mut scenario.jobs[0];
        job.placement = Placement::Auto;
        let launch_time = job.batches[0].0;
        for fault in scenario.faults.iter_mut().step_by(4).take(4) {
            fault.time = launch_time + self.draw_duration(50_000..=2_000_000);
            fault.target = Target::SenderOf { kind: message_kinds[self.0.random_range(0..4)] };
        }
        for (time, programs) in job.batches.iter_mut().take(3) {
            *time = launch_time;
            for program in programs.iter_mut().filter(|program| program.padding.len() < 100_000) {
                program.stop_count = program.stop_count.max(self.draw_number(8..=30));
                program.partition_count = program.partition_count.min(partition_count);
                program.read_only_hops =
                    (1..=program.stop_count).filter(|_| self.0.random_bool(read_probability)).collect();
            }
        }
    }

    fn draw_program(&mut self, id: String, partition_count: u32, shape_probability: f64) -> ProgramInput {
        let stop_count = self.draw_optional(0.02, 30..=150).unwrap_or_else(|| self.0.random_range(0..=12));
        // Large enough to fill a batch by itself, and for automatic placement to fetch.
        let large_padding_length = self.draw_optional(shape_probability / 50.0, 100_000..=500_000);
        let mut draw_shape = |range| self.draw_optional(shape_probability, range).unwrap_or(0);
        let padding_length = large_padding_length.unwrap_or(draw_shape(100..=40_000)) as usize;
        ProgramInput {
            id,
            stop_count,
            first_partition: 0,
            partition_count,
            long_hop: draw_shape(1..=6),
            failing_hop: draw_shape(1..=20),
            growth_count: draw_shape(1..=200),
            rewrite_count: draw_shape(10..=2_000),
            spin_count: self.draw_number(100..=10_000),
            seed: self.0.random(),
            read_only_hops: (1..=stop_count).filter(|_| self.0.random_bool(0.15)).collect(),
            prints_reads: true,
            increments_counters: !stop_count.is_multiple_of(3),
            transaction: None,
            padding: Alphanumeric.sample_string(&mut self.0, padding_length),
        }
    }

    fn draw_outage(&mut self, node_count: u32) -> Option<(NodeId, FaultKind)> {
        use FaultKind::{Crash, CutInbound, CutLinkTo, CutOutbound, CutSomeLinks, Isolate, Pause, StallDisk};
        let kinds = [Crash, CutInbound, CutOutbound, Isolate, Pause, StallDisk, CutSomeLinks, CutLinkTo(NodeId(0))];
        let mut kind = *kinds.get(self.0.random_range(0..24))?;
        let node = self.0.random_range(1..=node_count);
        if let CutLinkTo(peer) = &mut kind {
            peer.0 = 1 + (node + self.0.random_range(0..node_count - 1)) % node_count;
        }
        Some((NodeId(node), kind))
    }

    fn draw_faults(&mut self, mode: Mode, node_count: u32, jobs: &[JobPlan], heal_time: Duration) -> Vec<Fault> {
        let launch_times: Vec<_> = jobs.iter().flat_map(|job| &job.batches).map(|&(time, _)| time).collect();
        let mut kinds: Vec<_> = FaultKind::ALL.into_iter().filter(|_| self.0.random_bool(0.4)).collect();
        kinds.push(match mode {
            Mode::WithinPromise => FaultKind::Crash,
            Mode::BeyondPromise => FaultKind::WipeDisk,
            Mode::Unrestricted => FaultKind::RollBackDisk,
        });
        let mut faults: Vec<Fault> = Vec::new();
        for _ in 0..self.draw_number(3..=60) {
            let kind = kinds[self.0.random_range(0..kinds.len())];
            let skipped_count = self.draw_number(1..=50) - 1;
            let target = match self.0.random_range(0..16) {
                0 if !kind.loses_synced_data() => Target::AllNodes,
                0..=7 => Target::Node(NodeId(self.0.random_range(1..=node_count))),
                8..=11 => Target::TransferSender { skipped_count },
                _ => Target::TransferRecipient { skipped_count },
            };
            // A fault soon after another meets a recovery in progress, and one soon after a launch meets programs.
            let time = match faults.last() {
                Some(previous) if self.0.random_bool(0.4) => previous.time + self.draw_duration(100..=2_000_000),
                _ if self.0.random_bool(0.6) => {
                    launch_times[self.0.random_range(0..launch_times.len())] + self.draw_duration(100..=500_000)
                }
                _ => self.draw_time(heal_time),
            };
            let duration = self.draw_optional(0.3, 1_000..=200_000).unwrap_or(self.draw_number(200_000..=5_000_000));
            let kind = match kind {
                FaultKind::Crash if duration.is_multiple_of(8) => FaultKind::DamageLastGroup,
                FaultKind::FailRead if duration.is_multiple_of(2) => FaultKind::DamageRecordRead,
                _ => kind,
            };
            faults.push(Fault { time, target, kind, duration: Duration::from_micros(duration.into()) });
        }
        faults
    }
}
