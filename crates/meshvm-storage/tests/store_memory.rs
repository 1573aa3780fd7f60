//! The only test in its process, because it measures the process's memory.
#![cfg(target_os = "linux")]

use meshvm_storage::Store;
use tempfile::TempDir;

fn read_anonymous_bytes() -> usize {
    meshvm_procfs::read_memory_bytes("self", "RssAnon:").unwrap() as usize
}

#[test]
fn a_large_transaction_holds_little_anonymous_memory() {
    let directory = TempDir::new().unwrap();
    let store = Store::open(directory.path()).unwrap();
    for value_bytes in [200, 34_000, 70_000, 1 << 20] {
        let value = vec![1; value_bytes];
        let mut transaction = store.begin_transaction().unwrap();
        for index in 0..(150 << 20) / value_bytes {
            transaction.put(format!("{value_bytes}/{index:08}").as_bytes(), &value).unwrap();
        }
        let anonymous_bytes = read_anonymous_bytes();
        assert!(anonymous_bytes < 64 << 20, "{anonymous_bytes} bytes with values of {value_bytes} bytes");
        transaction.commit().unwrap();
    }
}
