//! The driver's loop. A busy node works in rounds, so that messages share packets and syncs
//! (journal/decisions/batching.md).

use std::pin::pin;
use std::time::{Duration, UNIX_EPOCH};

use meshvm_core::{Effects, FatalError, Input, PeerMessage, Timestamp};
use rustix::time::ClockId;
use tokio::sync::mpsc::UnboundedReceiver;

use super::Driver;
use super::interruptions::InterruptionMeter;
use crate::NodeError;
use crate::inbox::Event;
use crate::io_runtime::{IoMode, IoRuntime, read_cpu_time};

/// A shorter sleep would save less than it costs.
const SLEEP_DURATION_MIN: Duration = Duration::from_micros(200);
/// A delegate that holds a grant prolongs its round by up to this.
const TURN_EXTENSION_MAX: Duration = Duration::from_millis(40);

impl Driver {
    /// Returns `Ok` after [`Event::Stop`].
    pub(crate) fn run(mut self, runtime: &IoRuntime, receiver: &mut UnboundedReceiver<Event>) -> Result<(), NodeError> {
        let mut next_mode = Some(IoMode::Inline);
        while let Some(mode) = next_mode {
            tracing::debug!("the I/O mode is {mode:?}");
            next_mode = runtime.block_on(mode, self.run_in_mode(mode, runtime, receiver))??;
        }
        Ok(())
    }

    /// Returns the next mode when the load has changed, or `None` after [`Event::Stop`].
    async fn run_in_mode(
        &mut self,
        mode: IoMode,
        runtime: &IoRuntime,
        receiver: &mut UnboundedReceiver<Event>,
    ) -> Result<Option<IoMode>, NodeError> {
        let (mut effects, mut events) = (Effects::default(), Vec::new());
        let mut load_meter = runtime.create_load_meter(mode);
        let mut timer = pin!(tokio::time::sleep_until(self.clock_origin.into()));
        let mut interruption_meter = InterruptionMeter::new(self.read_clock(), read_cpu_time(ClockId::ThreadCPUTime));
        while load_meter.choose_mode(self.node.leads_hot_shard()) == mode {
            self.node.set_clock_origin(UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(self.read_clock().0));
            let round_end = self.read_clock() + self.node.get_batching_delay();
            let mut deadline = self.step_until(round_end, &mut effects, receiver, &mut events).await?;
            let can_sync_inline = self.submit_unless_inline(mode);
            let has_output = !effects.messages.is_empty() || !effects.responses.is_empty();
            self.dispatch_effects(&mut effects)?;
            if can_sync_inline {
                if has_output {
                    // The followers get their entries before this thread blocks.
                    tokio::task::yield_now().await;
                }
                let is_idle = deadline > self.read_clock() && receiver.is_empty();
                let mut log = self.log.0.borrow_mut();
                if is_idle { log.submit_inline() } else { log.submit() }
            }
            let sleep_period = [self.read_clock(), round_end.max(deadline)];
            while round_end - self.read_clock() >= SLEEP_DURATION_MIN {
                if mode == IoMode::Inline {
                    // The socket tasks write this round's messages.
                    tokio::task::yield_now().await;
                }
                // Arriving messages accumulate instead of waking the thread one by one. Only a worker or a finished
                // sync wakes it, so that a commit takes one round.
                if self.node.awaits_urgent_message() {
                    let arrival = tokio::time::timeout_at((self.clock_origin + round_end.0).into(), receiver.recv());
                    events.extend(arrival.await.ok().flatten());
                } else {
                    std::thread::park_timeout(round_end - self.read_clock());
                }
                if self.handle_urgent_messages(receiver, &mut events)? {
                    deadline = self.step_until(round_end, &mut effects, receiver, &mut events).await?;
                    self.submit_due_records();
                    self.dispatch_effects(&mut effects)?;
                }
                events.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
                let is_awaited = |event: &mut Event| {
                    matches!(
                        event,
                        Event::LogSynced(_) | Event::PagesLoaded(_) | Event::PageRequest(..) | Event::TaskFinished(_)
                    )
                };
                if events.iter_mut().any(is_awaited) {
                    let now = self.read_clock();
                    for event in events.extract_if(.., is_awaited) {
                        _ = self.handle_event(now, event)?;
                    }
                    deadline = self.node.step(now, &mut effects)?;
                    self.submit_due_records();
                    self.dispatch_effects(&mut effects)?;
                }
            }
            if deadline > self.read_clock() && receiver.is_empty() && events.is_empty() {
                let deadline = (self.clock_origin + deadline.0).into();
                if timer.deadline() != deadline {
                    timer.as_mut().reset(deadline);
                }
                tokio::select! {
                    biased;
                    event = receiver.recv() => events.extend(event),
                    () = &mut timer => {}
                }
            } else if mode == IoMode::Inline {
                // The runtime polls the sockets at the end of one yield, and runs their tasks during the next.
                tokio::task::yield_now().await;
                tokio::task::yield_now().await;
            }
            // The events keep their permits until they are handled, so producers cannot prolong this round.
            events.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
            let now = self.read_clock();
            let cpu_time = read_cpu_time(ClockId::ThreadCPUTime);
            if let Some(duration) = interruption_meter.finish_round(sleep_period, now, cpu_time) {
                self.node.handle(now, Input::ThreadInterrupted(duration))?;
            }
            if let Some(percent) = self.steal_meter.poll(now, cpu_time, meshvm_procfs::read_busy_and_stolen_time) {
                self.node.handle(now, Input::StealMeasured(percent))?;
            }
            self.measure_memory(now)?;
            self.measure_disk(now)?;
            for event in events.drain(..) {
                if self.handle_event(now, event)?.is_break() {
                    return Ok(None);
                }
            }
            // Entries that a follower has just appended reach the disk while the step runs.
            self.submit_unless_inline(mode);
        }
        Ok(Some(load_meter.choose_mode(self.node.leads_hot_shard())))
    }

