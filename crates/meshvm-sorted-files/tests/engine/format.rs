//! Files that an earlier build has written stay readable. Never regenerate the fixtures of a released format.

use std::path::Path;

use meshvm_sorted_files::{Directory, FileList, MemoryDirectory, Options, ReadMode};

use crate::shard::{Shard, Writes, assert_records, create_deletes, create_puts, encode_key};

/// The base has a dictionary and a large value. The delta has LZ4 blocks, a filter and both kinds of tombstone.
fn create_flushes() -> [Writes; 2] {
    let base = [create_puts("a", 0..1300, 100), create_puts("b", [0], 40_000)];
    let delta = [create_deletes("a", 100..200), create_puts("a", [150, 2000], 90), create_deletes("a", [1299])];
    [base.into_iter().flatten().collect(), delta.into_iter().flatten().collect()]
}

#[test]
fn fixtures_of_version_4_are_read() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/version-4");
    let mut writer = Shard::new(Options::default());
    create_flushes().iter().for_each(|writes| writer.flush(writes).unwrap());
    writer.committed_list = fs_err::read(path.join("list.postcard")).unwrap();
    let directory = MemoryDirectory::default();
    for reference in postcard::from_bytes::<FileList>(&writer.committed_list).unwrap().iter_files() {
        let bytes = fs_err::read(path.join(reference.get_name())).unwrap();
        directory.create_file(&reference.get_name()).unwrap().append(&bytes).unwrap();
    }
    let shard = writer.reopen(directory).unwrap();
    assert_records(&shard.set, &shard.model);
    shard.check_scan(&encode_key("a", ""), &[], usize::MAX, ReadMode::Blocking).unwrap();
    create_flushes().iter().flat_map(Writes::keys).for_each(|key| shard.check_get(key, ReadMode::Blocking).unwrap());
}
