//! A damaged store gives correct answers or an error. LMDB may crash, so each case runs in a child process.

use std::collections::BTreeMap;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, ExitStatus};
use std::{env, fs, io};

use meshvm_storage::{FaultAction, Store, StoreSnapshot, StoreWriter, handle_store_faults, is_corruption};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

const DIRECTORY_VARIABLE: &str = "MESHVM_DAMAGED_STORE";
/// If the child's directory has this file, it replaces the content of the open store.
const LATE_DAMAGE_FILE: &str = "damaged.mdb";
/// Overrides the number of cases, for a longer search.
const CASE_COUNT_VARIABLE: &str = "MESHVM_DAMAGE_CASE_COUNT";
/// With this file, a start does not read the tree.
const HASH_FILE: &str = "page-hashes";
const KEY_COUNT: u32 = 2000;
const PAGE_BYTES: usize = 4096;
const PAGE_HEADER_BYTES: usize = 16;
/// In each of the first two pages.
const TREE_DEPTH_FIELD: Range<usize> = 94..96;
const PAGE_SIZE_FIELD: Range<usize> = 40..44;
const PAGE_COUNT_FIELD: Range<usize> = 136..144;
/// The rounds of writes that `create_store` makes.
const INITIAL_ROUND_COUNT: u64 = 4;

/// Long keys give the tree three levels.
fn build_key(index: u32) -> Vec<u8> {
    format!("{index:0100}").into_bytes()
}

/// Applies the writes of `round` to `model` and, in one transaction, to `store`.
fn write_round(round: u64, model: &mut Model, store: Option<&Store>) -> io::Result<()> {
    let mut random = StdRng::seed_from_u64(round);
    let mut transaction = store.map(Store::begin_transaction).transpose()?;
    for _ in 0..KEY_COUNT / 2 {
        let key = build_key(random.random_range(0..KEY_COUNT));
        if random.random_ratio(1, 4) {
            transaction.iter_mut().try_for_each(|transaction| transaction.delete(&key))?;
            model.remove(&key);
        } else {
            let value = vec![random.random(); if random.random_ratio(1, 100) { 5000 } else { 30 }];
            transaction.iter_mut().try_for_each(|transaction| transaction.put(&key, &value))?;
            model.insert(key, value);
        }
    }
    transaction.map_or(Ok(0), |transaction| transaction.commit()).map(drop)
}

/// Looks up every key, and panics on a wrong answer. It goes on after an error, and returns the first one.
fn compare_with_model(snapshot: &StoreSnapshot, model: &Model) -> io::Result<()> {
    let compare_key = |key: Vec<u8>| {
        assert_eq!(snapshot.get(&key)?, model.get(&key).map(Vec::as_slice));
        let actual: Vec<_> = snapshot.scan(&key)?.take(3).collect::<io::Result<_>>()?;
        assert!(actual.into_iter().eq(model.range(key..).take(3).map(|(key, value)| (&key[..], &value[..]))));
        Ok(())
    };
    (0..KEY_COUNT).map(build_key).map(compare_key).collect::<Vec<_>>().into_iter().collect()
}

/// Reads and writes the store from `create_store`.
fn use_store(directory: &Path) -> io::Result<()> {
    let verified_bytes_max =
        if directory.join(HASH_FILE).metadata().is_ok_and(|file| file.len() > 0) { 0 } else { u64::MAX };
    let (store, mut model) = (Store::open_with_limit(directory, verified_bytes_max)?, Model::new());
    if let Ok(content) = fs::read(directory.join(LATE_DAMAGE_FILE)) {
        fs::remove_file(directory.join(LATE_DAMAGE_FILE))?;
        fs::write(directory.join("data.mdb"), content)?;
    }
    (0..INITIAL_ROUND_COUNT).try_for_each(|round| write_round(round, &mut model, None))?;
    let mut result = compare_with_model(&store.take_snapshot()?, &model);
    for round in INITIAL_ROUND_COUNT..INITIAL_ROUND_COUNT + 2 {
        write_round(round, &mut model, Some(&store))?;
        result = result.and(compare_with_model(&store.take_snapshot()?, &model));
    }
    result
}

