//! The Python scripts in `workload/`, for tests. They need a checkout, and `python3` with `greenlet`.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};

use crate::Dataset;

const MISSING_PYTHON_MESSAGE: &str = "this test needs python3 with greenlet: run `python3 -m pip install greenlet`";

pub fn get_workload_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("workload")
}

/// Runs `check_run.py` or `run_reference.py`, which take the same arguments.
pub fn run_python_script(
    script_name: &str,
    program_path: &Path,
    dataset: &Dataset,
    results_path: &Path,
    export_path: &Path,
) -> Result<Output> {
    let mut command = Command::new("python3");
    command.arg("-B").arg(get_workload_directory().join(script_name)).arg("--program").arg(program_path);
    command.arg("--records").arg(&dataset.records_path).arg("--inputs").arg(&dataset.inputs_path);
    command.arg("--results").arg(results_path).arg("--final-records").arg(export_path);
    let output = command.output().context(MISSING_PYTHON_MESSAGE)?;
    ensure!(!String::from_utf8_lossy(&output.stderr).contains("No module named 'greenlet'"), MISSING_PYTHON_MESSAGE);
    Ok(output)
}
