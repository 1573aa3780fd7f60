//! A driver for one shard, and the model with which its reads are compared.

use std::collections::BTreeMap;
use std::sync::Arc;

use meshvm_sorted_files::{
    Cursor, DeltaWriter, Edit, Error, FileList, FileRange, FileSet, FileStore, MemoryDirectory, MergeStep, Merger,
    Options, ReadMode, Result, RunWriter,
};
use rand::Rng;
use rand::rngs::StdRng;
use twox_hash::XxHash3_64;

pub(crate) type Records = BTreeMap<Vec<u8>, Vec<u8>>;
pub(crate) type Writes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

pub(crate) fn encode_key(partition: &str, key: &str) -> Vec<u8> {
    [&[1][..], &(partition.len() as u16).to_be_bytes(), partition.as_bytes(), key.as_bytes()].concat()
}

pub(crate) fn encode_index_key(partition: &str, index: usize) -> Vec<u8> {
    encode_key(partition, &format!("{index:08}"))
}

/// The values differ in their first 8 bytes, and compress well.
pub(crate) fn create_puts(partition: &str, indices: impl IntoIterator<Item = usize>, value_bytes: usize) -> Writes {
    let create_put = |index| {
        let key = encode_index_key(partition, index);
        let mut value = XxHash3_64::oneshot_with_seed(value_bytes as u64, &key).to_le_bytes().to_vec();
        value.extend(b"status=delivered service=ground ".iter().cycle().take(value_bytes));
        value.truncate(value_bytes);
        (key, Some(value))
    };
    indices.into_iter().map(create_put).collect()
}

pub(crate) fn create_deletes(partition: &str, indices: impl IntoIterator<Item = usize>) -> Writes {
    indices.into_iter().map(|index| (encode_index_key(partition, index), None)).collect()
}

pub(crate) fn create_random_bytes(random: &mut StdRng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill(&mut bytes[..]);
    bytes
}

pub(crate) fn collect_records(mut cursor: Cursor, limit: usize) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
    let mut records = Vec::new();
    while records.len() < limit
        && let Some(record) = cursor.read_next()?
    {
        records.push((record.get_key().to_vec(), record.get_value().to_vec()));
    }
    Ok(records)
}

/// Returns the size of the range.
pub(crate) fn load_range(load: FileRange) -> Result<usize> {
    let mut buffer = vec![0; (load.range.end - load.range.start) as usize];
    load.file.read_at(load.range.start, &mut buffer)?;
    Ok(buffer.len())
}

/// Repeats `read` as a node does: after each refusal, it loads the reported ranges.
pub(crate) fn read_with_loads<T>(mut read: impl FnMut() -> Result<T>) -> Result<T> {
    loop {
        match read() {
            Err(Error::NotResident(ranges)) => {
                assert!(!ranges.is_empty());
                ranges.into_iter().try_for_each(|load| load_range(load).map(drop))?;
            }
            result => return result,
        }
    }
}

#[track_caller]
pub(crate) fn assert_records(set: &FileSet, expected: &Records) {
    let actual = collect_records(set.scan(&[], &[], ReadMode::Background), usize::MAX).unwrap();
    let difference = actual.iter().map(|(key, value)| (key, value)).zip(expected).find(|(left, right)| left != right);
    let keys = difference.map(|(left, right)| [left.0, right.0].map(|key| key.escape_ascii().to_string()));
    assert_eq!(keys, None, "the first actual and expected records that differ");
    assert_eq!(actual.len(), expected.len());
}

pub(crate) struct Shard {
    pub directory: MemoryDirectory,
    pub store: FileStore,
    pub set: FileSet,
    pub merger: Merger,
    /// What the checkpoint's transaction holds.
    pub committed_list: Vec<u8>,
    pub model: Records,
}