fn damage_file(content: &mut Vec<u8>, random: &mut StdRng) {
    // The first two pages name the commits. Damage there can make the store an older, valid one.
    let page_count = content.len() / PAGE_BYTES;
    let choose_page = |random: &mut StdRng| -> Range<usize> {
        let start = random.random_range(2..page_count) * PAGE_BYTES;
        start..start + PAGE_BYTES
    };
    let page = choose_page(random);
    match random.random_range(0..8) {
        0 => content.truncate(page.start),
        1 => content[page].fill([0, 0x55, 0xff][random.random_range(0..3)]),
        2 => random.fill(&mut content[page]),
        3 => content.copy_within(choose_page(random), page.start),
        4 => content[page.start + random.random_range(0..PAGE_BYTES)] ^= 1 << random.random_range(0..8),
        // The flags, the number of entries, or the offset of one of the first entries.
        _ => content[page.start + random.random_range(10..2 * PAGE_HEADER_BYTES)] ^= 1 << random.random_range(0..8),
    }
}

/// The store's free pages have earlier versions of its entries.
fn create_store(directory: &Path) -> Vec<u8> {
    let store = Store::open_with_limit(directory, 0).unwrap();
    (0..INITIAL_ROUND_COUNT).for_each(|round| write_round(round, &mut Model::new(), Some(&store)).unwrap());
    fs::read(directory.join("data.mdb")).unwrap()
}

/// Runs the test `test_name` on the store in `directory`, and returns its status and output.
fn run_child(test_name: &str, directory: &Path) -> (ExitStatus, String) {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", test_name, "--nocapture"]);
    let output = command.env(DIRECTORY_VARIABLE, directory).current_dir(directory).output().unwrap();
    (output.status, String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned())
}

