//! Commands of the production client. Each runs in a process of its own, which is paused and interrupted at random.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, LocalBoxFuture, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use meshvm_client::{Client, ClientError, ClientOptions, ScratchDirectory, SortedImportSizes, TaskStream};
use meshvm_protocol::{
    CutRequest, HistoryRequest, JobRequest, OperationRequest, Request, RequestError, Response, ShardId, ShardRequest,
};
use rand::Rng;
use rand::seq::IteratorRandom;
use serde::de::DeserializeOwned;

use super::Context;
use super::process::Process;
use crate::Violation;
use crate::network::ConnectionEnd;
use crate::violation::violation;

/// An idle process has a step after this time, which doubles up to the maximum. Its timers are late by as much.
const IDLE_INTERVAL_MIN: Duration = Duration::from_millis(5);
const IDLE_INTERVAL_MAX: Duration = Duration::from_millis(40);
const PAUSE_PROBABILITY: f64 = 0.15;
/// Longer than the silence after which a client is presumed dead.
const PAUSE_DURATION_MAX: Duration = Duration::from_secs(4);
/// Long enough for another command to run.
const SHORT_PAUSE_DURATION_MAX: Duration = Duration::from_millis(500);
const KILL_PROBABILITY: f64 = 0.4;
const TIMEOUT_PROBABILITY: f64 = 0.1;
const SHORT_REQUEST_TIMEOUT_MAX: Duration = Duration::from_secs(1);
/// Of the attempts of one repeated command.
const INTERRUPTION_COUNT_MAX: u32 = 3;
/// The simulation reports a stall long before.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3600);
pub(super) const CUT_TIMEOUT: Duration = Duration::from_secs(6);
const ADDRESS_COUNT_MAX: usize = 7;

/// Gets each request to a shard when it is sent, and again with its response.
pub(super) type Observer<'a> = &'a dyn Fn(ShardId, &ShardRequest, Option<&Response>);

type Main<'a> = LocalBoxFuture<'a, Result<(), ClientError>>;

/// See the methods of [`Command`] that have these names.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Policy {
    Run,
    Attempt,
    Repeat,
}

pub(super) struct Command<'a> {
    pub(super) context: &'a Context,
    /// For traces and violations.
    pub(super) name: String,
    pub(super) options: ClientOptions,
    pub(super) observer: Option<Observer<'a>>,
    /// Returns the time until which the process is paused before it sends a request.
    pub(super) get_send_time: &'a dyn Fn(&ShardRequest) -> Duration,
    pub(super) pause_probability: f64,
    /// By how much the time of day of its processes is wrong.
    pub(super) clock_lead: Duration,
}

/// A command that has failed. `?` turns it into a violation.
#[derive(Debug)]
pub(super) struct CommandError {
    name: String,
    pub(super) cause: ClientError,
}

impl From<CommandError> for Violation {
    fn from(CommandError { name, cause }: CommandError) -> Self {
        match is_loss(&cause) {
            true => violation!(NoLossIsReported, "`{name}` failed: {cause}"),
            false => violation!(CommandsKeepPromises, "`{name}` failed: {cause}"),
        }
    }
}

fn is_loss(error: &ClientError) -> bool {
    match error {
        // This variant is also the error of a malformed or unexpected response, which no loss excuses.
        ClientError::InvalidResponse(message) => message.contains("has lost results or launches"),
        ClientError::RowsLost(_) | ClientError::Refused(RequestError::FeedCursorExpired(_)) => true,
        ClientError::ImportFailed { cause, .. } => is_loss(cause),
        _ => false,
    }
}

/// Whether `error` says only that the cluster or the client was silent for too long, or that a disk was full.
pub(super) fn is_timeout(error: &ClientError) -> bool {
    match error {
        ClientError::Unreachable { .. } | ClientError::ShardUnavailable { .. } | ClientError::CutTimeout(_) => true,
        ClientError::Refused(RequestError::CutClosed(_) | RequestError::DiskFull(_)) => true,
        ClientError::ImportFailed { cause, .. } => is_timeout(cause),
        ClientError::OperationFailed { error: Some(error), .. } => {
            error.contains(crate::object_store::INJECTED_FAILURE)
        }
        _ => false,
    }
}

