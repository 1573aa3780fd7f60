//! Data of unusual shapes, mostly with the default options.

use meshvm_sorted_files::{DeltaWriter, KEY_BYTES_MAX, Options, ReadMode, RunWriter};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::shard::{
    Shard, Writes, assert_records, create_deletes, create_puts, create_random_bytes, encode_index_key, encode_key,
};

fn create_shard(writes: &Writes) -> Shard {
    let mut shard = Shard::new(Options { file_bytes: 1 << 20, cache_bytes: 0, ..Options::default() });
    shard.flush(writes).unwrap();
    shard
}

fn create_incompressible_puts(partition: &str, count: usize, value_bytes: usize) -> Writes {
    let mut random = StdRng::seed_from_u64(value_bytes as u64);
    let mut create_put =
        |index| (encode_index_key(partition, index), Some(create_random_bytes(&mut random, value_bytes)));
    (0..count).map(&mut create_put).collect()
}

/// Returns the number of blocks that a scan of `limit` records visits.
fn count_scanned_blocks(shard: &Shard, prefix: &[u8], limit: usize) -> usize {
    shard.check_scan(prefix, &[], limit, ReadMode::Blocking).unwrap();
    let mut cursor = shard.set.scan(prefix, &[], ReadMode::Blocking);
    std::iter::from_fn(|| cursor.read_next().unwrap().map(drop)).take(limit).for_each(drop);
    cursor.get_block_count()
}

#[test]
fn incompressible_records_take_little_more_than_their_values() {
    let shard = create_shard(&create_incompressible_puts("a", 20_000, 200));
    assert_records(&shard.set, &shard.model);
    assert!(shard.set.get_byte_count() < 20_000 * 207, "{}", shard.set.get_byte_count());
}

#[test]
fn each_file_of_a_run_gets_the_codec_that_fits_its_records() {
    let parts = [
        create_puts("a", 0..40_000, 100),
        create_incompressible_puts("b", 3000, 200),
        create_puts("c", 0..40_000, 100),
    ];
    let create_shard = |writes| {
        let mut shard = Shard::new(Options { file_bytes: 256 << 10, ..Options::default() });
        shard.flush(writes).unwrap();
        shard
    };
    let separate_bytes: u64 = parts.iter().map(|writes| create_shard(writes).set.get_byte_count()).sum();
    let writes = parts.iter().flat_map(Writes::clone).collect();
    let shard = create_shard(&writes);
    assert_records(&shard.set, &shard.model);
    assert!(
        shard.set.get_byte_count() < separate_bytes * 11 / 10,
        "{} of {separate_bytes}",
        shard.set.get_byte_count()
    );
}

#[test]
fn hundreds_of_interleaved_runs_are_merged_in_their_order() {
    let mut shard = create_shard(&Writes::new());
    for run_index in 1..300 {
        shard.install_run(&create_puts("a", (run_index..6000).step_by(run_index + 40), run_index), false).unwrap();
    }
    assert_records(&shard.set, &shard.model);
    shard.finish_merges().unwrap();
    assert_records(&shard.set, &shard.model);
}

#[test]
fn many_small_flushes_are_rewritten_few_times() {
    let mut shard = create_shard(&create_incompressible_puts("a", 200, 20_000));
    let initial_bytes = shard.directory.get_written_bytes();
    for index in 0..3000 {
        shard.flush(&create_incompressible_puts(&format!("b{index}"), 1, 200 + index % 7)).unwrap();
        shard.finish_merges().unwrap();
    }
    let factor = (shard.directory.get_written_bytes() - initial_bytes) / (shard.set.get_byte_count() - initial_bytes);
    assert!(factor < 25, "{factor}");
}

#[test]
fn longest_keys_are_stored_and_deleted() {
    let create_key = |index| [vec![0xff; KEY_BYTES_MAX - 1], vec![index]].concat();
    let mut shard = create_shard(&(0..=255).map(|index| (create_key(index), Some(vec![index]))).collect());
    shard.flush(&(10..=255).map(|index| (create_key(index), None)).collect()).unwrap();
    shard.flush(&Writes::from([(create_key(100), Some(vec![]))])).unwrap();
    shard.check_scan(&[0xff], &[], usize::MAX, ReadMode::Blocking).unwrap();
    shard.finish_merges().unwrap();
    assert_records(&shard.set, &shard.model);
}

