//! A command that runs in the background, and hands its output to Python one event at a time.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use meshvm_client::{OutputFile, RunEnding};
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use serde::Serialize;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinHandle, block_in_place};

use crate::process::{Process, ProcessLocal, wait_for};

pyo3::import_exception!(meshvm, MeshvmError);

/// Ctrl-C must not wait for an unavailable cluster. Without the revocation, the same call is refused.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) fn convert_error(error: impl Into<anyhow::Error>) -> PyErr {
    MeshvmError::new_err(format!("{:#}", error.into()))
}

#[derive(IntoPyObject)]
enum Event {
    /// JSON Lines, as `bytes`.
    Rows(Vec<u8>),
    /// A JSON object with members of the call's summary, as `str`.
    Summary(String),
}

/// An event, and the channel that confirms that Python has handled it.
type Delivery = (Event, oneshot::Sender<()>);

/// How far a run has come.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum RunStage {
    Working,
    /// The cluster may have recorded the delivery of its results.
    Confirming,
    /// Python's confirmation of the current event releases it.
    AwaitingRelease,
}

/// `None` unless the command has started a run.
type SharedRun = Arc<Mutex<Option<(RunEnding, RunStage)>>>;

/// The command's end of a call. A send returns only when Python asks for the next event, so a command never takes rows
/// for delivered that a crash of the caller could still lose.
pub(crate) struct Output(mpsc::Sender<Delivery>, SharedRun);

impl Output {
    pub(crate) fn open_sink(&self, path: Option<&Path>) -> Result<RowSink<'_>> {
        Ok(path
            .map(|path| OutputFile::open(Some(path)).map(Box::new))
            .transpose()?
            .map_or(RowSink::Python(self), RowSink::File))
    }

    pub(crate) async fn send_summary(&self, members: impl Serialize) -> Result<()> {
        self.send_event(Event::Summary(serde_json::to_string(&members)?)).await
    }

    /// Returns a blocking function that lets Python run its pending signal handlers, and tells whether the call is
    /// still open after them.
    pub(crate) fn create_end_check(&self) -> impl FnOnce() -> bool + Clone + Send + 'static {
        let (sender, runtime) = (self.0.downgrade(), tokio::runtime::Handle::current());
        move || {
            sender.upgrade().is_some_and(|sender| {
                runtime.block_on(Self(sender, SharedRun::default()).send_event(Event::Rows(Vec::new()))).is_ok()
            })
        }
    }

    pub(crate) fn set_run_stage(&self, ending: &RunEnding, stage: RunStage) {
        *self.1.lock().unwrap() = Some((ending.clone(), stage));
    }

    /// Returns when Python has closed or dropped the call.
    pub(crate) async fn wait_until_closed(&self) {
        self.0.closed().await;
    }

    async fn send_event(&self, event: Event) -> Result<()> {
        let (sender, confirmation) = oneshot::channel();
        let _ = self.0.send((event, sender)).await;
        confirmation.await.context("the call was closed")
    }
}

/// The destination of a command's rows.
pub(crate) enum RowSink<'a> {
    Python(&'a Output),
    File(Box<OutputFile>),
}

impl RowSink<'_> {
    pub(crate) async fn send_rows(&mut self, json_lines: Vec<u8>) -> Result<()> {
        match self {
            Self::Python(output) => output.send_event(Event::Rows(json_lines)).await,
            Self::File(file) => Ok(block_in_place(|| file.write_block(&json_lines))?),
        }
    }

    pub(crate) fn finish_partial(self) -> Result<()> {
        match self {
            Self::Python(_) => Ok(()),
            Self::File(file) => Ok(block_in_place(|| file.finish_partial())?),
        }
    }

    pub(crate) fn finish(self) -> Result<()> {
        match self {
            Self::Python(_) => Ok(()),
            Self::File(file) => Ok(block_in_place(|| file.finish_durably())?),
        }
    }
}

#[pyclass(module = "meshvm._native")]
pub(crate) struct Call(ProcessLocal<State>);

enum State {
    Running(Running),
    Succeeded,
    /// Reading on is an error, so that truncated output cannot pass for complete.
    Closed,
    /// Like `Closed`, after `discard_results`. Closing the call makes its run resumable again.
    Discarded(Box<RunEnding>),
}

struct Running {
    task: JoinHandle<Result<()>>,
    deliveries: mpsc::Receiver<Delivery>,
    confirmation: Option<oneshot::Sender<()>>,
    run: SharedRun,
}

impl Running {
    async fn read_event(&mut self) -> Result<Option<Event>> {
        if let Some(confirmation) = self.confirmation.take() {
            let _ = confirmation.send(());
        }
        let Some((event, confirmation)) = self.deliveries.recv().await else {
            return (&mut self.task).await?.map(|()| None);
        };
        self.confirmation = Some(confirmation);
        Ok(Some(event))
    }
}