/// Reads a stream of blocks of JSON lines to its end.
pub(super) async fn collect_lines<T: DeserializeOwned>(mut blocks: TaskStream<Vec<u8>>) -> Result<Vec<T>, ClientError> {
    let mut lines = Vec::new();
    while let Some(block) = blocks.next().await? {
        lines.extend(parse_lines(&block)?);
    }
    Ok(lines)
}

pub(super) fn parse_lines<T: DeserializeOwned>(block: &[u8]) -> Result<Vec<T>, ClientError> {
    let lines = serde_json::Deserializer::from_slice(block).into_iter().collect::<Result<_, _>>();
    lines.map_err(|error| ClientError::InvalidResponse(format!("the client has written an invalid line: {error}")))
}

fn hide_full_disk(response: Response) -> Response {
    let Response::Error(RequestError::DiskFull(full_disk)) = response else { return response };
    Response::Error(RequestError::Busy { reason: full_disk.to_string(), retry_after_ms: 100, progress: None })
}

fn find_shard_request(request: &mut Request) -> Option<(ShardId, &mut ShardRequest)> {
    match request {
        Request::Shard(shard, request) | Request::Forward(_, shard, request) => Some((
            *shard,
            match request {
                ShardRequest::Fenced(fenced) => &mut fenced.request,
                ShardRequest::InFounding(_, request) => request,
                request => request,
            },
        )),
        _ => None,
    }
}

impl Context {
    /// Half of these commands sort their rows, however few. The runs and parts grow with `row_count`, which bounds their number.
    /// The temporary directory of about a fifth becomes full.
    pub(super) fn prepare_import(&self, name: impl Into<String>, row_count: usize) -> Command<'_> {
        let scale_bits = (row_count / 128).max(1).ilog2();
        let (mut command, random) = (self.prepare_command(name), &mut self.get_scheduler().random);
        command.options.sorted_import = SortedImportSizes {
            input_bytes_min: if random.random() { 0 } else { u64::MAX },
            run_bytes_max: 1 << (random.random_range(8..20) + scale_bits),
            sort_buffer_bytes: 1 << random.random_range(6..16),
            part_bytes: 1 << (random.random_range(6..16) + scale_bits),
            file_bytes_min: 0,
        };
        let SortedImportSizes { run_bytes_max, part_bytes, .. } = command.options.sorted_import;
        if part_bytes.ilog2() % 4 == 0 {
            let write_count_max = run_bytes_max.ilog2() as usize % 6;
            command.options.scratch_directory = ScratchDirectory::create_with_write_limit(write_count_max);
        }
        command
    }

    pub(super) fn prepare_command(&self, name: impl Into<String>) -> Command<'_> {
        let options = ClientOptions {
            request_timeout: REQUEST_TIMEOUT,
            cut_timeout: CUT_TIMEOUT,
            gateway_count: self.uses_gateways.then_some(1 + self.map.members.len() / 16),
            ..ClientOptions::default()
        };
        Command {
            context: self,
            name: name.into(),
            options,
            observer: None,
            get_send_time: &|_| Duration::ZERO,
            pause_probability: PAUSE_PROBABILITY,
            clock_lead: Duration::ZERO,
        }
    }

    /// Returns the number of the request after which a client fault begins. Short commands are as likely to get one as
    /// long ones.
    fn draw_fault_position(&self, probability: f64) -> Option<u32> {
        let random = &mut self.get_scheduler().random;
        let position_max = 4 << random.random_range(0..6);
        (self.has_client_faults && random.random_bool(probability)).then(|| random.random_range(2..=position_max))
    }

    /// Changes the sizes in `request`, so that small jobs and partitions reach the code for large ones.
    fn scale_request(&self, request: &mut ShardRequest) {
        let random = &mut self.get_scheduler().random;
        match request {
            ShardRequest::Jobs(JobRequest::Launch { planned_count, .. }) => *planned_count = self.planned_count,
            ShardRequest::Jobs(JobRequest::History(HistoryRequest::Undo(undo))) => {
                undo.page_bytes = [1, 1500, undo.page_bytes][random.random_range(0..3)]
            }
            ShardRequest::Operations(OperationRequest::Cut(_, CutRequest::Read { limit, .. })) => {
                *limit = Some(random.random_range(1..=200))
            }
            _ => {}
        }
    }

    /// Returns the addresses that a user would pass to a client.
    pub(super) fn choose_addresses(&self) -> Vec<String> {
        let (map, random) = (self.latest_map.borrow(), &mut self.get_scheduler().random);
        let mut members = map.members.values().choose_multiple(random, ADDRESS_COUNT_MAX);
        let first_index = random.random_range(0..members.len());
        members.rotate_left(first_index);
        members.into_iter().map(|member| member.address.clone()).collect()
    }
}

