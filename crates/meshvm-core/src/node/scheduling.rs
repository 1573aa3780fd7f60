//! Shares the core's thread and the workers among a node's leaders.

use meshvm_protocol::ShardId;

use super::Node;
use super::prefetch::add_margin;
use crate::error::FatalError;
use crate::io::LoadSequence;
use crate::replica::Replica;
use crate::stop::{PageRequest, StopTask, TaskResult};
use crate::store::{LOAD_COUNT_MAX, RecordPage, keys};

/// The work that one step spends on queued stops, in gas.
const STEP_GAS: u64 = 400_000;
const LEADER_TURN_GAS: u64 = STEP_GAS / 4;

/// The stops of fewer transfers do not delay a failover noticeably.
const BUSY_TRANSFER_COUNT: usize = 200;

impl Node {
    /// Gives the step's budget to the leaders in turn, and returns whether more stops could run now.
    pub(super) fn run_programs(&mut self, tasks: &mut Vec<StopTask>) -> Result<bool, FatalError> {
        let failover_start = self.get_failover_start().filter(|_| self.count_transfers() >= BUSY_TRANSFER_COUNT);
        let context = &mut self.context;
        context.priorities.advance_clock(context.now);

        let mut leaders: Vec<_> = self.replicas.values_mut().filter_map(Replica::get_working_leader).collect();
        // Each message of a failover would wait for the stops of the other shards.
        leaders.retain(|(leader, _)| failover_start.is_none_or(|start| leader.get_start_time() >= start));
        let first_index = leaders.partition_point(|(_, shard)| shard.id <= self.last_first_shard);
        leaders.rotate_left(first_index);
        self.last_first_shard = leaders.first().map_or(ShardId::METADATA, |(_, shard)| shard.id);

        let mut has_started_programs = false;
        for (leader, shard) in &mut leaders {
            has_started_programs |= leader.start_programs(&mut self.services, shard, context)?;
        }
        let led_shard = leaders.iter().map(|(_, shard)| shard.id).find(|&shard| context.map.is_data_shard(shard));
        // At least one stop of a leader runs in each step.
        let mut gas = self
            .services
            .delegate
            .run_stops(STEP_GAS, led_shard, &mut self.services.runtime, context)?
            .min(STEP_GAS - 1);
        loop {
            let gas_before_round = gas;
            for (leader, shard) in &mut leaders {
                let (mut runner, turn_end) =
                    (leader.borrow_runner(&mut self.services), STEP_GAS.min(gas + LEADER_TURN_GAS));
                while gas < turn_end
                    && context.memory.can_run_stop()
                    && let stop_gas @ 1.. = runner.run_next_stop(shard, context)?
                {
                    gas += stop_gas;
                }
            }
            let turn_gas = LEADER_TURN_GAS.min(STEP_GAS.saturating_sub(gas));
            gas += self.services.run_ahead.run_stops(turn_gas, &mut self.services.runtime, context)?;
            if gas == gas_before_round {
                break;
            }
        }
        context.counters.inline_gas += gas;
        let has_queued_stops =
            |priority| leaders.iter().any(|(leader, shard)| leader.has_queued_stops(priority, shard));
        context.priorities.finish_step(has_queued_stops);
        while context.memory.can_run_stop() {
            // The queued stops of a paused shard could fill its disks.
            let may_start = |shard: ShardId| !context.space.is_paused(shard);
            let active_leaders = leaders.iter().filter(|(_, shard)| may_start(shard.id));
            let jobs = Vec::from_iter(
                active_leaders.flat_map(|(leader, _)| leader.iter_startable_stops()).map(|stop| stop.job),
            );
            if let Some((_, shard)) = leaders.iter().find(|(_, shard)| shard.id != ShardId::METADATA) {
                for &job in &jobs {
                    self.services.workers.set_priority(job, shard.ledger.job_flags.get_priority(job), context.now);
                }
            }
            let Some(job) = self.services.workers.choose_job(&jobs, context.config.worker_count, context.now) else {
                for task in
                    jobs.iter().filter_map(|&job| self.services.workers.interrupt_expired_task(job, context.now))
                {
                    leaders.iter_mut().for_each(|(leader, _)| leader.mark_task_expired(task));
                }
                break;
            };
            let candidates =
                leaders.iter_mut().filter(|(_, shard)| may_start(shard.id)).filter_map(|(leader, shard)| {
                    let stop = leader.iter_startable_stops().find(|stop| stop.job == job)?;
                    Some((stop, leader, shard))
                });
            let next_leader =
                candidates.min_by_key(|(stop, _, shard)| (stop.queue_time, shard.id <= self.last_task_shard, shard.id));
            let (_, leader, shard) = next_leader.expect("a leader has named the job");
            self.last_task_shard = shard.id;
            tasks.extend(leader.start_task(job, &mut self.services, shard, context)?);
        }
        leaders.iter_mut().try_for_each(|(leader, shard)| leader.issue_grants(shard, context))?;
        self.services.delegate.caches.send_requests(context);
        let has_runnable_stops = leaders.iter().any(|(leader, shard)| leader.has_runnable_stops(shard, context));
        let has_backlog = has_started_programs
            || self.services.delegate.has_runnable_stops()
            || self.services.run_ahead.has_runnable_stops()
            || (has_runnable_stops && context.memory.can_run_stop());
        let count_programs = || leaders.iter().map(|(_, shard)| shard.ledger.count_active_programs()).sum();
        self.services.run_ahead.record_backlog(has_backlog, count_programs, context.now);
        Ok(has_backlog)
    }

    /// The work of all stops on the core's thread so far, for which the simulator charges time.
    pub fn get_inline_gas(&self) -> u64 {
        self.context.counters.inline_gas
    }

    /// If [`Node::read_page`] would wait for the disk, returns the load after which to call this again.
    pub fn prefetch_page(&self, request: &mut PageRequest) -> Option<LoadSequence> {
        let table = &self.replicas.get(&request.shard).filter(|_| request.load_count < LOAD_COUNT_MAX)?.shard.table;
        request.load_count += 1;
        let bytes_max = request.bytes_max.min(self.context.config.page_bytes_max);
        table
            .prefetch_range(keys::get_partition_prefix(&request.first_key)?, &request.first_key, add_margin(bytes_max))
            .inspect(|&load| self.context.disk.record_load_wait(load))
    }

    /// Answers a running [`StopTask`]. After `None`, its result is ignored.
    pub fn read_page(&mut self, request: PageRequest) -> Result<Option<RecordPage>, FatalError> {
        self.context.counters.pages_requested += 1;
        let Some(Replica { leader: Some(leader), shard, .. }) = self.replicas.get(&request.shard) else {
            return Ok(None);
        };
        leader.read_page(request, shard, &self.context)
    }

    pub(super) fn handle_task_result(&mut self, result: TaskResult) {
        self.services.workers.end_task(result.task, self.context.now);
        if let Some(Replica { leader: Some(leader), .. }) = self.replicas.get_mut(&result.shard) {
            leader.store_task_result(result);
        }
    }
}
