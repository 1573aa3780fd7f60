//! Jobs with `--inputs URL` (see `meshvm_serializability::sweeps`), whose clients are killed and repeated.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Error, Result};
use meshvm_serializability::sweeps::{SOURCE, SweepJob};
use rand::Rng;
use rand::rngs::SmallRng;
use serde_json::Value;

use crate::clients::Clients;
use crate::undo::{SPIN_COUNT, export_values, import_values, read_output};
use crate::url_exports::add_location;

const PROGRAM_COUNT: usize = 100;
const FILE_COUNT: usize = 3;
const RUN_INTERVAL: Duration = Duration::from_secs(1);
const KILL_DELAY_MAX: Duration = Duration::from_secs(1);

/// Runs jobs until `is_finished` is set, and returns their number, or the first violation.
pub(crate) fn run_url_jobs(clients: &Clients<'_>, mut rng: SmallRng, is_finished: &AtomicBool) -> Result<usize> {
    let ((directory, url), mut job_count) = (add_location(clients, "inputs")?, 0);
    clients.write_lines("url-inputs.py", [SOURCE.to_owned()].into_iter())?;
    while !is_finished.load(Ordering::Relaxed) {
        let name = format!("url-inputs-{job_count}");
        let job = SweepJob::generate(&name, PROGRAM_COUNT, SPIN_COUNT, &mut rng);
        import_values(clients, "url-inputs.jsonl", job.iter_records().collect())?;
        fs_err::create_dir(directory.join(&name))?;
        for file_index in 0..FILE_COUNT {
            let rows = job.iter_input_rows().skip(file_index).step_by(FILE_COUNT).map(|row| format!("{row}\n"));
            fs_err::write(directory.join(format!("{name}/{file_index}.jsonl")), String::from_iter(rows))?;
        }
        let combine_option = if job.combines { " --combine" } else { "" };
        let command = format!("run url-inputs.py --inputs {url}/{name}/ --job-id {name}{combine_option}");
        if clients.is_killing_enabled {
            let kill_delay = rng.random_range(Duration::ZERO..KILL_DELAY_MAX);
            clients.execute::<Value>(&Vec::from_iter(command.split(' ')), Some(kill_delay))?;
        }
        let lines = read_output(clients, &command, 0)?;
        job.check_outcome(&lines, &export_values(clients, &format!("{name}/"))?).map_err(Error::msg)?;
        job_count += 1;
        thread::sleep(RUN_INTERVAL);
    }
    Ok(job_count)
}
