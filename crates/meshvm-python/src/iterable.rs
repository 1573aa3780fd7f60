//! An iterable of Python rows as JSON Lines.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use meshvm_client::{FormatError, Source};
use meshvm_document::{NESTING_DEPTH_MAX, write_json_string};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use serde::Serialize;
use tokio::sync::Notify;

use crate::process::wait_for;

const BLOCK_BYTES: usize = 512 << 10;
const QUEUED_BLOCK_COUNT_MAX: usize = 16;
/// How long a row waits for further rows to fill its block.
const FLUSH_DELAY: Duration = Duration::from_millis(300);

/// A row is queued as soon as it is encoded, so neither a slow iterable nor an exception can withhold it.
#[derive(Default)]
struct RowQueue {
    state: Mutex<QueueState>,
    has_block: Condvar,
    has_capacity: Notify,
}

#[derive(Default)]
struct QueueState {
    full_blocks: VecDeque<Vec<u8>>,
    last_block: Vec<u8>,
    /// Whether the iterable was read to its end.
    is_complete: bool,
    /// Whether either end of the queue was dropped.
    is_closed: bool,
}

struct QueueEnd(Arc<RowQueue>);

impl QueueEnd {
    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.0.state.lock().unwrap()
    }

    fn receive_block(&self) -> Option<Result<Vec<u8>, FormatError>> {
        let is_waiting = |state: &mut QueueState| state.full_blocks.is_empty() && !state.is_closed;
        let (mut state, _) = self.0.has_block.wait_timeout_while(self.lock_state(), FLUSH_DELAY, is_waiting).unwrap();
        let block = state.full_blocks.pop_front().unwrap_or_else(|| std::mem::take(&mut state.last_block));
        self.0.has_capacity.notify_one();
        if !block.is_empty() || !state.is_closed {
            return Some(Ok(block));
        }
        (!state.is_complete)
            .then(|| Err(FormatError::InvalidArgument("the iterable was not read to its end".to_owned())))
    }

    /// Returns false if the command has stopped reading.
    async fn wait_for_capacity(&self) -> bool {
        let is_full = |state: &QueueState| state.full_blocks.len() >= QUEUED_BLOCK_COUNT_MAX && !state.is_closed;
        while is_full(&self.lock_state()) {
            self.0.has_capacity.notified().await;
        }
        !self.lock_state().is_closed
    }
}

impl Drop for QueueEnd {
    fn drop(&mut self) {
        self.lock_state().is_closed = true;
        self.0.has_block.notify_one();
        self.0.has_capacity.notify_one();
    }
}

/// Feeds a [`Source`] from the caller's thread, to which a database cursor may be bound.
pub(crate) struct RowSender(QueueEnd);

impl RowSender {
    pub(crate) fn new() -> (Self, Source) {
        let queue = Arc::<RowQueue>::default();
        let receiver = QueueEnd(queue.clone());
        let blocks = std::iter::from_fn(move || receiver.receive_block());
        (Self(QueueEnd(queue)), Source::from_json_blocks("the iterable", blocks))
    }

    /// Returns early if the command stops reading, and leaves the error to the command. If `rows` raises an exception,
    /// the rows before it are sent.
    pub(crate) fn send_rows(self, rows: &Bound<'_, PyAny>) -> PyResult<()> {
        let (py, sender) = (rows.py(), &self.0);
        let mut encoder = Encoder { output: Vec::new(), fallback: py.import("meshvm._rows")? };
        for row in rows.try_iter()? {
            encoder.write_value(&row?, 0)?;
            encoder.output.push(b'\n');
            let mut state = sender.lock_state();
            state.last_block.append(&mut encoder.output);
            if state.last_block.len() >= BLOCK_BYTES || state.is_closed {
                let block = std::mem::replace(&mut state.last_block, Vec::with_capacity(BLOCK_BYTES + BLOCK_BYTES / 4));
                state.full_blocks.push_back(block);
                drop(state);
                sender.0.has_block.notify_one();
                py.check_signals()?;
                if !wait_for(py, sender.wait_for_capacity())? {
                    return Ok(());
                }
            }
        }
        sender.lock_state().is_complete = true;
        Ok(())
    }
}

/// Encodes the built-in types itself, and leaves all else to `json.dumps`.
struct Encoder<'py> {
    output: Vec<u8>,
    fallback: Bound<'py, PyModule>,
}

impl<'py> Encoder<'py> {
    fn write_value(&mut self, value: &Bound<'py, PyAny>, depth: usize) -> PyResult<()> {
        // The row itself is not a level of its values.
        if depth > NESTING_DEPTH_MAX + 1 {
            let message = format!("a value contains itself or is nested more than {NESTING_DEPTH_MAX} levels deep");
            return Err(PyValueError::new_err(message));
        }
        if let Ok(text) = value.cast_exact::<PyString>() {
            write_json_string(text.to_str()?, &mut self.output);
        } else if value.is_exact_instance_of::<PyInt>()
            && let Ok(number) = value.extract::<i64>()
        {
            self.write_scalar(number);
        } else if let Ok(dict) = value.cast_exact::<PyDict>() {
            self.write_dict(dict, depth + 1)?;
        } else if let Ok(list) = value.cast_exact::<PyList>() {
            self.write_array(list.iter(), depth + 1)?;
        } else if let Ok(number) = value.cast_exact::<PyFloat>()
            && number.value().is_finite()
        {
            self.write_scalar(number.value());
        } else if let Ok(flag) = value.cast_exact::<PyBool>() {
            self.write_scalar(flag.is_true());
        } else if value.is_none() {
            self.write_scalar(());
        } else if let Ok(tuple) = value.cast_exact::<PyTuple>() {
            self.write_array(tuple.iter(), depth + 1)?;
        } else {
            self.write_with_fallback("encode_value", value)?;
        }
        Ok(())
    }

    fn write_dict(&mut self, dict: &Bound<'py, PyDict>, depth: usize) -> PyResult<()> {
        let length = dict.len();
        self.output.push(b'{');
        for (index, (key, value)) in dict.iter().take(length).enumerate() {
            if index > 0 {
                self.output.push(b',');
            }
            match key.cast::<PyString>() {
                Ok(text) => write_json_string(text.to_str()?, &mut self.output),
                Err(_) => self.write_with_fallback("encode_key", &key)?,
            }
            self.output.push(b':');
            self.write_value(&value, depth)?;
            // The fallback runs Python code, and PyO3's iterator would panic.
            if dict.len() != length {
                return Err(PyValueError::new_err("a dict changed size while it was being encoded"));
            }
        }
        self.output.push(b'}');
        Ok(())
    }

    fn write_array(&mut self, items: impl Iterator<Item = Bound<'py, PyAny>>, depth: usize) -> PyResult<()> {
        self.output.push(b'[');
        for (index, item) in items.enumerate() {
            if index > 0 {
                self.output.push(b',');
            }
            self.write_value(&item, depth)?;
        }
        self.output.push(b']');
        Ok(())
    }

    fn write_scalar(&mut self, value: impl Serialize) {
        serde_json::to_writer(&mut self.output, &value).expect("writing a scalar to a Vec cannot fail");
    }

    fn write_with_fallback(&mut self, function_name: &str, value: &Bound<'py, PyAny>) -> PyResult<()> {
        let json = self.fallback.call_method1(function_name, (value,))?;
        self.output.extend_from_slice(json.extract::<&str>()?.as_bytes());
        Ok(())
    }
}
