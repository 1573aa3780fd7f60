//! Tables in both directions, through the Arrow PyCapsule interface. It needs no particular Python library.

use std::ffi::CStr;

use arrow_array::ffi_stream::{FFI_ArrowArrayStream, RecordBatchStreamReader};
use arrow_array::{RecordBatch, RecordBatchIterator, RecordBatchReader};
use arrow_schema::ArrowError;
use meshvm_client::{Source, TableKind};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyCapsule, PyIterator};
use tokio::sync::watch;

use crate::call::convert_error;
use crate::process::{Process, wait_for};

pub(crate) const STREAM_METHOD: &str = "__arrow_c_stream__";
const CAPSULE_NAME: &CStr = c"arrow_array_stream";

#[allow(unsafe_code)]
fn open_stream(table: &Bound<'_, PyAny>) -> PyResult<RecordBatchStreamReader> {
    let capsule = table.call_method0(STREAM_METHOD)?.cast_into::<PyCapsule>()?;
    let pointer = capsule.pointer_checked(Some(CAPSULE_NAME))?;
    // SAFETY: By the interface, a capsule with this name holds a valid `ArrowArrayStream`. `capsule` keeps it alive, and
    // `from_raw` leaves a released stream in its place, which the capsule's destructor skips.
    let batches = unsafe { RecordBatchStreamReader::from_raw(pointer.as_ptr().cast()) };
    batches.map_err(convert_error)
}

pub(crate) fn open_table(table: &Bound<'_, PyAny>) -> PyResult<Source> {
    let py = table.py();
    let mut parts = py.import("meshvm._rows")?.call_method1("split_table", (table,))?.try_iter()?;
    let batches = open_stream(&parts.next().expect("`split_table` yields at least one table")?)?;
    let (schema, exit_signal) = (batches.schema(), Process::get_current(py)?.exit_signal.subscribe());
    Ok(Source::from_arrow(
        "the table",
        Box::new(RecordBatchIterator::new(TableReader { batches, parts: parts.unbind(), exit_signal }, schema)),
    ))
}

/// Reading or dropping `batches` may take the GIL, which aborts the process while the interpreter is finalized.
struct TableReader {
    batches: RecordBatchStreamReader,
    /// The tables whose rows follow those of `batches`.
    parts: Py<PyIterator>,
    /// Dropped after `batches`.
    exit_signal: watch::Receiver<bool>,
}

impl Iterator for TableReader {
    type Item = Result<RecordBatch, ArrowError>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if self.exit_signal.has_changed().unwrap_or(true) {
                return Some(Err(ArrowError::CDataInterface("the interpreter is exiting".to_owned())));
            }
            if let Some(batch) = self.batches.next() {
                return Some(batch);
            }
            match Python::attach(|py| self.parts.bind(py).clone().next().map(|part| open_stream(&part?)))? {
                Ok(batches) => self.batches = batches,
                Err(error) => return Some(Err(ArrowError::ExternalError(error.into()))),
            }
        }
    }
}

/// An `atexit` handler that waits for the threads that still read a table, whose call has failed or was interrupted.
#[pyfunction]
pub(crate) fn close_table_readers(py: Python<'_>) -> PyResult<()> {
    let Some(process) = Process::find_current() else { return Ok(()) };
    process.exit_signal.send_replace(true);
    wait_for(py, process.exit_signal.closed())
}

/// Collects JSON Lines, and exports them once as a table.
#[pyclass(module = "meshvm._native")]
pub(crate) struct TableBuilder(Option<meshvm_client::TableBuilder>);

fn create_exported_error() -> PyErr {
    PyValueError::new_err("the table was already exported")
}

#[pymethods]
impl TableBuilder {
    #[new]
    fn new(has_results: bool) -> PyResult<Self> {
        let kind = if has_results { TableKind::Results } else { TableKind::Records };
        Ok(Self(Some(meshvm_client::TableBuilder::new(kind)?)))
    }

    fn write_lines(&mut self, py: Python<'_>, json_lines: &[u8]) -> PyResult<()> {
        let builder = self.0.as_mut().ok_or_else(create_exported_error)?;
        Ok(py.detach(|| builder.write_lines(json_lines))?)
    }

    /// The interface lets a producer ignore `requested_schema`.
    #[pyo3(signature = (requested_schema = None))]
    fn __arrow_c_stream__<'py>(
        &mut self,
        py: Python<'py>,
        requested_schema: Option<Bound<'py, PyAny>>,
    ) -> PyResult<Bound<'py, PyCapsule>> {
        drop(requested_schema);
        let batches = self.0.take().ok_or_else(create_exported_error)?.finish()?;
        PyCapsule::new_with_value(py, FFI_ArrowArrayStream::new(batches), CAPSULE_NAME)
    }
}
