//! Seeded mutations of blocks and footers, with hashes that match them. No reader may panic or loop.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use twox_hash::{XxHash3_64, XxHash3_128};

use crate::block::{Kind, write_varint};
use crate::codec::decompress_block;
use crate::footer::{Footer, append_trailer, decode_footer_length};
use crate::{
    Directory, FileReference, FileSet, FileStore, MemoryDirectory, MergeStep, Merger, Options, ReadMode, Result, Run,
    RunWriter,
};

fn create_key(index: usize) -> Vec<u8> {
    format!("\x01\0\x04{:04}/{}", index / 4, index % 4).into_bytes()
}

/// A small run has LZ4 blocks and a filter, and a large one a dictionary.
fn write_run(store: &FileStore, entry_count: usize) -> Run {
    let mut writer = RunWriter::new(store, entry_count < 100);
    for index in 0..entry_count {
        let value = format!("{{status: delivered, weight: {}, service: ground}}", index * 7919 % 1000);
        let (kind, value) = match index % 11 {
            0 => (Kind::Delete, Vec::new()),
            1 => (Kind::DeleteRange, create_key(index + 1)),
            2 if index < 30 => (Kind::Put, value.repeat(20).into_bytes()),
            _ => (Kind::Put, value.into_bytes()),
        };
        writer.push_entry(&create_key(index), kind, &value).unwrap();
    }
    writer.finish().unwrap()
}

fn mutate_bytes(bytes: &mut Vec<u8>, random: &mut StdRng) {
    for _ in 0..random.random_range(1..4) {
        // The structure is at the start.
        let limit = bytes.len().min(*[16, 200, usize::MAX].choose(random).unwrap());
        let index = random.random_range(0..=limit);
        match (random.random_range(0..12), bytes.get_mut(index)) {
            (0..3, Some(byte)) => *byte ^= 1 << random.random_range(0..8),
            (3..6, Some(byte)) => *byte = *[0, 1, 0x7f, 0x80, 0xff].choose(random).unwrap(),
            (6..8, Some(byte)) => *byte = byte.wrapping_add(*[1, 0xff].choose(random).unwrap()),
            (8, Some(_)) => _ = bytes.remove(index),
            (9, _) => bytes.truncate(index),
            _ => _ = bytes.splice(index..index, vec![0xff; random.random_range(1..6)]),
        }
    }
}

fn read_everything(store: &FileStore, base: &Run, reference: FileReference) -> Result<()> {
    let run = Run::open(store, &[reference])?;
    let mut set = FileSet::default().add_run(base.clone()).add_run(run.clone()).add_run(run);
    for key in (0..60).step_by(7).map(create_key) {
        _ = set.get(&key, ReadMode::Background).map(|record| record.map(|record| record.get_value().len()));
        let mut cursor = set.scan(&key[..7], &key, ReadMode::Background);
        while let Ok(Some(_)) = cursor.read_next() {}
    }
    set.iter_files().try_for_each(|file| file.verify())?;
    let mut merger = Merger::new(store);
    loop {
        match merger.run_step(&set, 1 << 20)? {
            MergeStep::Idle => return Ok(()),
            MergeStep::Unfinished => {}
            MergeStep::Edit(edit) => set = set.apply_edit(&edit)?,
        }
    }
}

fn check_mutations(options: Options, entry_count: usize, trial_count: u64) -> Footer {
    let directory = MemoryDirectory::default();
    let store = FileStore::new(Arc::new(directory.clone()), options);
    let (base, run) = (write_run(&store, 40), write_run(&store, entry_count));
    let [file] = run.get_files() else { panic!("the run has several files") };
    let original = directory.modify_file(&file.get_reference().get_name(), |bytes| bytes.clone()).unwrap();
    let footer_length = decode_footer_length(original.last_chunk().unwrap()).unwrap();
    let (original_blocks, original_footer) = original.split_at(original.len() - footer_length);
    let trial_count = trial_count * std::env::var("MESHVM_SEED_FACTOR").map_or(1, |factor| factor.parse().unwrap());
    let mut accepted_count = 0;
    for seed in 0..trial_count {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut bytes, mut footer) = (original_blocks.to_vec(), Footer::decode(original_footer).unwrap());
        let index = random.random_range(0..footer.block_lengths.len().min(12));
        let range = file.index.get_byte_range(index..index + 1);
        let mut block = bytes[range.clone()].to_vec();
        match seed % 6 {
            0 => mutate_bytes(&mut block, &mut random),
            1 | 2 => {
                let mut uncompressed = decompress_block(&block, file.dictionary.as_deref()).unwrap();
                mutate_bytes(&mut uncompressed, &mut random);
                block = vec![0];
                write_varint(&mut block, uncompressed.len());
                block.extend(uncompressed);
            }
            3 => mutate_bytes(&mut footer.dictionary, &mut random),
            _ => {}
        }
        footer.block_lengths[index] = block.len() as u32;
        footer.block_hashes[index] = XxHash3_64::oneshot(&block).to_le_bytes();
        bytes.splice(range, block);
        let mut footer = postcard::to_stdvec(&footer).unwrap();
        if seed % 6 >= 4 {
            mutate_bytes(&mut footer, &mut random);
        }
        let footer = append_trailer(footer);
        bytes.extend(&footer);
        let reference = FileReference { hash: XxHash3_128::oneshot(&footer), byte_count: bytes.len() as u64 };
        directory.create_file(&reference.get_name()).unwrap().append(&bytes).unwrap();
        let result =
            std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| read_everything(&store, &base, reference)));
        accepted_count += u64::from(result.unwrap_or_else(|_| panic!("seed {seed} has panicked")).is_ok());
        store.remove_unreferenced_files().unwrap();
        directory.sync().unwrap();
    }
    assert!((trial_count / 20..trial_count / 2).contains(&accepted_count), "{accepted_count} of {trial_count}");
    Footer::decode(original_footer).unwrap()
}

