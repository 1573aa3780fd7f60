//! Files that are built in memory and added to a set one at a time.

use std::ops::Range;

use meshvm_sorted_files::{MemoryRunWriter, MergeStep, Options, SortedFile};

use crate::shard::{Shard, assert_records, create_deletes, create_puts};

fn install_files(shard: &mut Shard, indexes: Range<usize>, value_length: usize) {
    let (mut writer, mut files) = (MemoryRunWriter::new(Options::create_small(), false), Vec::new());
    for (key, value) in create_puts("a", indexes, value_length) {
        files.extend(writer.push(&key, value.as_ref().unwrap()).unwrap());
        shard.model.insert(key, value.unwrap());
    }
    for bytes in files.into_iter().chain(writer.finish().unwrap()) {
        shard.set = shard.set.add_file(shard.store.copy_file(&SortedFile::from_bytes(bytes).unwrap()).unwrap());
    }
    assert_records(&shard.set, &shard.model);
}

#[test]
fn ascending_files_join_the_base_or_form_one_delta() {
    let mut shard = Shard::new(Options::create_small());
    for (indexes, delta_count) in [(2000..4000, 0), (0..1000, 0), (500..3000, 1), (0..4000, 2)] {
        let file_count = shard.set.iter_files().count();
        install_files(&mut shard, indexes, 20 + delta_count);
        assert!(shard.set.iter_files().count() > file_count + 1);
        assert_eq!(shard.set.get_delta_count(), delta_count);
    }
}

#[test]
fn merge_that_began_before_a_file_joined_the_base_does_not_delete_its_records() {
    let mut shard = Shard::new(Options::create_small());
    for indexes in [0..3000, 4000..7000] {
        install_files(&mut shard, indexes, 20);
    }
    for indexes in [2997..3000, 4000..4003, 6000..6001] {
        shard.flush(&create_deletes("a", indexes)).unwrap();
    }
    assert!(matches!(shard.merger.run_step(&shard.set, 1).unwrap(), MergeStep::Unfinished));
    install_files(&mut shard, 3500..3510, 20);
    assert_eq!(shard.set.get_delta_count(), 3);
    while shard.merger.has_work(&shard.set) {
        if let MergeStep::Edit(edit) = shard.merger.run_step(&shard.set, usize::MAX).unwrap() {
            shard.set = shard.set.apply_edit(&edit).unwrap();
        }
    }
    assert_records(&shard.set, &shard.model);
}
