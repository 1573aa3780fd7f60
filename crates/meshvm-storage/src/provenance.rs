//! Tells a data directory from a copy that `cp`, `rsync` or `tar` has made, and from a disk on another host. A block-level
//! copy on the same host looks like the original.
//!
//! `provenance.json` names an empty marker file and its ctime, which no such tool can set. Each start creates another
//! marker, because `rsync` skips a file that has not changed. `chown`, `chmod` and a new hard link change ctimes too. They
//! leave the marker's creation time and mtime, and the log's write stamp (`log/write_stamp.rs`) still matches the log.
//! A log that cannot show that it is current counts as a copy too (`log/rollback.rs`).

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::files::{IoContext, build_write_options, remove_file_if_present, replace_file, sync_directory};
use crate::log::{SYNC_MARKER_FILE, StampState, find_rollback_cause, read_stamp_state};

pub(crate) const PROVENANCE_FILE: &str = "provenance.json";
pub(crate) const MARKER_PREFIX: &str = "marker-";
/// A write sets the mtime and the ctime of a file together, but a file system may read its clock twice.
const WRITE_TIME_TOLERANCE: Duration = Duration::from_millis(10);

/// Checksums of the host's identifiers, by their path. The default has none, and matches every host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostId(BTreeMap<PathBuf, u32>);

impl HostId {
    /// Only root can read the DMI UUID, and a clone may keep the machine id, so this includes the addresses of network cards.
    pub fn read() -> Self {
        let interfaces = fs::read_dir("/sys/class/net").into_iter().flatten().flatten().map(|entry| entry.path());
        let has_permanent_address = |interface: &PathBuf| {
            interface.join("device").exists()
                && fs::read(interface.join("addr_assign_type")).is_ok_and(|kind| kind == b"0\n")
        };
        let addresses = interfaces.filter(has_permanent_address).map(|interface| interface.join("address"));
        let paths =
            ["/sys/class/dmi/id/product_uuid", "/etc/machine-id"].map(PathBuf::from).into_iter().chain(addresses);
        Self(paths.filter_map(|path| fs::read(&path).ok().map(|id| (path, crc32fast::hash(&id)))).collect())
    }

    pub(crate) fn list_identifiers(&self) -> BTreeSet<u32> {
        self.0.values().copied().collect()
    }

    /// Network cards may swap their names at a reboot.
    fn conflicts_with(&self, other: &Self) -> bool {
        let has_identifier = |path: &Path, checksum| {
            other.0.iter().any(|other| (other.0.file_name(), other.1) == (path.file_name(), checksum))
        };
        self.0.iter().any(|(path, checksum)| other.0.contains_key(path) && !has_identifier(path, checksum))
    }
}

#[derive(Serialize, Deserialize)]
struct Provenance {
    marker_name: String,
    marker_change_time: SystemTime,
    /// The marker's creation time and mtime, if the file system has both.
    marker_identity: Option<[SystemTime; 2]>,
    host: HostId,
    /// The verdict must outlast the next write to the log.
    is_copy: bool,
}

/// A directory that may be an old copy, or a current one that was moved.
pub struct CopiedDirectory {
    path: PathBuf,
    host: HostId,
    /// What has shown the copy.
    pub cause: &'static str,
}

impl CopiedDirectory {
    /// Call before the log is opened.
    pub(crate) fn detect(directory: &Path, log_directory: &Path, host: HostId) -> io::Result<Option<Self>> {
        let path = directory.join(PROVENANCE_FILE);
        let provenance = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            content => serde_json::from_slice::<Provenance>(&content.add_context("read", &path)?).ok(),
        };
        let cause = match &provenance {
            Some(provenance) => provenance.find_copy_cause(directory, log_directory, &host),
            None => log_directory.exists().then_some("provenance.json is missing or damaged"),
        };
        let cause = cause.or(find_rollback_cause(log_directory)?);
        let is_recorded = provenance.is_some_and(|provenance| provenance.is_copy == cause.is_some());
        match write_provenance(directory, &host, cause.is_some()) {
            // A node must be able to start on a full disk.
            Err(error) if is_recorded => tracing::warn!("{error}"),
            result => result?,
        }
        Ok(cause.map(|cause| Self { path: directory.to_owned(), host, cause }))
    }

    /// Call once all replicas have caught up.
    pub fn declare_original(self) -> io::Result<()> {
        write_provenance(&self.path, &self.host, false)
    }
}