#[test]
fn mutated_small_file_causes_no_panic() {
    let footer = check_mutations(Options { file_bytes: 1 << 20, ..Options::create_small() }, 60, 8000);
    assert!(!footer.large_blocks.is_empty() && !footer.range_blocks.is_empty());
}

#[test]
fn mutated_file_with_a_dictionary_causes_no_panic() {
    let footer = check_mutations(Options::default(), 3500, 300);
    assert!(!footer.dictionary.is_empty());
}

#[test]
fn file_that_passes_the_check_of_its_blocks_is_read_consistently() {
    let mut writer = crate::MemoryRunWriter::new(Options { file_bytes: 1 << 20, ..Options::create_small() }, true);
    for index in 0..40 {
        assert!(
            writer
                .push(&create_key(index), &vec![index as u8; if index % 9 == 2 { 900 } else { 20 }])
                .unwrap()
                .is_none()
        );
    }
    let original = writer.finish().unwrap().unwrap();
    let footer_length = decode_footer_length(original.last_chunk().unwrap()).unwrap();
    let (original_blocks, original_footer) = original.split_at(original.len() - footer_length);
    let original_file = crate::SortedFile::from_bytes(original.clone()).unwrap();
    let (mut accepted_count, mut refused_count) = (0, 0);
    for seed in 0..20_000 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut bytes, mut footer) = (original_blocks.to_vec(), Footer::decode(original_footer).unwrap());
        if seed % 2 == 0 {
            let index = random.random_range(0..footer.block_lengths.len());
            let range = original_file.index.get_byte_range(index..index + 1);
            let (mut uncompressed, mut block) = (decompress_block(&bytes[range.clone()], None).unwrap(), vec![0]);
            mutate_bytes(&mut uncompressed, &mut random);
            write_varint(&mut block, uncompressed.len());
            block.extend(uncompressed);
            footer.block_lengths[index] = block.len() as u32;
            footer.block_hashes[index] = XxHash3_64::oneshot(&block).to_le_bytes();
            footer.filter.clear();
            bytes.splice(range, block);
        }
        let mut footer = postcard::to_stdvec(&footer).unwrap();
        if seed % 2 == 1 {
            let index = random.random_range(0..footer.len());
            footer[index] ^= 1 << random.random_range(0..8);
        }
        bytes.extend(append_trailer(footer));
        let Ok(file) = crate::SortedFile::from_bytes(bytes) else { continue };
        let Ok(blocks) = file.iter_checked_blocks().collect::<Result<Vec<_>>>() else {
            refused_count += 1;
            continue;
        };
        accepted_count += 1;
        let (set, records) = (FileSet::default().add_file(file), blocks.iter().flat_map(|block| block.iter_records()));
        let records = Vec::from_iter(records);
        assert!(records.is_sorted_by(|left, right| left.0 < right.0) && set.count_puts() == records.len() as u64);
        let mut cursor = set.scan(&[], &[], ReadMode::Background);
        for (key, value) in records {
            assert_eq!(cursor.read_next().unwrap().map(|record| record.get_key()), Some(key), "seed {seed}");
            assert_eq!(set.get(key, ReadMode::Background).unwrap().unwrap().get_value(), value, "seed {seed}");
            let mut partition = set.scan(&key[..key.len().min(7)], key, ReadMode::Background);
            assert_eq!(partition.read_next().unwrap().map(|record| record.get_key()), Some(key), "seed {seed}");
        }
    }
    assert!(accepted_count > 1000 && refused_count > 1000, "{accepted_count} accepted, {refused_count} refused");
}
