use std::fs;
use std::os::unix::fs::symlink;

use tokio::task::LocalSet;
use tokio::time::Instant;

use super::*;

fn create_provider(variables: &[&str]) -> EnvironmentStores {
    let split = |variable: &&str| variable.split_once('=').map(|(name, value)| (name.to_owned(), value.to_owned()));
    EnvironmentStores::from_variables(variables.iter().filter_map(split))
}

/// Returns a store for `location/data` in `directory`.
fn open_store(directory: &std::path::Path) -> Store {
    fs::create_dir_all(directory.join("location/data")).unwrap();
    let location: StorageUrl = format!("file://{}/location", directory.display()).parse().unwrap();
    let lease = Lease::new(Default::default());
    lease.renew(Instant::now() + std::time::Duration::from_secs(3600));
    Store::open(&create_provider(&[]), location.join("data").unwrap(), location, lease).unwrap()
}

/// Opening a bucket sends no request.
#[test]
fn bucket_that_would_use_instance_credentials_needs_the_operators_choice() {
    for (url, variables) in [
        ("s3://bucket", &[][..]),
        ("s3://bucket", &["AWS_ACCESS_KEY_ID=", "AWS_SKIP_SIGNATURE=false", "MESHVM_INSTANCE_CREDENTIALS=0"]),
        ("s3://bucket", &["AWS_ROLE_ARN=role", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI=/path"]),
        ("gs://bucket", &["AWS_ACCESS_KEY_ID=id"]),
        ("az://bucket", &["AZURE_STORAGE_ACCOUNT_NAME=name", "AZURE_CLIENT_ID=id", "AZURE_TENANT_ID=id"]),
        ("az://bucket", &["AZURE_STORAGE_ACCOUNT_KEY=a2V5", "AZURE_CREDENTIAL_TYPE=managed_identity"]),
    ] {
        let error = create_provider(variables).open_bucket(&url.parse().unwrap()).unwrap_err();
        assert!(error.contains("MESHVM_INSTANCE_CREDENTIALS=1"), "{url} {variables:?}: {error}");
    }
    for (url, variables) in [
        ("s3://bucket", &["AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=key"][..]),
        ("gs://bucket", &["GOOGLE_BEARER_TOKEN=token"]),
        ("az://bucket", &["AZURE_STORAGE_ACCOUNT_NAME=name", "AZURE_STORAGE_ACCOUNT_KEY=a2V5"]),
    ] {
        create_provider(variables).open_bucket(&url.parse().unwrap()).unwrap();
    }
}

#[tokio::test]
async fn no_access_follows_a_symbolic_link_out_of_the_location() {
    let directory = tempfile::tempdir().unwrap();
    let (store, outside) = (open_store(directory.path()), directory.path().join("outside"));
    fs::create_dir(&outside).unwrap();
    fs::write(outside.join("file"), "secret").unwrap();
    fs::write(directory.path().join("location/inside"), "content").unwrap();
    symlink("../inside", directory.path().join("location/data/alias")).unwrap();
    assert_eq!(store.read("alias").await.unwrap(), "content");

    symlink(&outside, directory.path().join("location/data/directory")).unwrap();
    symlink(outside.join("file"), directory.path().join("location/data/link")).unwrap();
    let tasks = LocalSet::new();
    let outcomes = tasks.run_until(async {
        [
            store.read("link").await.map(drop),
            store.find("directory/file").await.map(drop),
            store.list("").await.map(drop),
            store.write("directory/new/file", "x".into()).await,
            store.delete(&["directory/file".to_owned()]).await,
        ]
    });
    for outcome in outcomes.await {
        assert!(outcome.unwrap_err().to_string().ends_with("by a symbolic link"));
    }
    assert!(store.read("../../outside/file").await.unwrap_err().to_string().contains("\"..\""));
    assert_eq!(fs::read_dir(&outside).unwrap().count(), 1);
}

/// Each access has resolved its path before the links appear.
#[test]
fn no_access_follows_a_link_that_has_replaced_a_part_of_its_resolved_path() {
    let directory = tempfile::tempdir().unwrap();
    let (store, outside) = (open_store(directory.path()), directory.path().join("outside"));
    let location = LocalLocation::open(&store.location).unwrap();
    let [nested_path, link_path, new_path] = ["directory/file", "link", "directory/new/file"]
        .map(|name| location.resolve_url(&store.url.join(name).unwrap()).unwrap());
    fs::create_dir(&outside).unwrap();
    fs::write(outside.join("file"), "secret").unwrap();
    symlink(&outside, nested_path.parent().unwrap()).unwrap();
    symlink(outside.join("file"), &link_path).unwrap();
    assert_eq!(fs::read(&nested_path).unwrap(), b"secret");

    for path in [&nested_path, &link_path] {
        assert!(!matches!(location.open_resolved_file(path), Ok(Some(_))), "{path:?}");
    }
    for path in [&nested_path, &new_path] {
        location.write_resolved_file(path, b"x").unwrap_err();
    }
    location.write_resolved_file(&link_path, b"x").unwrap();
    location.delete_resolved_file(&nested_path).unwrap();
    assert_eq!(
        (fs::read(outside.join("file")).unwrap(), fs::read_dir(&outside).unwrap().count()),
        (b"secret".into(), 1)
    );
}

/// Gives the file a fixed modification time, as a reproducible archive has.
fn write_with_fixed_time(path: &std::path::Path, content: &str) {
    fs::write(path, content).unwrap();
    fs::File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
}

#[tokio::test]
async fn input_that_is_replaced_by_one_of_equal_size_and_time_has_changed() {
    for uses_link in [false, true] {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        // The second node has its own copy of the location.
        let stores = directories.each_ref().map(|directory| open_store(directory.path()));
        let paths = directories.each_ref().map(|directory| directory.path().join("location/data/a.csv"));
        for path in &paths {
            write_with_fixed_time(path, "old");
            write_with_fixed_time(&path.with_file_name("_new"), "new");
            symlink("_new", path.with_file_name("_link")).unwrap();
        }
        let object = stores[0].list_input_files().await.unwrap().0.remove(0).object;
        stores[0].check_local_files(&[&object]).await.unwrap();
        assert_eq!(stores[1].read_range(&object, 0..1).await.unwrap(), "o");
        for (store, path) in stores.iter().zip(&paths) {
            fs::rename(path.with_file_name(if uses_link { "_link" } else { "_new" }), path).unwrap();
            let error = store.read_range(&object, 1..3).await.unwrap_err();
            assert!(error.to_string().ends_with("/a.csv has changed during the operation"), "{error}");
            assert_eq!(store.check_local_files(&[&object]).await.unwrap_err().to_string(), error.to_string());
        }
    }
}

#[tokio::test]
async fn input_has_the_version_of_a_listing() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    fs::write(directory.path().join("location/data/a.csv"), "x").unwrap();
    assert_eq!(store.list_input_files().await.unwrap().0.remove(0).object, store.list("").await.unwrap()[0]);
}

#[tokio::test]
async fn missing_truncated_and_changed_files_are_named() {
    let directory = tempfile::tempdir().unwrap();
    let (store, path) = (open_store(directory.path()), directory.path().join("location/data/a b%.csv"));
    fs::write(&path, "0123456789").unwrap();
    let [object] = &store.list("").await.unwrap()[..] else { panic!("expected one object") };
    assert_eq!(store.read_range(object, 6..8).await.unwrap(), "67");
    for content in ["012", "01234567890"] {
        fs::write(&path, content).unwrap();
        let error = store.read_range(object, 6..8).await.unwrap_err();
        assert!(error.to_string().ends_with("/a b%25.csv has changed during the operation"), "{error}");
    }
    fs::remove_file(&path).unwrap();
    let error = store.read_range(object, 6..8).await.unwrap_err();
    assert_eq!(error.get_kind(), ErrorKind::Permanent);
    assert!(error.to_string().contains("/a b%25.csv: "), "{error}");
}

#[tokio::test]
async fn write_that_outlasts_its_lease_is_deleted_only_if_its_files_are_discarded() {
    for discards_files in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let lock = crate::lease::ChangeLock::default();
        let store = Store { lease: Lease::new(lock.clone()), ..open_store(directory.path()) };
        store.lease.renew(Instant::now());
        let revocation = async {
            // The write has begun once it holds its lock.
            while lock.try_write().is_ok() {
                tokio::task::yield_now().await;
            }
            store.lease.revoke(discards_files);
        };
        let writes = async {
            tokio::join!(biased; store.write_staged("first", "x".into()), revocation).0.unwrap();
            store.write_staged("second", "x".into()).await.unwrap_err();
        };
        LocalSet::new().run_until(writes).await;
        assert_eq!(store.list("").await.unwrap().len(), usize::from(!discards_files));
    }
}

#[tokio::test]
async fn partial_files_are_removed() {
    let directory = tempfile::tempdir().unwrap();
    let (store, path) = (open_store(directory.path()), directory.path().join("location/data"));
    ["part#1", "part", "part#a", "other#1"].iter().for_each(|name| fs::write(path.join(name), "x").unwrap());
    LocalSet::new().run_until(store.remove_partial_files(|name| name == "part")).await.unwrap();
    assert_eq!([path.join("part#1").exists(), fs::read_dir(&path).unwrap().count() == 3], [false, true]);
}

/// The directories of cloned disks have equal inodes and creation times, as if the nodes shared one.
#[tokio::test]
async fn node_reads_its_own_copy_of_a_file_in_an_identical_directory() {
    let directory = tempfile::tempdir().unwrap();
    let (stores, path) = ([(); 2].map(|()| open_store(directory.path())), directory.path().join("location/data/a.csv"));
    write_with_fixed_time(&path, "row");
    let object = stores[0].list_input_files().await.unwrap().0.remove(0).object;
    write_with_fixed_time(&path.with_file_name("_copy"), "row");
    fs::rename(path.with_file_name("_copy"), &path).unwrap();
    assert_eq!(stores[1].read_range(&object, 0..3).await.unwrap(), "row");
}