#[test]
fn a_crash_with_intact_data_restarts_the_process_once_and_is_no_damage() {
    if let Some(directory) = env::var_os(DIRECTORY_VARIABLE) {
        handle_store_faults(FaultAction::Restart);
        let (store, path) = (Store::open(directory.as_ref()).unwrap(), Path::new(&directory).join("data.mdb"));
        // The mapped file is truncated after an intact copy has taken its name.
        let (content, mapped_file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
        fs::remove_file(&path).and_then(|()| fs::write(&path, content)).unwrap();
        mapped_file.set_len(0).unwrap();
        return drop(store.take_snapshot());
    }
    let directory = TempDir::new().unwrap();
    create_store(directory.path());
    let (status, text) =
        run_child("a_crash_with_intact_data_restarts_the_process_once_and_is_no_damage", directory.path());
    assert_eq!((status.code(), text.matches("the node crashed").count()), (None, 2), "{text}");
    use_store(directory.path()).unwrap();
}

#[test]
fn random_damage_never_changes_an_answer() {
    if let Some(directory) = env::var_os(DIRECTORY_VARIABLE) {
        handle_store_faults(FaultAction::Restart);
        return match use_store(Path::new(&directory)) {
            Err(error) if is_corruption(&error) => println!("detected: {error}"),
            // A write that follows a damaged length can also fail with EIO, EFAULT or ENOMEM.
            Err(error) => println!("failed: {error}"),
            Ok(()) => {}
        };
    }
    let original = create_store(TempDir::new().unwrap().path());
    let (mut error_count, mut crash_count) = (0, 0);
    for seed in 0..env::var(CASE_COUNT_VARIABLE).map_or(300, |count| count.parse().unwrap()) {
        let (directory, mut content, is_late) = (TempDir::new().unwrap(), original.clone(), seed % 2 == 0);
        damage_file(&mut content, &mut StdRng::seed_from_u64(seed));
        fs::write(directory.path().join("data.mdb"), &original).unwrap();
        fs::write(directory.path().join(if is_late { LATE_DAMAGE_FILE } else { "data.mdb" }), content).unwrap();
        let (status, text) = run_child("random_damage_never_changes_an_answer", directory.path());
        assert!(status.success(), "seed {seed}: {status}\n{text}");
        // A failure that follows a start would recur after every restart.
        assert!(is_late || !text.contains("failed: "), "seed {seed}: {text}");
        let (has_crashed, is_detected) = (text.contains("the node crashed"), text.contains("detected: "));
        assert!(!has_crashed || (is_late && is_detected), "seed {seed}: the start missed the damage: {text}");
        crash_count += u32::from(has_crashed);
        error_count += u32::from(is_detected && !has_crashed);
    }
    println!("{error_count} cases ended in an error, and {crash_count} in a crash and a restart");
    assert!(error_count > 0 && crash_count > 0);
}

#[test]
fn damage_behind_saved_hashes_never_changes_an_answer_and_is_proven_after_any_failure() {
    let source = TempDir::new().unwrap();
    let (original, mut failure_count) = (create_store(source.path()), 0);
    for seed in 0..env::var(CASE_COUNT_VARIABLE).map_or(150, |count| count.parse().unwrap()) {
        let (directory, mut content) = (TempDir::new().unwrap(), original.clone());
        damage_file(&mut content, &mut StdRng::seed_from_u64(seed));
        fs::write(directory.path().join("data.mdb"), content).unwrap();
        fs::copy(source.path().join(HASH_FILE), directory.path().join(HASH_FILE)).unwrap();
        let (status, text) = run_child("random_damage_never_changes_an_answer", directory.path());
        assert!(status.success(), "seed {seed}: {status}\n{text}");
        assert!(!text.contains("the node crashed") || text.contains("detected: "), "seed {seed}: {text}");
        if text.contains("failed: ") {
            let error = Store::open_with_limit(directory.path(), 0).err();
            assert!(error.as_ref().is_some_and(is_corruption), "seed {seed}: {error:?} after {text}");
        }
        failure_count += u32::from(text.contains("the node crashed") || text.contains("failed: "));
    }
    assert!(failure_count > 0);
}

/// Overwrites the same keys in each commit, so that LMDB puts new versions of a page over earlier ones.
fn write_version(store: &Store, version: u8, model: &mut Model) -> io::Result<()> {
    let mut transaction = store.begin_transaction()?;
    for index in (0..200).filter(|index| version == 0 || index % 50 != 1) {
        // The versions of a large value differ only in its last page.
        let value = [vec![0; if index % 50 == 0 { 9000 } else { 30 }], vec![version]].concat();
        transaction.put(&build_key(index), &value)?;
        model.insert(build_key(index), value);
    }
    transaction.commit().map(drop)
}

#[test]
fn a_lost_write_is_found_by_reads_commits_and_the_next_start() {
    const LAST_VERSION: u8 = 7;
    let mut detected_count = 0;
    for page_number in 2.. {
        let directory = TempDir::new().unwrap();
        let (store, mut model) = (Store::open_with_limit(directory.path(), 0).unwrap(), Model::new());
        let path = directory.path().join("data.mdb");
        let read_page = || fs::read(&path).unwrap().chunks(PAGE_BYTES).nth(page_number).map(<[u8]>::to_vec);
        (0..LAST_VERSION).for_each(|version| write_version(&store, version, &mut model).unwrap());
        let Some(earlier_page) = read_page() else { break };
        write_version(&store, LAST_VERSION, &mut model).unwrap();
        // A page that is not an earlier version of itself could crash this process.
        if read_page()
            .is_some_and(|page| page == earlier_page || page[..PAGE_HEADER_BYTES] != earlier_page[..PAGE_HEADER_BYTES])
        {
            continue;
        }
        let (snapshot, hashes) = (store.take_snapshot().unwrap(), fs::read(directory.path().join(HASH_FILE)).unwrap());
        let file = fs::File::options().write(true).open(&path).unwrap();
        file.write_all_at(&earlier_page, (page_number * PAGE_BYTES) as u64).unwrap();
        let Err(error) = compare_with_model(&snapshot, &model) else { continue };
        assert!(is_corruption(&error), "page {page_number}: {error}");
        detected_count += 1;

        let copy = TempDir::new().unwrap();
        fs::copy(&path, copy.path().join("data.mdb")).unwrap();
        assert!(is_corruption(&Store::open(copy.path()).err().unwrap()), "page {page_number}");
        fs::copy(directory.path().join(HASH_FILE), copy.path().join(HASH_FILE)).unwrap();
        assert!(is_corruption(&Store::open_with_limit(copy.path(), 0).err().unwrap()), "page {page_number}");
        fs::write(copy.path().join(HASH_FILE), hashes).unwrap();
        let use_saved_hashes = || {
            let mut writer = StoreWriter::new(Store::open_with_limit(copy.path(), 0)?);
            assert!(compare_with_model(&writer.store().take_snapshot()?, &model).is_err());
            while !writer.is_verified() {
                writer.verify_entries(PAGE_BYTES)?;
            }
            Ok(())
        };
        assert!(is_corruption(&use_saved_hashes().unwrap_err()), "page {page_number}");
        assert!(is_corruption(&write_version(&store, 0, &mut model).unwrap_err()), "page {page_number}");
    }
    assert!(detected_count > 5, "{detected_count}");
}

#[test]
fn a_damaged_page_header_never_fails_every_commit() {
    let content = create_store(TempDir::new().unwrap().path());
    let directory = TempDir::new().unwrap();
    // A flag that makes a leaf look like a large value too, and the page count of a large value.
    for (offset, mask) in [(10, 0x04), (15, 0x80)] {
        for page_start in (2 * PAGE_BYTES..content.len()).step_by(PAGE_BYTES) {
            let mut content = content.clone();
            content[page_start + offset] ^= mask;
            fs::write(directory.path().join("data.mdb"), content).unwrap();
            let store = Store::open(directory.path());
            if let Err(error) = store.and_then(|store| write_round(0, &mut Model::new(), Some(&store))) {
                assert!(is_corruption(&error), "offset {}: {error}", page_start + offset);
            }
        }
    }
}

#[test]
fn an_outdated_entry_with_a_valid_checksum_is_found_at_the_start() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("data.mdb");
    let mut entries = Vec::new();
    for value in [b"old value", b"new value"] {
        let store = Store::open(directory.path()).unwrap();
        let mut transaction = store.begin_transaction().unwrap();
        transaction.put(b"key", value).unwrap();
        transaction.commit().unwrap();
        let offset = fs::read(&path).unwrap().windows(value.len()).position(|window| window == value).unwrap();
        entries.push(offset..offset + value.len() + size_of::<u64>());
    }
    let mut content = fs::read(&path).unwrap();
    content.copy_within(entries[0].clone(), entries[1].start);
    fs::write(&path, content).unwrap();
    let error = Store::open(directory.path()).err().unwrap();
    assert!(is_corruption(&error) && error.to_string().contains("add up to"), "{error}");
}

#[test]
fn a_damaged_header_is_found_at_the_start() {
    let directory = TempDir::new().unwrap();
    let content = create_store(directory.path());
    for field in [0..PAGE_BYTES, TREE_DEPTH_FIELD, PAGE_SIZE_FIELD, PAGE_COUNT_FIELD] {
        let mut content = content.clone();
        content.chunks_mut(PAGE_BYTES).take(2).for_each(|page| page[field.clone()].fill(0x55));
        fs::write(directory.path().join("data.mdb"), content).unwrap();
        assert!(is_corruption(&Store::open(directory.path()).err().unwrap()), "{field:?}");
    }
}
