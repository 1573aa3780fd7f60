//! What the path of an `OutputFile` has after its command has ended.

use std::fs;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use meshvm_formats::OutputFile;

#[test]
fn export_replaces_its_file_only_when_it_is_complete() {
    for has_hard_link in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let [path, link] = ["export", "link"].map(|name| directory.path().join(name));
        fs::write(&path, "previous\n").unwrap();
        let read_path = if has_hard_link { fs::hard_link(&path, &link).map(|()| &link).unwrap() } else { &path };
        let mut output = OutputFile::open(Some(&path)).unwrap().for_records();
        output.write_block(b"new\n").unwrap();
        assert_eq!(fs::read_to_string(read_path).unwrap(), "previous\n");
        output.finish().unwrap();
        assert_eq!(fs::read_to_string(read_path).unwrap(), "new\n");
    }
}

#[test]
fn shared_path_has_the_output_of_the_command_that_ends_last() {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    let [long, short] = ["long\n", "short\n"].map(|text| {
        let mut output = OutputFile::open(Some(&path)).unwrap().with_incremental_writes();
        output.write_block(text.as_bytes()).unwrap();
        (output, text)
    });
    for (output, expected) in [short, long] {
        output.finish_durably().unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), expected);
    }
}

#[test]
fn replacement_has_the_attributes_of_the_earlier_file_and_does_not_write_to_it() {
    let path = tempfile::NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap().into_temp_path();
    fs::write(&path, "previous\n").unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    rustix::fs::setxattr(&*path, "user.origin", b"audit", rustix::fs::XattrFlags::empty()).unwrap();
    let (mut earlier_file, mut earlier_text) = (fs::File::open(&path).unwrap(), String::new());
    write_record(OutputFile::open(Some(&path)).unwrap().for_records()).finish().unwrap();
    assert_eq!(rustix::fs::getxattr(&*path, "user.origin", &mut [0_u8; 8]), Ok(5));
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o640);
    earlier_file.read_to_string(&mut earlier_text).unwrap();
    assert_eq!([earlier_text, fs::read_to_string(&path).unwrap()], ["previous\n", RECORD_LINE]);
}

const RECORD_LINE: &str = "{\"partition\":\"p\",\"key\":\"k\",\"value\":1}\n";

fn write_record(mut output: OutputFile) -> OutputFile {
    output.write_block(RECORD_LINE.as_bytes()).unwrap();
    output
}

#[test]
fn unfinished_output_leaves_no_new_file_and_changes_no_earlier_one() {
    let open_results = |path: &Path| OutputFile::open(Some(path)).unwrap();
    for name in ["output.jsonl", "output.jsonl.gz", "output.jsonl.zst", "output.parquet"] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(name);
        drop([open_results(&path), open_results(&path).for_records()].map(write_record));
        drop(open_results(&path).with_incremental_writes());
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 0, "{name}");
        fs::write(&path, "previous\n").unwrap();
        for configure in [std::convert::identity, OutputFile::for_records, OutputFile::with_incremental_writes] {
            drop(write_record(configure(open_results(&path))));
            assert_eq!(fs::read_to_string(&path).unwrap(), "previous\n", "{name}");
        }
    }
}

#[test]
fn incremental_output_to_a_new_path_is_visible_at_once() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("results.jsonl");
    let _output = write_record(OutputFile::open(Some(&path)).unwrap().with_incremental_writes());
    assert_eq!(fs::read_to_string(&path).unwrap(), RECORD_LINE);
}

#[test]
fn partial_export_replaces_no_earlier_file() {
    let directory = tempfile::tempdir().unwrap();
    let [path, partial_path] = ["export", "partial-export"].map(|name| directory.path().join(name));
    fs::write(&path, "previous\n").unwrap();
    write_record(OutputFile::open(Some(&path)).unwrap().for_records()).finish_partial().unwrap();
    assert_eq!([path, partial_path].map(|path| fs::read_to_string(path).unwrap()), ["previous\n", RECORD_LINE]);
}

#[test]
fn symbolic_link_stays_and_its_missing_target_is_created() {
    let directory = tempfile::tempdir().unwrap();
    let link_path = directory.path().join("latest");
    std::os::unix::fs::symlink("monday", &link_path).unwrap();
    write_record(OutputFile::open(Some(&link_path)).unwrap()).finish().unwrap();
    assert!(link_path.is_symlink());
    assert_eq!(fs::read_to_string(directory.path().join("monday")).unwrap(), RECORD_LINE);
}

#[test]
fn path_that_cannot_be_written_is_refused_before_the_first_write() {
    let directory = tempfile::tempdir().unwrap();
    for name in ["", "missing/", "missing/export", &"x".repeat(300)] {
        assert!(OutputFile::open(Some(&directory.path().join(name))).is_err(), "{name}");
    }
}

#[test]
fn export_through_a_link_to_a_descriptor_writes_the_open_file() {
    let directory = tempfile::tempdir().unwrap();
    let (path, link_path) = (directory.path().join("stdout"), directory.path().join("link"));
    let file = std::fs::File::create_new(&path).unwrap();
    std::os::unix::fs::symlink(format!("/dev/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file)), &link_path).unwrap();
    let mut output = OutputFile::open(Some(&link_path)).unwrap().for_records();
    output.write_block(b"1\n").unwrap();
    output.finish().unwrap();
    assert_eq!(std::io::read_to_string(file).unwrap(), "1\n");
}

#[test]
fn extension_of_a_format_that_is_not_written_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    for name in ["export.csv", "export.TSV.gz", "export.xlsx", "export.parquet.zst"] {
        let error = OutputFile::open(Some(&directory.path().join(name))).err().expect(name);
        assert!(error.to_string().contains("names another format"), "{error}");
    }
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}