impl Call {
    /// The command runs only on the runtime's threads. The caller's thread would share its random number generator, and
    /// so its job ids, with every forked child.
    pub(crate) fn start<F>(py: Python<'_>, command: impl FnOnce(Output) -> F) -> PyResult<Self>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (sender, deliveries) = mpsc::channel(1);
        let run = SharedRun::default();
        let task = Process::get_current(py)?.runtime.spawn(command(Output(sender, run.clone())));
        Ok(Self(ProcessLocal::new(State::Running(Running { task, deliveries, confirmation: None, run }))))
    }

    /// Returns the command's run if it has reached `stage`.
    fn find_run(&mut self, stage: RunStage) -> Option<RunEnding> {
        let State::Running(running) = self.0.get_mut()? else { return None };
        running.run.lock().unwrap().as_ref().filter(|run| run.1 >= stage).map(|run| run.0.clone())
    }

    fn stop_command(&mut self, py: Python<'_>) -> PyResult<()> {
        if let Some(state @ State::Running(_)) = self.0.get_mut()
            && let State::Running(Running { task, deliveries, confirmation, .. }) =
                std::mem::replace(state, State::Closed)
        {
            drop((deliveries, confirmation));
            if !task.is_finished() {
                let _ = wait_for(py, task)?;
            }
        }
        Ok(())
    }

    /// Waits until the command has failed for its truncated input, and notes in `error` what it has done.
    pub(crate) fn end_after_input_error(&mut self, py: Python<'_>, error: &PyErr) -> PyResult<()> {
        let Some(state) = self.0.get_mut() else { return Ok(()) };
        let State::Running(Running { task, mut deliveries, .. }) = std::mem::replace(state, State::Closed) else {
            return Ok(());
        };
        // After Ctrl-C, the command has only a few seconds.
        if !error.is_instance_of::<PyException>(py) {
            deliveries.close();
        }
        match wait_for(py, task)? {
            Ok(Err(failure)) => error.add_note(py, format!("{failure:#}")),
            _ => Ok(()),
        }
    }
}

fn commit_delivery(py: Python<'_>, run: RunEnding) -> PyResult<()> {
    let task = Process::get_current(py)?.runtime.spawn(async move { run.discard_results().await });
    wait_for(py, task)?.map_err(convert_error)?.map_err(convert_error)
}

#[pymethods]
impl Call {
    /// Confirms the previous event and waits for the next; `None` once the command has succeeded.
    fn read_event(&mut self, py: Python<'_>) -> PyResult<Option<Event>> {
        let state = self.0.get_mut().ok_or_else(|| {
            MeshvmError::new_err("this iterator was created before a fork, and only the parent process can read it")
        })?;
        let running = match state {
            State::Running(running) => running,
            State::Succeeded => return Ok(None),
            State::Closed | State::Discarded(_) => {
                return Err(MeshvmError::new_err("this iterator was closed before its end; repeat the call"));
            }
        };
        let outcome = match wait_for(py, running.read_event()) {
            Ok(outcome) => outcome,
            Err(interruption) => return self.close(py).and(Err(interruption)),
        };
        match outcome {
            Ok(Some(_)) => {}
            Ok(None) => *state = State::Succeeded,
            Err(_) => *state = State::Closed,
        }
        outcome.map_err(convert_error)
    }

    /// Whether the command has succeeded, and the next `read_event` would release its run.
    fn awaits_release(&mut self) -> bool {
        self.find_run(RunStage::AwaitingRelease).is_some()
    }

    /// Ends a run whose programs are all launched, and whose results Python will not read.
    fn discard_results(&mut self, py: Python<'_>) -> PyResult<()> {
        let Some(run) = self.find_run(RunStage::Working) else { return Ok(()) };
        // `close` would revoke a recorded delivery, and the process can be killed before the next commit.
        self.stop_command(py)?;
        if let Some(state) = self.0.get_mut() {
            *state = State::Discarded(run.clone().into());
        }
        commit_delivery(py, run)
    }

    /// Like `discard_results`, but the call can still be read to its end.
    fn record_delivery(&mut self, py: Python<'_>) -> PyResult<()> {
        let Some(State::Running(running)) = self.0.get_mut() else { return Ok(()) };
        let run = match &mut *running.run.lock().unwrap() {
            Some((run, stage @ RunStage::Working)) => {
                *stage = RunStage::Confirming;
                run.clone()
            }
            _ => return Ok(()),
        };
        commit_delivery(py, run).or_else(|error| self.close(py).and(Err(error)))
    }

    /// Stops the command and waits for its end. Dropping the call stops it without waiting.
    fn close(&mut self, py: Python<'_>) -> PyResult<()> {
        let confirmed_run = match self.0.get_mut() {
            Some(State::Discarded(run)) => Some(RunEnding::clone(run)),
            _ => self.find_run(RunStage::Confirming),
        };
        self.stop_command(py)?;
        if let Some(run) = confirmed_run {
            let revocation = async move { tokio::time::timeout(REVOCATION_TIMEOUT, run.revoke_delivery()).await };
            let _ = wait_for(py, Process::get_current(py)?.runtime.spawn(revocation))?;
        }
        Ok(())
    }
}
