//! Misuse of writers, edits that are applied to another set, and the removal of files.

use std::io;
use std::sync::{Arc, OnceLock};

use meshvm_sorted_files::{
    DeltaWriter, Directory, Edit, Error, FileSet, FileStore, KEY_BYTES_MAX, MemoryDirectory, MergeStep, Merger,
    Options, ReadableFile, Run, RunWriter, WritableFile,
};

use crate::shard::{Shard, Writes, assert_records, create_deletes, create_puts, encode_index_key};

fn create_shard() -> Shard {
    let mut shard = Shard::new(Options::create_small());
    shard.flush(&create_puts("a", 0..2000, 20)).unwrap();
    shard
}

fn prepare_edit(merger: &mut Merger, set: &FileSet) -> Edit {
    loop {
        match merger.run_step(set, usize::MAX).unwrap() {
            MergeStep::Edit(edit) => return edit,
            step => assert!(matches!(step, MergeStep::Unfinished)),
        }
    }
}

#[test]
fn delta_is_refused_above_records_that_its_ranges_do_not_know() {
    let mut shard = create_shard();
    let edit = shard.write_delta(&create_deletes("a", 0..100)).unwrap();
    shard.install_run(&Writes::from([([&encode_index_key("a", 50)[..], b"x"].concat(), Some(vec![1]))]), true).unwrap();
    assert!(matches!(shard.set.apply_edit(&edit), Err(Error::InvalidInput(_))));
}

#[test]
fn merge_of_deltas_is_refused_after_the_base_has_taken_a_part_of_them() {
    let mut shard = create_shard();
    shard.flush(&create_puts("a", (0..2000).step_by(70), 20)).unwrap();
    shard.flush(&create_puts("", 0..8, 1)).unwrap();
    let mut other_merger = Merger::new(&shard.store);
    other_merger.request_full_merge();
    let base_edit = prepare_edit(&mut other_merger, &shard.set);
    shard.flush(&create_deletes("", 0..8)).unwrap();
    // This merge drops the tombstones, because the base that it sees lacks their keys.
    let delta_edit = prepare_edit(&mut shard.merger, &shard.set);
    assert_records(&shard.set.apply_edit(&delta_edit).unwrap(), &shard.model);
    assert!(shard.set.apply_edit(&delta_edit).unwrap().apply_edit(&base_edit).is_err());
    let set = shard.set.apply_edit(&base_edit).unwrap();
    assert_eq!(set.get_delta_count(), 3);
    assert!(set.apply_edit(&delta_edit).is_err());
    assert!(set.apply_edit(&base_edit).is_err());
}

#[test]
fn interrupted_merge_into_the_base_is_finished_after_a_restart() {
    let mut shard = create_shard();
    shard.flush(&create_deletes("a", (0..2000).step_by(70))).unwrap();
    shard.merger.request_full_merge();
    let set = shard.set.apply_edit(&prepare_edit(&mut shard.merger, &shard.set)).unwrap();
    shard.commit(set, &Writes::new()).unwrap();
    let mut shard = shard.reopen(shard.directory.clone()).unwrap();
    assert_eq!(shard.set.get_delta_count(), 1);
    shard.finish_merges().unwrap();
    assert_eq!(shard.set.get_delta_count(), 0);
    assert_records(&shard.set, &shard.model);
}

#[test]
fn deltas_are_merged_while_a_merge_into_the_base_is_unfinished() {
    let mut shard = create_shard();
    shard.flush(&create_puts("a", (0..2000).step_by(2), 21)).unwrap();
    for round in 0..30 {
        (0..4).for_each(|_| assert!(shard.run_merge_step(1000).unwrap()));
        // The merge into the base has one delta.
        assert!(shard.set.get_delta_count() <= 1 + 2);
        shard.flush(&create_puts("a", [round], 22)).unwrap();
    }
    shard.finish_merges().unwrap();
    assert_records(&shard.set, &shard.model);
}

#[test]
fn merges_of_new_deltas_do_not_starve_the_merge_into_the_base() {
    let mut shard = create_shard();
    shard.flush(&create_puts("a", (0..2000).step_by(2), 21)).unwrap();
    let delta_file = shard.set.to_list().iter_files().last().unwrap();
    // The merge into the base needs about 50 of these steps, and the new deltas could use them all.
    for round in 0..120 {
        shard.run_merge_step(4000).unwrap();
        shard.flush(&create_puts("b", round * 100..(round + 1) * 100, 20)).unwrap();
    }
    assert!(shard.set.to_list().iter_files().all(|file| file != delta_file));
    assert_records(&shard.set, &shard.model);
}