    /// Steps once, and again while there is work before `round_end`. Returns the deadline of the next step.
    async fn step_until(
        &mut self,
        round_end: Timestamp,
        effects: &mut Effects,
        receiver: &mut UnboundedReceiver<Event>,
        events: &mut Vec<Event>,
    ) -> Result<Timestamp, FatalError> {
        loop {
            let deadline = self.node.step(self.read_clock(), effects)?;
            if self.send_urgent_messages(effects) {
                tokio::task::yield_now().await;
            }
            let now = self.read_clock();
            if self.node.holds_grant() && now < round_end + TURN_EXTENSION_MAX {
                continue;
            }
            if deadline > now || now >= round_end {
                return Ok(deadline);
            }
            if self.node.awaits_urgent_message() {
                tokio::task::yield_now().await;
                tokio::task::yield_now().await;
                self.handle_urgent_messages(receiver, events)?;
            }
        }
    }

    /// Sends all messages for the peers that have an urgent one, and returns whether there were any.
    fn send_urgent_messages(&mut self, effects: &mut Effects) -> bool {
        let urgent_messages = effects.messages.iter().filter(|(_, message)| message.is_urgent());
        let peers: Vec<_> = urgent_messages.map(|(peer, _)| *peer).collect();
        if !peers.is_empty() {
            self.channels.send(effects.messages.extract_if(.., |(peer, _)| peers.contains(peer)));
        }
        !peers.is_empty()
    }

    /// Handles the messages of the peers that have sent an urgent one, and returns whether there were any. The other
    /// events stay in `events` until the round ends.
    fn handle_urgent_messages(
        &mut self,
        receiver: &mut UnboundedReceiver<Event>,
        events: &mut Vec<Event>,
    ) -> Result<bool, FatalError> {
        if !self.node.awaits_urgent_message() {
            return Ok(false);
        }
        events.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
        let get_urgent_sender = |event: &Event| match event {
            Event::Messages { sender, messages, .. } if messages.iter().any(PeerMessage::is_urgent) => Some(*sender),
            _ => None,
        };
        let (peers, now) = (Vec::from_iter(events.iter().filter_map(get_urgent_sender)), self.read_clock());
        for event in
            events.extract_if(.., |event| matches!(event, Event::Messages { sender, .. } if peers.contains(sender)))
        {
            _ = self.handle_event(now, event)?;
        }
        Ok(!peers.is_empty())
    }

    fn has_due_records(&self) -> bool {
        self.node.get_due_log_end() > self.log.0.borrow().get_submitted_end()
    }

    fn submit_due_records(&self) {
        if self.has_due_records() {
            self.log.0.borrow_mut().submit();
        }
    }

    /// Hands the due records to the log's thread, or keeps them and returns true if this thread may sync them.
    fn submit_unless_inline(&self, mode: IoMode) -> bool {
        let can_sync_inline = mode == IoMode::Inline
            && self.has_due_records()
            && !self.store_thread.is_writing()
            && self.log.0.borrow().can_submit_inline();
        if !can_sync_inline {
            self.submit_due_records();
        }
        can_sync_inline
    }
}
