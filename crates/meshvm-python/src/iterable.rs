//! An iterable of Python rows as JSON Lines.

use meshvm_client::{ClientError, Source};
use meshvm_document::{NESTING_DEPTH_MAX, write_json_string};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use serde::Serialize;
use tokio::sync::mpsc;

use crate::process::wait_for;

const BLOCK_BYTES: usize = 512 << 10;
const QUEUED_BLOCK_COUNT_MAX: usize = 16;

/// `None` is the end of the rows. A channel that closes without it is a read error.
type Block = Option<Vec<u8>>;

/// Feeds a [`Source`] from the caller's thread, to which a database cursor may be bound.
pub(crate) struct RowSender(mpsc::Sender<Block>);

impl RowSender {
    pub(crate) fn new() -> (Self, Source) {
        let (sender, mut receiver) = mpsc::channel(QUEUED_BLOCK_COUNT_MAX);
        let create_error = || ClientError::InvalidArgument("the iterable was not read to its end".to_owned());
        let blocks = std::iter::from_fn(move || receiver.blocking_recv().ok_or_else(create_error).transpose());
        (Self(sender), Source::from_json_blocks("the iterable", blocks))
    }

    /// Returns early if the command stops reading, and leaves the error to the command. If `rows` raises an exception,
    /// the rows before it are sent.
    pub(crate) fn send_rows(self, rows: &Bound<'_, PyAny>) -> PyResult<()> {
        let py = rows.py();
        let send_block = |block| wait_for(py, self.0.send(block)).map(|outcome| outcome.is_ok());
        let mut encoder = Encoder { output: Vec::new(), fallback: py.import("meshvm._rows")? };
        for row in rows.try_iter()? {
            let row_start = encoder.output.len();
            if let Err(error) = row.and_then(|row| encoder.write_value(&row, 0)) {
                encoder.output.truncate(row_start);
                return send_block(Some(encoder.output)).and(Err(error));
            }
            encoder.output.push(b'\n');
            if encoder.output.len() >= BLOCK_BYTES {
                py.check_signals()?;
                let block = std::mem::replace(&mut encoder.output, Vec::with_capacity(BLOCK_BYTES + BLOCK_BYTES / 4));
                if !send_block(Some(block))? {
                    return Ok(());
                }
            }
        }
        send_block(Some(encoder.output))?;
        send_block(None).map(drop)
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