#[test]
fn merge_step_does_bounded_work_and_needs_bounded_space() {
    let mut shard = create_shard();
    shard.flush(&create_puts("a", (0..2000).step_by(2), 20)).unwrap();
    let (initial_bytes, mut written_bytes) = (shard.directory.get_byte_count(), shard.directory.get_written_bytes());
    shard.directory.set_capacity(Some(initial_bytes + initial_bytes / 5));
    while shard.run_merge_step(200).unwrap() {
        let previous_bytes = std::mem::replace(&mut written_bytes, shard.directory.get_written_bytes());
        assert!(written_bytes - previous_bytes < 1500, "a step wrote {} bytes", written_bytes - previous_bytes);
    }
    assert_eq!(shard.set.get_delta_count(), 0);
}

#[test]
fn merge_rewrites_only_the_base_files_that_the_deltas_overlap() {
    let mut shard = create_shard();
    let old_files: Vec<_> = shard.set.to_list().iter_files().collect();
    shard.flush(&create_puts("a", [100, 1500], 25)).unwrap();
    shard.merger.request_full_merge();
    shard.finish_merges().unwrap();
    let new_files: Vec<_> = shard.set.to_list().iter_files().collect();
    assert!(old_files.len() > 30);
    assert_eq!(old_files.iter().filter(|file| !new_files.contains(file)).count(), 2);
    assert_records(&shard.set, &shard.model);
}

#[test]
fn writers_refuse_unsorted_or_long_keys_and_then_produce_nothing() {
    let shard = create_shard();
    for (key, value) in [(&b"a"[..], Some(&b""[..])), (b"b", None), (&[b'c'; KEY_BYTES_MAX + 1], None)] {
        let (mut run, mut delta) = (RunWriter::new(&shard.store, false), DeltaWriter::new(&shard.store, &shard.set));
        run.push(b"b", None).unwrap();
        delta.push(b"b", None).unwrap();
        let results = [run.push(key, value), delta.push(key, value), run.push(b"d", None), delta.push(b"d", None)];
        assert!(results.iter().all(|result| matches!(result, Err(Error::InvalidInput(_)))));
        assert!(run.finish().is_err() && delta.finish().is_err());
    }
    let mut references: Vec<_> = shard.set.to_list().iter_files().collect();
    references.swap(3, 4);
    assert!(matches!(Run::open(&shard.store, &references), Err(Error::InvalidInput(_))));
}

#[test]
fn removal_spares_unfinished_writes_unapplied_edits_and_foreign_files() {
    let mut shard = create_shard();
    drop(shard.directory.create_file("notes.txt").unwrap());
    let (writes, mut writer) = (create_puts("b", 0..300, 20), DeltaWriter::new(&shard.store, &shard.set));
    for (key, value) in &writes {
        writer.push(key, value.as_deref()).unwrap();
        assert_eq!(shard.store.remove_unreferenced_files().unwrap(), 0);
    }
    let edit = writer.finish().unwrap();
    assert_eq!(shard.store.remove_unreferenced_files().unwrap(), 0);
    shard.commit(shard.set.apply_edit(&edit).unwrap(), &writes).unwrap();
    assert_records(&shard.reopen(shard.directory.clone()).unwrap().set, &shard.model);
    drop((edit, shard.set));
    shard.store.remove_unreferenced_files().unwrap();
    assert_eq!(shard.directory.list_files().unwrap(), ["notes.txt"]);
    assert_eq!(shard.store.get_heap_bytes(), 0);
}

/// Stands for another thread that removes files right after each creation and rename.
#[derive(Default)]
struct RacingDirectory {
    files: MemoryDirectory,
    store: OnceLock<FileStore>,
}

impl RacingDirectory {
    fn race<T>(&self, result: io::Result<T>) -> io::Result<T> {
        self.store.get().unwrap().remove_unreferenced_files()?;
        result
    }
}

impl Directory for RacingDirectory {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn WritableFile>> {
        self.race(self.files.create_file(name))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn ReadableFile>> {
        self.race(self.files.open_file(name))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.race(self.files.rename_file(name, new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.files.remove_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.files.list_files()
    }

    fn sync(&self) -> io::Result<()> {
        self.files.sync()
    }
}

#[test]
fn concurrent_removal_spares_a_file_that_is_being_published() {
    let directory = Arc::new(RacingDirectory::default());
    let store = directory.store.get_or_init(|| FileStore::new(directory.clone(), Options::create_small()));
    let mut writer = RunWriter::new(store, false);
    writer.push(b"key", Some(b"value")).unwrap();
    let run = writer.finish().unwrap();
    assert_eq!(directory.list_files().unwrap(), [run.list_references()[0].get_name()]);
}