#[test]
fn values_of_4_mib_are_read_only_when_they_are_returned() {
    let mut writes = create_incompressible_puts("large", 6, 4 << 20);
    writes.extend(create_puts("small", 0..10, 10));
    writes.insert(encode_index_key("large", 6), Some(vec![7; 4 << 20]));
    let mut shard = create_shard(&writes);
    assert_records(&shard.set, &shard.model);
    shard.flush(&create_deletes("large", 0..2)).unwrap();
    shard.flush(&create_puts("large", 2..4, 10)).unwrap();
    assert_eq!(count_scanned_blocks(&shard, &encode_key("large", ""), 2), 2);
    assert_eq!(count_scanned_blocks(&shard, &encode_key("small", ""), 10), 1);
    shard.finish_merges().unwrap();
    assert!(shard.directory.get_byte_count() < 9 << 20);
    (0..8).for_each(|index| shard.check_get(&encode_index_key("large", index), ReadMode::NonBlocking).unwrap());
}

#[test]
fn few_large_values_among_many_small_ones_free_their_space() {
    for replacement in [create_deletes("large", 0..3), create_puts("large", 0..3, 1)] {
        let mut writes = create_incompressible_puts("large", 3, 1 << 20);
        writes.extend(create_puts("small", 0..20_000, 10));
        let mut shard = Shard::new(Options::default());
        shard.flush(&writes).unwrap();
        shard.flush(&replacement).unwrap();
        shard.finish_merges().unwrap();
        assert!(shard.directory.get_byte_count() < 1 << 20);
    }
}

#[test]
fn deleted_records_that_are_larger_than_their_neighbors_free_their_space() {
    let mut writes = create_puts("a", 0..40_000, 8);
    let documents = create_incompressible_puts("a", 1000, 3000).into_values();
    writes.extend((0..40_000).step_by(40).map(|index| encode_index_key("a", index)).zip(documents));
    let mut shard = create_shard(&writes);
    shard.flush(&create_deletes("a", (0..40_000).step_by(40))).unwrap();
    shard.finish_merges().unwrap();
    assert!(shard.directory.get_byte_count() < 1 << 20, "{}", shard.directory.get_byte_count());
}

#[test]
fn partitions_of_one_record_share_blocks() {
    let shard = create_shard(&(0..50_000).flat_map(|index| create_puts(&format!("user/{index}"), [0], 8)).collect());
    for index in (0..60_000).step_by(97) {
        assert!(count_scanned_blocks(&shard, &encode_key(&format!("user/{index}"), ""), 5) <= 1);
    }
    assert!(shard.set.get_byte_count() < 50_000 * 16, "{}", shard.set.get_byte_count());
    assert!(shard.store.get_heap_bytes() < 50_000 * 2, "{}", shard.store.get_heap_bytes());
}

#[test]
fn get_in_a_partition_of_two_million_records_takes_one_read() {
    const RECORD_COUNT: usize = 2_000_000;
    let mut shard = create_shard(&Writes::new());
    for step in [1, 101, 103, 107] {
        let mut writer = DeltaWriter::new(&shard.store, &shard.set);
        for index in (0..RECORD_COUNT).step_by(step) {
            writer.push(&encode_index_key("a", index), Some(&(index * step).to_le_bytes())).unwrap();
        }
        shard.set = shard.set.apply_edit(&writer.finish().unwrap()).unwrap();
    }
    let initial_count = shard.directory.get_read_count();
    for index in (0..RECORD_COUNT).step_by(RECORD_COUNT / 2000) {
        let step = [107, 103, 101, 1].into_iter().find(|step| index % step == 0).unwrap();
        let record = shard.set.get(&encode_index_key("a", index), ReadMode::Blocking).unwrap().unwrap();
        assert_eq!(record.get_value(), (index * step).to_le_bytes());
    }
    let read_count = shard.directory.get_read_count() - initial_count;
    assert!(read_count < 2100 && shard.set.iter_files().count() > 6, "{read_count}");
}

#[test]
fn head_of_a_queue_is_found_in_a_few_blocks_and_its_space_is_bounded() {
    const LENGTH: usize = 50_000;
    for (batch_length, round_count) in [(7, 400), (1000, 150)] {
        let mut shard = create_shard(&create_puts("queue", 0..LENGTH, 100));
        let (initial_bytes, mut block_count_max, mut byte_count_max) = (shard.set.get_byte_count(), 0, 0);
        for head in (0..round_count).map(|round| round * batch_length) {
            let mut writes = create_deletes("queue", head..head + batch_length);
            writes.extend(create_puts("queue", LENGTH + head..LENGTH + head + batch_length, 100));
            shard.flush(&writes).unwrap();
            block_count_max = block_count_max.max(count_scanned_blocks(&shard, &encode_key("queue", ""), 1));
            shard.finish_merges().unwrap();
            byte_count_max = byte_count_max.max(shard.directory.get_byte_count());
        }
        assert!(block_count_max <= 14, "{block_count_max} blocks");
        assert!(byte_count_max < initial_bytes * 3 / 2, "{byte_count_max} bytes after {initial_bytes}");
        assert!(shard.set.iter_files().count() < 12);
        assert_records(&shard.set, &shard.model);
    }
}