impl Provenance {
    fn find_copy_cause(&self, directory: &Path, log_directory: &Path, host: &HostId) -> Option<&'static str> {
        let marker = directory.join(&self.marker_name).metadata().ok();
        let is_same_marker =
            self.marker_identity.is_some() && marker.as_ref().and_then(identify_marker) == self.marker_identity;
        let stamp_state = read_stamp_state(log_directory);
        let may_change_ctimes = is_same_marker && stamp_state == StampState::Current;
        // The node only ever writes to this file, whereas `rsync --inplace --times` sets its mtime back.
        let has_restored_time = log_directory.join(SYNC_MARKER_FILE).metadata().is_ok_and(|file| {
            let write_time = file.modified().map(|time| time + WRITE_TIME_TOLERANCE);
            write_time.is_ok_and(|time| get_change_time(&file) > time.max(self.marker_change_time))
        });
        if self.is_copy {
            Some("an earlier start has found that")
        } else if marker.as_ref().map(get_change_time) != Some(self.marker_change_time) && !may_change_ctimes {
            Some("its marker file has another ctime")
        } else if stamp_state == StampState::Copied
            || (has_restored_time && !may_change_ctimes)
            || has_replaced_file(log_directory, Some(self.marker_change_time))
        {
            Some("files of its log were replaced")
        } else {
            self.host.conflicts_with(host).then_some("it was last used on another host")
        }
    }
}

/// `rsync` replaces only the files that differ. Those are then newer than their last modification.
pub(crate) fn has_replaced_file(directory: &Path, verification_time: Option<SystemTime>) -> bool {
    let is_replaced =
        |file: Metadata| file.created().is_ok_and(|time| Some(time) > file.modified().ok().max(verification_time));
    list_file_metadata(directory).any(is_replaced)
}

pub(crate) fn list_file_metadata(directory: &Path) -> impl Iterator<Item = Metadata> {
    directory.read_dir().into_iter().flatten().flatten().filter_map(|file| file.metadata().ok())
}

fn identify_marker(file: &Metadata) -> Option<[SystemTime; 2]> {
    Some([file.created().ok()?, file.modified().ok()?])
}

fn get_change_time(file: &Metadata) -> SystemTime {
    UNIX_EPOCH + Duration::new(file.ctime().try_into().unwrap_or(0), file.ctime_nsec().try_into().unwrap_or(0))
}

