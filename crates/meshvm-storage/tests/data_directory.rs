//! A data directory serves one node of one cluster, and one process at a time.

use std::fs;

use meshvm_protocol::{ClusterId, ClusterMap, Member, NodeId};
use meshvm_storage::{DataDirectory, LogReplay, NodeMetadata, SEGMENT_BYTES, Store, is_locked, read_metadata};
use tempfile::TempDir;

fn build_metadata(cluster: u64, host: &str, shard_count: u32) -> NodeMetadata {
    let members = (1..=3).map(|port| Member { address: format!("{host}:{port}"), failure_domain: port.to_string() });
    let map = ClusterMap::new(ClusterId(cluster), members.collect(), Some(shard_count)).unwrap();
    NodeMetadata { format_version: 1, node: NodeId(1), map }
}

#[test]
fn other_identities_and_a_second_start_are_refused() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("cluster/node");
    let assert_refused = |metadata, expected: &str| {
        let message = DataDirectory::open(&path, metadata).err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    };
    let metadata = build_metadata(5, "a", 4);
    let opened = DataDirectory::open(&path, metadata.clone()).unwrap();
    assert!(is_locked(&path));
    assert_refused(metadata.clone(), "in use");
    drop(opened);
    assert!(!is_locked(&path));
    assert_refused(build_metadata(6, "a", 4), "cluster 5, not to cluster 6");
    assert_refused(build_metadata(5, "a", 8), "shard count");
    assert_refused(NodeMetadata { node: NodeId(2), ..metadata.clone() }, "node 1, not to node 2");

    DataDirectory::open(&path, build_metadata(5, "b", 4)).unwrap();
    assert_eq!(read_metadata(&path).unwrap(), Some(build_metadata(5, "b", 4)));

    // A migration that crashed has left a partial temporary file.
    fs::write(path.join("node.tmp"), "{").unwrap();
    DataDirectory::open(&path, NodeMetadata { format_version: 2, ..metadata.clone() }).unwrap();
    assert_refused(metadata, "has format version 2");
}

#[test]
fn data_without_readable_metadata_is_moved_aside() {
    let directory = TempDir::new().unwrap();
    let open = || DataDirectory::open(directory.path(), build_metadata(5, "a", 4)).unwrap();
    let metadata_path = directory.path().join("node.json");
    fs::create_dir(open().log_path()).unwrap();
    fs::write(&metadata_path, "{").unwrap();
    fs::create_dir(open().log_path()).unwrap();
    fs::remove_file(&metadata_path).unwrap();
    assert!(!open().log_path().exists());
    assert!(["damaged-1/wal", "damaged-2/wal", "node.json"].iter().all(|name| directory.path().join(name).exists()));
}

#[test]
fn metadata_with_other_fields_is_refused_and_the_data_stays() {
    let directory = TempDir::new().unwrap();
    let open = || DataDirectory::open(directory.path(), build_metadata(5, "a", 4));
    fs::create_dir(open().unwrap().log_path()).unwrap();
    fs::write(directory.path().join("node.json"), r#"{"format_version": 1}"#).unwrap();
    assert!(open().err().unwrap().to_string().contains("missing field `node`"));
    assert!(directory.path().join("wal").exists());
}

#[test]
fn every_flipped_bit_of_the_metadata_is_reported_as_damage() {
    let directory = TempDir::new().unwrap();
    let metadata = NodeMetadata { format_version: 3, ..build_metadata(5, "a", 1) };
    let open = || DataDirectory::open(directory.path(), metadata.clone()).unwrap();
    fs::create_dir(open().log_path()).unwrap();
    let path = directory.path().join("node.json");
    let content = fs::read(&path).unwrap();
    for bit_index in 0..content.len() * 8 {
        let mut damaged = content.clone();
        damaged[bit_index / 8] ^= 1 << (bit_index % 8);
        std::io::Write::write_all(&mut fs::File::options().write(true).open(&path).unwrap(), &damaged).unwrap();
        let is_reported = read_metadata(directory.path()).is_err_and(|error| meshvm_storage::is_corruption(&error));
        assert!(is_reported, "{}", String::from_utf8_lossy(&damaged));
    }
    fs::write(&path, String::from_utf8(content).unwrap().replace(r#""version":0"#, r#""version":1"#)).unwrap();
    assert!(!open().log_path().exists());
    assert_eq!(read_metadata(directory.path()).unwrap(), Some(metadata));
}

/// A copy of format version 2 was put back over the migrated directory.
#[test]
fn second_migration_drops_the_files_of_the_first() {
    let directory = TempDir::new().unwrap();
    let open = |format_version| {
        DataDirectory::open(directory.path(), NodeMetadata { format_version, ..build_metadata(5, "a", 4) }).unwrap()
    };
    let append_record = |opened: &DataDirectory| {
        let (sender, syncs) = std::sync::mpsc::channel();
        let replay = LogReplay::open(&opened.log_path(), 0).unwrap();
        let mut appender = replay.finish(SEGMENT_BYTES, move |result| drop(sender.send(result))).unwrap();
        appender.append(b"record", Default::default());
        appender.submit();
        syncs.recv().unwrap().unwrap();
    };
    let opened = open(2);
    drop(Store::open(&opened.store_path()).unwrap());
    // Format version 2 has segments without a header, and no sync marker.
    let segment_path = opened.log_path().join(format!("{:020}.log", 0));
    fs::create_dir(opened.log_path()).unwrap();
    fs::write(&segment_path, []).unwrap();
    let old_files = [segment_path, directory.path().join("node.json")].into_iter();
    let copies = Vec::from_iter(old_files.map(|path| (fs::read(&path).unwrap(), path)));
    drop(opened);
    append_record(&open(4));
    let segment_name = format!("{:020}.v4.log", 0);
    let segment = fs::read(directory.path().join("wal").join(&segment_name)).unwrap();
    copies.into_iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    let opened = open(4);
    assert!(fs::read(directory.path().join("superseded-log-1").join(segment_name)).unwrap() == segment);
    assert_eq!(LogReplay::open(&opened.log_path(), 0).unwrap().read_record().unwrap(), None);
    append_record(&opened);
}

#[test]
fn conversion_without_space_is_refused_and_leaves_the_earlier_version() {
    // The offsets of the number of leaves and of the last page in each of LMDB's two meta pages.
    const COUNT_OFFSETS: [u64; 2] = [104, 136];
    const PAGE_BYTES: u64 = 4096;
    let directory = TempDir::new().unwrap();
    let build_version = |format_version| NodeMetadata { format_version, ..build_metadata(5, "a", 4) };
    let store_path = DataDirectory::open(directory.path(), build_version(3)).unwrap().store_path();
    drop(Store::open(&store_path).unwrap());
    // A sparse file stands for a store that is larger than the free space.
    let statistics = rustix::fs::statvfs(&store_path).unwrap();
    let page_count = statistics.f_blocks * statistics.f_frsize / PAGE_BYTES;
    let file = fs::File::options().write(true).open(store_path.join("data.mdb")).unwrap();
    file.set_len(page_count * PAGE_BYTES).unwrap();
    for offset in COUNT_OFFSETS.into_iter().flat_map(|offset| [offset, PAGE_BYTES + offset]) {
        std::os::unix::fs::FileExt::write_all_at(&file, &page_count.to_ne_bytes(), offset).unwrap();
    }
    let message = DataDirectory::open(directory.path(), build_version(4)).err().unwrap().to_string();
    assert!(message.contains("bytes of free disk space") && message.contains("start the earlier release"), "{message}");
    assert_eq!(read_metadata(directory.path()).unwrap(), Some(build_version(3)));
}