#[test]
fn scan_after_mass_deletion_is_proportional_to_live_records_before_any_merge() {
    let mut shard = create_shard(&create_puts("a", 0..100_000, 100));
    let full_count = count_scanned_blocks(&shard, &[], usize::MAX);
    // No delta alone has consecutive keys of the base.
    for remainder in 0..3 {
        let indices = (0..100_000).filter(|index| index % 3 == remainder && index % 10_000 != 5000);
        shard.flush(&create_deletes("a", indices)).unwrap();
    }
    let block_count = count_scanned_blocks(&shard, &[], usize::MAX);
    assert!(full_count > 2000 && block_count < 50, "{block_count} of {full_count} blocks");
}

#[test]
fn expiry_of_half_the_data_frees_half_the_space() {
    let is_expired: [fn(&usize) -> bool; 3] =
        [|index| *index < 20_000, |index| index % 2 == 0, |index| index / 50 % 2 == 0];
    for (is_expired, batch_length) in is_expired.into_iter().flat_map(|test| [(test, 20_000), (test, 500)]) {
        let mut shard = create_shard(&create_puts("a", 0..40_000, 100));
        let live_puts = create_puts("a", (0..40_000).filter(|index| !is_expired(index)), 100);
        let live_bytes = create_shard(&live_puts).set.get_byte_count();
        for indices in (0..40_000).filter(is_expired).collect::<Vec<_>>().chunks(batch_length) {
            shard.flush(&create_deletes("a", indices.iter().copied())).unwrap();
            shard.finish_merges().unwrap();
        }
        assert_records(&shard.set, &shard.model);
        // Less than a quarter of the base is obsolete.
        let percentage = shard.directory.get_byte_count() * 100 / live_bytes;
        assert!(percentage <= if batch_length == 500 { 134 } else { 101 }, "{percentage}%");
        shard.flush(&create_deletes("a", 0..40_000)).unwrap();
        shard.finish_merges().unwrap();
        assert_eq!(shard.directory.get_byte_count(), 0);
    }
}

#[test]
fn flush_reads_nothing_for_puts_and_little_for_scattered_deletes() {
    let mut shard = create_shard(&create_puts("a", 0..100_000, 100));
    let initial_count = shard.directory.get_read_count();
    shard.flush(&create_puts("a", (1..100_000).step_by(100), 100)).unwrap();
    // These are the reads of the new file's trailer and footer.
    assert_eq!(shard.directory.get_read_count() - initial_count, 2);
    shard.flush(&create_deletes("a", (0..100_000).step_by(100))).unwrap();
    let read_count = shard.directory.get_read_count() - initial_count;
    assert!(read_count < 100, "{read_count}");
}

/// A base of 200 files, a small delta across it with a long range tombstone, and a newer delta of new keys between the others.
fn create_interleaved_shard() -> Shard {
    let mut shard = Shard::new(Options::create_small());
    let records = create_incompressible_puts("a", 3000, 100);
    let select_records = |remainder| records.clone().into_iter().skip(remainder).step_by(2).collect::<Writes>();
    shard.flush(&select_records(0)).unwrap();
    let mut older_writes = create_deletes("a", 1000..1400);
    older_writes.extend(create_puts("a", [1, 999, 2999], 10));
    shard.flush(&older_writes).unwrap();
    shard.flush(&select_records(1)).unwrap();
    shard
}

#[test]
fn merge_into_the_base_stores_few_new_records_twice() {
    let mut shard = create_interleaved_shard();
    let initial_bytes = shard.set.get_byte_count();
    while shard.run_merge_step(1 << 20).unwrap() {
        assert_records(&shard.set, &shard.model);
        let byte_count = shard.directory.get_byte_count();
        assert!(
            byte_count < initial_bytes * 11 / 10,
            "the files have grown from {initial_bytes} to {byte_count} bytes"
        );
    }
    assert_eq!(shard.set.get_delta_count(), 0);
}

#[test]
fn requested_merge_begins_again_after_a_file_has_joined_the_base() {
    let mut shard = Shard::new(Options::create_small());
    shard.flush(&create_incompressible_puts("a", 500, 100)).unwrap();
    shard.flush(&create_puts("a", [400], 10)).unwrap();
    shard.merger.request_full_merge();
    shard.run_merge_step(1).unwrap();
    let (writes, mut writer) = (create_puts("b", [0], 10), RunWriter::new(&shard.store, false));
    writes.iter().for_each(|(key, value)| writer.push(key, value.as_deref()).unwrap());
    shard.commit(shard.set.add_file(writer.finish().unwrap().get_files()[0].clone()), &writes).unwrap();
    shard.finish_merges().unwrap();
    assert_eq!(shard.set.get_delta_count(), 0);
    assert_records(&shard.set, &shard.model);
}
