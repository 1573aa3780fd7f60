//! What the path of an `OutputFile` has after its command has ended.

use std::fs;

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
        let mut output = OutputFile::open(Some(&path)).unwrap();
        output.write_block(text.as_bytes()).unwrap();
        (output, text)
    });
    for (output, expected) in [short, long] {
        output.finish_durably().unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), expected);
    }
}

#[test]
fn export_keeps_the_extended_attributes_of_its_file() {
    let path = tempfile::NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap().into_temp_path();
    rustix::fs::setxattr(&*path, "user.origin", b"audit", rustix::fs::XattrFlags::empty()).unwrap();
    OutputFile::open(Some(&path)).unwrap().for_records().finish().unwrap();
    assert_eq!(rustix::fs::getxattr(&*path, "user.origin", &mut [0_u8; 8]), Ok(5));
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