/// After a crash at any point, `provenance.json` names a marker that is durable and unchanged.
pub(crate) fn write_provenance(directory: &Path, host: &HostId, is_copy: bool) -> io::Result<()> {
    let marker_name = format!("{MARKER_PREFIX}{:x}", UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos());
    let marker_path = directory.join(&marker_name);
    let marker = build_write_options().open(&marker_path).and_then(|file| file.sync_all().and(file.metadata()));
    let marker = marker.add_context("create", &marker_path)?;
    let (marker_change_time, marker_identity) = (get_change_time(&marker), identify_marker(&marker));
    sync_directory(directory)?;
    let provenance = Provenance { marker_name, marker_change_time, marker_identity, host: host.clone(), is_copy };
    replace_file(directory, PROVENANCE_FILE, &serde_json::to_string(&provenance)?)?;
    for entry in directory.read_dir().add_context("list", directory)? {
        let path = entry?.path();
        if path != marker_path && path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(MARKER_PREFIX))
        {
            remove_file_if_present(&path)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn build_host(identifiers: &[(&str, u32)]) -> HostId {
        HostId(identifiers.iter().map(|&(path, checksum)| (path.into(), checksum)).collect())
    }

    fn run_script(directory: &Path, script: &str) {
        assert!(Command::new("sh").args(["-ec", script]).current_dir(directory).status().unwrap().success())
    }

    fn start_node(directory: &Path, host: HostId) -> Option<CopiedDirectory> {
        CopiedDirectory::detect(directory, &directory.join("wal"), host).unwrap()
    }

    /// Runs the shell `script` beside `node`, which has served after `copy` was taken, and returns the verdict on `node`.
    fn is_copy_after(script: &str, has_restarted: bool) -> bool {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("node");
        let run_script = |script: &str| run_script(root.path(), script);
        run_script("mkdir node");
        assert!(start_node(&directory, HostId::default()).is_none());
        run_script("mkdir node/wal; echo 1 >node/wal/synced; cp -a node copy; sleep 0.05");
        assert!(!has_restarted || start_node(&directory, HostId::default()).is_none());
        run_script(&format!("echo 2 >node/wal/synced; sleep 0.05; {script}"));
        let is_copy = start_node(&directory, HostId::default()).is_some();
        run_script("echo 3 >node/wal/synced");
        let copied_directory = start_node(&directory, HostId::default());
        assert_eq!(copied_directory.is_some(), is_copy, "the verdict has changed after `{script}`");
        copied_directory.into_iter().for_each(|directory| directory.declare_original().unwrap());
        assert!(start_node(&directory, HostId::default()).is_none());
        assert_eq!(directory.read_dir().unwrap().count(), 3, "an earlier marker remains");
        is_copy
    }

    #[test]
    fn copy_is_detected_however_it_is_put_back() {
        for script in [
            "rm -r node; mv copy node",
            "rm -r node; cp -r copy node",
            "cp -r copy/. node",
            "cp -a copy/. node",
            "tar -C copy -c . | tar -C node -x --overwrite",
            "rm node/provenance.json",
            // What `rsync -a` does, with and without `--inplace`.
            "cp -a copy/wal/synced node/wal",
            "rm node/wal/synced; cp -a copy/wal/synced node/wal",
        ] {
            assert_eq!([false, true].map(|has_restarted| is_copy_after(script, has_restarted)), [true; 2], "{script}");
        }
        // `rsync -r --inplace` writes only the files that differ, and keeps no times.
        let script =
            "for name in $(cd copy; find . -type f); do cmp -s copy/$name node/$name || cp copy/$name node/$name; done";
        assert!(is_copy_after(script, true));
    }

    #[test]
    fn directory_that_is_renamed_or_read_is_no_copy() {
        assert!(!is_copy_after("mv node other; cp -a other backup; mv other node; touch node/marker-0", true));
    }

    /// Runs the shell `script` beside `node`, whose log has had a sync right after `copy` was taken from the same process.
    fn is_served_directory_a_copy_after(script: &str) -> bool {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("node");
        run_script(root.path(), "mkdir node");
        assert!(start_node(&directory, HostId::default()).is_none());
        let (sender, syncs) = std::sync::mpsc::channel();
        let replay = crate::LogReplay::open(&directory.join("wal"), 0).unwrap();
        let mut appender = replay.finish(crate::SEGMENT_BYTES, move |result| drop(sender.send(result))).unwrap();
        for script in ["cp -a node copy", "sleep 0.05"] {
            appender.append(b"record", Default::default());
            appender.submit();
            syncs.recv().unwrap().unwrap();
            run_script(root.path(), script);
        }
        drop(appender);
        run_script(root.path(), script);
        start_node(&directory, HostId::default()).is_some()
    }

    const ATTRIBUTE_CHANGES: [&str; 3] = ["chown -R $(id -u) node", "chmod -R g+rw node", "cp -al node links"];

    #[test]
    fn change_of_owner_mode_or_link_count_is_no_copy() {
        for script in ATTRIBUTE_CHANGES {
            assert!(!is_served_directory_a_copy_after(script), "{script}");
        }
    }

    #[test]
    fn copy_of_the_same_process_is_detected_with_or_without_a_change_of_owner() {
        for script in [
            "rm -r node; cp -a copy node",
            "cp -a copy/. node",
            "cp -r copy/. node",
            "tar -C copy -c . | tar -C node -x --overwrite",
            // The stamp was renamed while the copy was being taken.
            "rm copy/wal/.written-*; cp -a copy/. node",
            "rm copy/wal/.written-*; cp -r copy/. node",
            // What `rsync -a --inplace --delete` does.
            "rm node/wal/.written-*; cp -a copy/wal/. node/wal",
            // What `rsync -r --inplace` does, without and with `--delete`.
            "cp -r copy/wal node",
            "rm node/wal/.written-*; cp -r copy/wal node",
            // `*` omits the stamp.
            "cp -r copy/wal/* node/wal",
            "cp -a copy/wal/* node/wal",
            "rm node/wal/*; cp -r copy/wal/* node/wal",
            "rm -r node/wal; mkdir node/wal; cp -r copy/wal/* node/wal",
            "rm node/wal/.written-*; cp -r copy/wal/* node/wal",
            "cp copy/wal/*.log node/wal",
        ] {
            for change in ["true", ATTRIBUTE_CHANGES[0]] {
                assert!(is_served_directory_a_copy_after(&format!("{script}; {change}")), "{script}; {change}");
            }
        }
    }

    fn format_zeroing_script(sectors: &str) -> String {
        format!(
            "for index in {sectors}; do dd if=/dev/zero of=$(echo node/wal/*.log) seek=$index count=1 conv=notrunc status=none; done"
        )
    }

    /// Leaves the stamp of this release, and adds a later one of cluster version 4.
    const VERSION_4_START: &str = "touch node/wal/stamp; sleep 0.02; touch node/wal/synced;
        mv node/wal/stamp node/wal/.written-$(date -r node/wal/synced +%s%N)";

    #[test]
    fn log_without_a_valid_header_counts_as_a_copy() {
        assert!(!is_served_directory_a_copy_after(&format_zeroing_script("0")));
        assert!(!is_served_directory_a_copy_after(&format_zeroing_script("4")));
        assert!(is_served_directory_a_copy_after(&format_zeroing_script("0 4")));
        assert!(is_served_directory_a_copy_after(&format!("{VERSION_4_START}; {}", format_zeroing_script("0"))));
    }

    #[test]
    fn stamp_of_version_4_and_unfinished_segment_are_no_copy() {
        assert!(!is_served_directory_a_copy_after(VERSION_4_START));
        assert!(!is_served_directory_a_copy_after("for name in node/wal/.written-*; do mv $name ${name%-*}; done"));
        assert!(!is_served_directory_a_copy_after("touch node/wal/00000000000000000028.v4.log"));
    }

    #[test]
    fn network_cards_that_swap_their_names_are_the_same_host() {
        let build_cards = |first, second| build_host(&[("eth0/address", first), ("eth1/address", second)]);
        assert!(!build_cards(1, 2).conflicts_with(&build_cards(2, 1)));
        assert!(build_cards(1, 2).conflicts_with(&build_cards(2, 3)));
    }

    #[test]
    fn directory_on_another_host_is_a_copy_unless_a_side_has_no_id() {
        let first_host = build_host(&[("uuid", 1), ("machine-id", 1)]);
        for (host, is_copy) in [
            (build_host(&[("uuid", 2), ("machine-id", 1)]), true),
            (build_host(&[("machine-id", 1), ("address", 2)]), false),
            (HostId::default(), false),
        ] {
            let directory = tempfile::tempdir().unwrap();
            assert!(start_node(directory.path(), first_host.clone()).is_none());
            assert_eq!(start_node(directory.path(), host.clone()).is_some(), is_copy, "{host:?}");
        }
    }
}