impl<'a> Command<'a> {
    pub(super) fn with_observer(self, observer: Observer<'a>) -> Self {
        Self { observer: Some(observer), ..self }
    }

    /// Runs `main` to its end. Dropping the future kills the process.
    pub(super) async fn run<T>(&self, main: impl AsyncFn(Client) -> Result<T, ClientError>) -> Result<T, CommandError> {
        Ok(self.collect_output(Policy::Run, main).await?.expect("the process is not interrupted"))
    }

    /// Returns `None` if the process is killed, or gives up after a timeout.
    pub(super) async fn attempt<T>(
        &self,
        main: impl AsyncFn(Client) -> Result<T, ClientError>,
    ) -> Result<Option<T>, CommandError> {
        self.collect_output(Policy::Attempt, main).await
    }

    /// Runs `main` again after each interruption, as a scheduler would.
    pub(super) async fn repeat<T>(
        &self,
        main: impl AsyncFn(Client) -> Result<T, ClientError>,
    ) -> Result<T, CommandError> {
        Ok(self.collect_output(Policy::Repeat, main).await?.expect("the last attempt has succeeded"))
    }

    /// Erases the type of `main`, so that the rest is compiled once.
    async fn collect_output<T>(
        &self,
        policy: Policy,
        main: impl AsyncFn(Client) -> Result<T, ClientError>,
    ) -> Result<Option<T>, CommandError> {
        let (output, main) = (Cell::new(None), &main);
        let store_output = |value| output.set(Some(value));
        Box::pin(self.run_attempts(policy, &|client| Box::pin(main(client).map_ok(store_output)))).await?;
        Ok(output.take())
    }

