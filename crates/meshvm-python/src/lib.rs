//! `meshvm._native`, the extension module behind the Python client.
//!
//! Python turns each method call into the arguments of a command, which are parsed with the definitions that the
//! command line uses. So a new option needs no code here, and a new command needs a variant in `commands`.
//!
//! | Module | Responsibility |
//! |---|---|
//! | `commands`, `run` | What each call does |
//! | `call` | Its background task, and the events that Python reads |
//! | `connection` | The cluster connections of one Python client |
//! | `process` | The runtime, the GIL, signals, warnings and forks |
//! | `iterable` | Rows from Python objects |
//! | `tables` | Rows from and to Arrow tables |

mod call;
mod commands;
mod connection;
mod iterable;
mod process;
mod run;
mod tables;

use std::ffi::OsString;
use std::sync::Arc;

use pyo3::prelude::*;
use pyo3::types::{PyTuple, PyType};

use crate::call::Call;
use crate::commands::Command;
use crate::connection::{Connection, Settings};
use crate::iterable::RowSender;
use crate::process::ProcessLocal;

#[pyclass(module = "meshvm._native")]
struct ConnectionCache(Option<ProcessLocal<Arc<Connection>>>);

#[pymethods]
impl ConnectionCache {
    #[new]
    fn new() -> Self {
        Self(None)
    }

    /// A pickled client connects again.
    fn __reduce__<'py>(&self, py: Python<'py>) -> (Bound<'py, PyType>, Bound<'py, PyTuple>) {
        (py.get_type::<Self>(), PyTuple::empty(py))
    }

    /// `rows` replaces the file that the command would read.
    fn start_call(
        cache: &Bound<'_, Self>,
        settings: Settings,
        arguments: Vec<OsString>,
        rows: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Call> {
        let command = Command::parse_arguments(arguments)?;
        let (sender, source) = match rows {
            Some(table) if table.hasattr(tables::STREAM_METHOD)? => (None, Some(tables::open_table(table)?)),
            _ => rows.map(|_| RowSender::new()).unzip(),
        };
        let connection = cache.try_borrow_mut()?.get_connection(settings);
        let mut call = Call::start(cache.py(), |output| async move {
            command.execute(&connection, source, &output).await.inspect_err(|_| connection.reset())
        })?;
        if let Some((sender, rows)) = sender.zip(rows)
            && let Err(error) = sender.send_rows(rows)
        {
            return call.end_after_input_error(cache.py(), &error).and(Err(error));
        }
        Ok(call)
    }
}

impl ConnectionCache {
    /// Replaces the cached connection after a fork or a change of `settings`.
    fn get_connection(&mut self, settings: Settings) -> Arc<Connection> {
        match self.0.as_mut().and_then(ProcessLocal::get_mut) {
            Some(connection) if connection.settings == settings => connection.clone(),
            _ => {
                let connection = Arc::new(Connection::new(settings));
                self.0 = Some(ProcessLocal::new(connection.clone()));
                connection
            }
        }
    }
}

#[pymodule(name = "_native", gil_used = true)]
fn initialize_module(module: &Bound<'_, PyModule>) -> PyResult<()> {
    process::install_subscriber();
    module
        .py()
        .import("atexit")?
        .call_method1("register", (wrap_pyfunction!(tables::close_table_readers, module)?,))?;
    module.add_class::<ConnectionCache>()?;
    module.add_class::<tables::TableBuilder>()?;
    module.add_class::<Call>()
}