impl Shard {
    pub(crate) fn new(options: Options) -> Self {
        let committed_list = postcard::to_stdvec(&FileList::default()).unwrap();
        Self::open(MemoryDirectory::default(), options, committed_list, Records::new()).unwrap()
    }

    fn open(directory: MemoryDirectory, options: Options, committed_list: Vec<u8>, model: Records) -> Result<Self> {
        let store = FileStore::new(Arc::new(directory.clone()), options);
        let set = FileSet::open(&store, &postcard::from_bytes(&committed_list).unwrap())?;
        Ok(Self { directory, merger: Merger::new(&store), store, set, committed_list, model })
    }

    /// Starts a new process on `directory`.
    pub(crate) fn reopen(&self, directory: MemoryDirectory) -> Result<Self> {
        Self::open(directory, self.store.get_options().clone(), self.committed_list.clone(), self.model.clone())
    }

    pub(crate) fn commit(&mut self, set: FileSet, writes: &Writes) -> Result<()> {
        self.committed_list = postcard::to_stdvec(&set.to_list()).unwrap();
        self.set = set;
        for (key, value) in writes {
            match value {
                Some(value) => self.model.insert(key.clone(), value.clone()),
                None => self.model.remove(key),
            };
        }
        self.store.remove_unreferenced_files().map(drop)
    }

    pub(crate) fn write_delta(&self, writes: &Writes) -> Result<Edit> {
        let mut writer = DeltaWriter::new(&self.store, &self.set);
        writes.iter().try_for_each(|(key, value)| writer.push(key, value.as_deref()))?;
        writer.finish()
    }

    pub(crate) fn flush(&mut self, writes: &Writes) -> Result<()> {
        let set = self.set.apply_edit(&self.write_delta(writes)?)?;
        self.commit(set, writes)
    }

    pub(crate) fn install_run(&mut self, writes: &Writes, is_delta: bool) -> Result<()> {
        let mut writer = RunWriter::new(&self.store, is_delta);
        writes.iter().try_for_each(|(key, value)| writer.push(key, value.as_deref()))?;
        self.commit(self.set.add_run(writer.finish()?), writes)
    }

    /// Returns whether there was work.
    pub(crate) fn run_merge_step(&mut self, work_bytes: usize) -> Result<bool> {
        let has_work = self.merger.has_work(&self.set);
        match self.merger.run_step(&self.set, work_bytes)? {
            MergeStep::Idle => return Ok(false),
            MergeStep::Unfinished => {}
            MergeStep::Edit(edit) => {
                let set = self.set.apply_edit(&edit)?;
                drop(edit);
                self.commit(set, &Writes::new())?;
            }
        }
        assert!(has_work);
        Ok(true)
    }

    pub(crate) fn finish_merges(&mut self) -> Result<()> {
        while self.run_merge_step(1 << 20)? {}
        assert!(!self.merger.has_work(&self.set));
        assert!(self.set.get_delta_count() <= self.store.get_options().delta_count_max);
        Ok(())
    }

    pub(crate) fn check_get(&self, key: &[u8], mode: ReadMode) -> Result<()> {
        let record = read_with_loads(|| self.set.get(key, mode))?;
        let value = record.as_ref().map(|record| record.get_value());
        assert!(value == self.model.get(key).map(Vec::as_slice), "get of {}: {value:?}", key.escape_ascii());
        Ok(())
    }

    pub(crate) fn check_scan(&self, prefix: &[u8], first_key: &[u8], limit: usize, mode: ReadMode) -> Result<()> {
        let actual = read_with_loads(|| collect_records(self.set.scan(prefix, first_key, mode), limit))?;
        let expected =
            self.model.range(first_key.max(prefix).to_vec()..).take_while(|(key, _)| key.starts_with(prefix));
        let is_equal = actual.iter().map(|(key, value)| (key, value)).eq(expected.take(limit));
        assert!(is_equal, "scan of {} from {}", prefix.escape_ascii(), first_key.escape_ascii());
        Ok(())
    }
}