    async fn run_attempts<'b>(&self, policy: Policy, main: &dyn Fn(Client) -> Main<'b>) -> Result<(), CommandError> {
        let context = self.context;
        for attempt_index in 0..if policy == Policy::Repeat { u32::MAX } else { 1 } {
            let (mut options, mut kill_position) = (self.options.clone(), None);
            let may_fail = policy != Policy::Run && attempt_index < INTERRUPTION_COUNT_MAX;
            if may_fail {
                kill_position = context.draw_fault_position(KILL_PROBABILITY);
                if context.has_client_faults && context.draw_bool(TIMEOUT_PROBABILITY) {
                    options.request_timeout = context.get_scheduler().draw_duration(SHORT_REQUEST_TIMEOUT_MAX);
                }
            }
            let addresses = context.choose_addresses();
            let process = Box::pin(async { main(Client::connect(&addresses, options).await?).await });
            let Some(outcome) = self.run_process(kill_position, may_fail, process).await else { continue };
            context.get_scheduler().trace_event(format_args!("EXIT `{}`: {outcome:?}", self.name));
            match outcome {
                // Some commands have a timeout of their own, so this may also follow the last interruption.
                Err(cause) if policy != Policy::Run && is_timeout(&cause) => context.count_event("client timeouts"),
                outcome => return outcome.map_err(|cause| CommandError { name: self.name.clone(), cause }),
            }
        }
        Ok(())
    }

    /// Returns `None` if the process is killed, which happens once it has sent `kill_position` requests. Unless it
    /// `may_fail`, it takes the refusal of a full disk for `Busy`.
    pub(super) async fn run_process(
        &self,
        kill_position: Option<u32>,
        may_fail: bool,
        mut main: Main<'_>,
    ) -> Option<Result<(), ClientError>> {
        let context = self.context;
        let process = Process::start(context.get_time(), self.clock_lead, context.get_scheduler().random.random());
        let mut pause_position = context.draw_fault_position(self.pause_probability);
        let (mut calls, mut responses) = (FuturesUnordered::new(), Vec::new());
        let (mut request_count, mut idle_interval) = (0, IDLE_INTERVAL_MIN);
        context.count_event("client processes");
        context.get_scheduler().trace_event(format_args!("COMMAND `{}`", self.name));
        loop {
            let output = process.run_step(context.get_time(), std::mem::take(&mut responses), main.as_mut());
            for (call, connection, mut request) in process.take_requests() {
                let send_time = find_shard_request(&mut request).map(|(_, request)| (self.get_send_time)(request));
                if let Some(time) = send_time.filter(|&time| time > context.get_time()) {
                    context.sleep_until(time).await;
                }
                calls.push(self.send_request(connection, request).map(move |response| {
                    (call, response.map(|response| if may_fail { response } else { hide_full_disk(response) }))
                }));
                (request_count, idle_interval) = (request_count + 1, IDLE_INTERVAL_MIN);
                if output.is_none() && kill_position == Some(request_count) {
                    context.count_event("client kills");
                    context.get_scheduler().trace_event(format_args!("KILL `{}`", self.name));
                    return None;
                }
            }
            if output.is_some() {
                return output;
            }
            if pause_position.take_if(|position| *position <= request_count).is_some() {
                context.count_event("client pauses");
                context.get_scheduler().trace_event(format_args!("PAUSE `{}`", self.name));
                context
                    .sleep_randomly(if context.draw_bool(0.3) { PAUSE_DURATION_MAX } else { SHORT_PAUSE_DURATION_MAX })
                    .await;
            }
            let tick = pin!(context.sleep_until(process.get_time() + idle_interval));
            idle_interval = IDLE_INTERVAL_MAX.min(2 * idle_interval);
            match select(calls.next(), tick).await {
                Either::Left((Some(response), _)) => {
                    responses.push(response);
                    idle_interval = IDLE_INTERVAL_MIN;
                }
                Either::Left((None, tick)) => tick.await,
                Either::Right(_) => {}
            }
            if context.get_time() < process.get_time() {
                context.sleep_until(process.get_time()).await;
            }
            responses.extend(std::iter::from_fn(|| calls.next().now_or_never().flatten()));
        }
    }

    /// Sends `request` at once. The future yields `None` if the connection is reset.
    fn send_request(&self, connection: ConnectionEnd, mut request: Request) -> impl Future<Output = Option<Response>> {
        let context = self.context;
        find_shard_request(&mut request).into_iter().for_each(|(_, request)| context.scale_request(request));
        self.observe_request(&mut request, None);
        let encoded = postcard::to_stdvec(&request).expect("a request is serializable");
        context.history.borrow_mut().client_requests.push(encoded.clone());
        let completion = context.network.get().send_on_connection(&mut context.get_scheduler(), connection, encoded);
        completion.map(move |response| {
            let response = response.ok()??;
            self.observe_request(&mut request, Some(&response));
            if let Some((_, request)) = find_shard_request(&mut request) {
                context.history.borrow_mut().operations.observe_response(request, &response);
            }
            if let Request::Shard(shard, request) | Request::Forward(_, shard, request) = &request
                && !matches!(response, Response::Error(_))
            {
                context.delay_request(*shard, request);
            }
            Some(response)
        })
    }

    fn observe_request(&self, request: &mut Request, response: Option<&Response>) {
        if let Some((observe, (shard, request))) = self.observer.zip(find_shard_request(request)) {
            observe(shard, request, response);
        }
    }
}
