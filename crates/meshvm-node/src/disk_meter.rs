//! Measures the free space of the data directory's file system.

use std::io;
use std::path::PathBuf;

use meshvm_protocol::DiskSpace;
use meshvm_storage::measure_disk_space;

use crate::NodeOptions;

#[derive(Clone)]
pub(crate) struct DiskMeter {
    directory: PathBuf,
    /// See `NodeOptions::free_bytes_file`.
    free_bytes_file: Option<PathBuf>,
}

impl DiskMeter {
    pub(crate) fn new(options: &NodeOptions) -> Self {
        Self { directory: options.data_directory.clone(), free_bytes_file: options.free_bytes_file.clone() }
    }

    pub(crate) fn measure_space(&self) -> io::Result<DiskSpace> {
        let space = measure_disk_space(&self.directory)?;
        let read_limit = |path| std::fs::read_to_string(path).ok()?.trim().parse().ok();
        let free_bytes_max = self.free_bytes_file.as_ref().and_then(read_limit).unwrap_or(u64::MAX);
        Ok(DiskSpace { free_bytes: space.free_bytes.min(free_bytes_max), ..space })
    }
}
