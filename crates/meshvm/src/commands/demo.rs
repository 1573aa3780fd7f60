//! `meshvm demo`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use meshvm_admin::{Machine, choose_node_count};

use crate::benchmark::{Case, Settings};
use crate::exit_code;
use crate::options::GlobalOptions;

const PROGRAM_COUNT_MAX: u64 = 50_000;
const PROGRAM_COUNT_MIN: u64 = 100;
const PROGRAMS_PER_CORE: u64 = 12_500;
/// The generated files, the logs and stores of three replicas and the export, twice over.
const DISK_BYTES_PER_PROGRAM: u64 = 500_000;
/// The state in flight, the client's buffers and the answer check, twice over.
const MEMORY_BYTES_PER_PROGRAM: u64 = 150_000;

/// Runs and verifies a reconciliation job on a temporary cluster that is sized to this machine
#[derive(Args)]
#[command(after_help = "Examples:\n  meshvm demo\n  meshvm demo --programs 2000 --nodes 3")]
pub(crate) struct Arguments {
    /// [default: 50000, or what the cores, the memory and the free disk allow]
    #[arg(long = "programs", value_name = "N")]
    program_count: Option<NonZeroUsize>,
    /// [default: one per core and per GiB of available memory, at least 3]
    #[arg(long = "nodes", value_name = "N")]
    node_count: Option<usize>,
    /// The seed of the generated data [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Create the temporary cluster in DIR [default: $TMPDIR or /tmp]
    #[arg(long, value_name = "DIR")]
    work_directory: Option<PathBuf>,
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    meshvm_admin::clean_up_on_signal()?;
    let Arguments { program_count, node_count, seed, work_directory } = arguments;
    let mut settings = Settings { seed, work_directory, ..Default::default() };
    let machine = Machine::measure(&settings.get_work_directory())?;
    let program_count = program_count.map_or_else(|| choose_program_count(&machine), Ok)?;
    let node_count = node_count.unwrap_or(choose_node_count(&machine));
    eprintln!(
        "{program_count} programs will each audit one invoice: 5 to 40 hops with 4 to 64 KB of state, correcting \
         parcel records on {node_count} nodes."
    );
    (settings.program_count, settings.node_count) = (Some(program_count), Some(node_count));
    let report = Case::Main.run(&settings)?;
    eprintln!("the nodes are stopped and their files removed\n");
    options.print_report(&report)?;
    Ok(exit_code::from_success(report.is_correct()))
}

fn choose_program_count(machine: &Machine) -> Result<NonZeroUsize> {
    let disk_memory_bytes = if machine.is_disk_in_memory { DISK_BYTES_PER_PROGRAM } else { 0 };
    let program_count = PROGRAM_COUNT_MAX
        .min(machine.core_count as u64 * PROGRAMS_PER_CORE)
        .min(machine.free_disk_bytes / DISK_BYTES_PER_PROGRAM)
        .min(machine.available_memory_bytes / (MEMORY_BYTES_PER_PROGRAM + disk_memory_bytes));
    ensure!(
        program_count >= PROGRAM_COUNT_MIN,
        "{} of free disk and {} of available memory are too little for the demo; --work-directory selects another disk",
        ByteSize(machine.free_disk_bytes),
        ByteSize(machine.available_memory_bytes),
    );
    Ok(NonZeroUsize::try_from((program_count - program_count % PROGRAM_COUNT_MIN) as usize)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_scarcest_resource_sets_the_program_count() {
        let choose = |core_count, memory_megabytes: u64, disk_megabytes: u64| {
            let (available_memory_bytes, free_disk_bytes) = (memory_megabytes * 1_000_000, disk_megabytes * 1_000_000);
            let machine = Machine { core_count, available_memory_bytes, free_disk_bytes, is_disk_in_memory: false };
            choose_program_count(&machine).map(usize::from).ok()
        };
        assert_eq!(choose(32, 64_000, 80_000), Some(50_000));
        assert_eq!(choose(2, 64_000, 80_000), Some(25_000));
        assert_eq!(choose(32, 1_500, 80_000), Some(10_000));
        assert_eq!(choose(32, 64_000, 1_000), Some(2_000));
        assert_eq!(choose(32, 64_000, 10), None);
    }
}
