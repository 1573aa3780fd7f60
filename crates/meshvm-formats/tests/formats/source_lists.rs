//! Several files, directories and Hive paths.

use std::cell::Cell;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use arrow_array::{Int64Array, StringArray};
use meshvm_formats::{ColumnType, CsvOptions, DirectoryFile, DirectoryListing, FileOptions, OutputFormat, SourceList};

use crate::records::{RECORD_SHAPE, import_bytes, read_records};
use crate::tables::{encode_lines, encode_parquet};

/// The relative path and the content of each file.
type Files<'a> = &'a [(&'a str, &'a [u8])];

fn create_options(partition_template: &str) -> FileOptions {
    let csv = CsvOptions { partition_template: partition_template.parse().ok(), ..Default::default() };
    FileOptions { csv, ..Default::default() }
}

fn write_files(directory: &Path, files: Files<'_>) {
    for (name, content) in files {
        fs::create_dir_all(directory.join(name).parent().unwrap()).unwrap();
        fs::write(directory.join(name), content).unwrap();
    }
}

/// Returns `PARTITION KEY VALUE` for each record of a directory with `files`, or the error without that directory.
async fn import_files(files: Files<'_>, options: &FileOptions) -> Result<Vec<String>, String> {
    let directory = tempfile::tempdir().unwrap();
    write_files(directory.path(), files);
    let (records, error) = match SourceList::open(&[directory.path().into()]) {
        Ok(sources) => read_records(sources, options).await,
        Err(error) => (String::new(), Some(error.to_string())),
    };
    let format_record = |line| {
        let record: serde_json::Value = serde_json::from_str(line).unwrap();
        format!("{} {} {}", record["partition"].as_str().unwrap(), record["key"].as_str().unwrap(), record["value"])
    };
    let records = records.lines().map(format_record).collect();
    error.map_or(Ok(records), |error| Err(error.replace(&format!("{}/", directory.path().display()), "")))
}

/// The contract of concatenation: the same bytes are also one valid file, so only separate files have two headers.
#[tokio::test]
async fn file_has_one_header_and_each_file_has_its_own() {
    let (first, options) = ("key,city,zone\na,Oslo,N\n", create_options("p"));
    let cases = [
        ("key,city,zone\nb,Kiel,S\n", 2),
        ("status,key,owner\nopen,b,ada\n", 3),
        ("February,,\nkey,city,zone\nb,Kiel,S\n", 3),
    ];
    for (second, expected_row_count) in cases {
        let (records, error) = import_bytes([first, second].concat().as_bytes(), &options).await;
        assert_eq!((records.lines().count(), error), (expected_row_count, None), "{second}");
        let records = import_files(&[("1.csv", first.as_bytes()), ("2.csv", second.as_bytes())], &options).await;
        assert_eq!(Vec::from_iter(records.unwrap().iter().map(|record| &record[..4])), ["p a ", "p b "], "{second}");
    }
}

/// The contract of pipes: a writer that dies within a row has sent the bytes of a valid file.
#[tokio::test]
async fn last_row_of_a_stream_needs_no_line_break() {
    let expected = import_bytes(b"key,n\na,12\n", &create_options("p")).await;
    assert_eq!(
        (import_bytes(b"key,n\na,12", &create_options("p")).await, expected.0.lines().count()),
        (expected.clone(), 1)
    );
}

#[tokio::test]
async fn files_are_listed_once_in_name_order_without_markers() {
    let directory = tempfile::tempdir().unwrap();
    let expected = ["a.csv", "b/_day=1/0", "b/c/10.csv", "b/c/2.csv", "b/z.csv", "c/_named.csv"];
    let markers = ["b/_SUCCESS", "b/.z.csv.crc", "b/_temporary/0.csv", "b/.git/x", "b/c_$folder$", "b/_manifest.json"];
    write_files(directory.path(), &Vec::from_iter(expected.iter().chain(&markers).map(|&name| (name, &b"x"[..]))));
    write_files(directory.path(), &[("b/empty.csv", b"")]);
    std::os::unix::fs::symlink("missing", directory.path().join("b/.#z.csv")).unwrap();
    let paths = ["c/_named.csv", "b", "a.csv", "b/z.csv"].map(|name| directory.path().join(name));
    let mut sources = SourceList::open(&paths).unwrap().read_ahead(|_| Box::pin(async { Ok(()) }));
    let mut names = Vec::new();
    while let Some((name, ())) = sources.next().await.unwrap() {
        names.push(name);
    }
    assert_eq!(names, expected.map(|name| directory.path().join(name).display().to_string()));
}

#[test]
fn object_that_stands_for_a_directory_is_no_data_file() {
    let objects = [("table.parquet/0.parquet", 9), ("table.parquet", 0), ("table.parquet.parquet", 0)];
    let files = objects.map(|(name, length)| DirectoryFile { path: name.into(), length, checksum: None, handle: name });
    let listing = DirectoryListing::select_files("s3://bucket".as_ref(), files.into()).unwrap();
    assert_eq!(
        Vec::from_iter(listing.into_data_files().unwrap().iter().map(|file| file.handle)),
        [objects[0].0, objects[2].0]
    );
}

/// Writes `00.csv`, `01.csv` and so on, each with one of `rows` below the header `key,fee`.
fn write_numbered_files(rows: impl IntoIterator<Item = String>) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    for (index, row) in rows.into_iter().enumerate() {
        fs::write(directory.path().join(format!("{index:02}.csv")), format!("key,fee\n{row}\n")).unwrap();
    }
    directory
}

#[tokio::test]
async fn bounded_number_of_files_is_converted_ahead() {
    let (directory, options) = (write_numbered_files((0..20).map(|fee| format!("k,{fee}"))), create_options("p"));
    let (sources, started_count) = (SourceList::open(&[directory.path().into()]).unwrap(), Cell::new(0));
    let mut sources = sources.read_ahead(|source| {
        started_count.set(started_count.get() + 1);
        source.start_conversion(&options, RECORD_SHAPE, drop)
    });
    for index in 0..20 {
        assert!(sources.next().await.unwrap().unwrap().0.ends_with(&format!("{index:02}.csv")));
        assert_eq!(started_count.get(), (index + 9).min(20));
    }
    assert!(sources.next().await.unwrap().is_none());
}

#[tokio::test]
async fn files_that_are_converted_ahead_have_the_currency_and_precede_the_errors_of_later_files() {
    let mut options = create_options("p");
    options.csv.column_types.push(("fee".into(), ColumnType::Decimal));
    // The files 3 to 8 are converted before the currency of file 2 is known, and file 6 has no key.
    let fees = ["0", "1", "$2", "3", "$4", "€5", "6\n,6", "€7", "€8"];
    let directory = write_numbered_files(fees.map(|fee| format!("k,{fee}")));
    let (records, error) = read_records(SourceList::open(&[directory.path().into()]).unwrap(), &options).await;
    assert_eq!(records, "{\"partition\":\"p\",\"key\":\"k\",\"value\":{\"fee\":\"4\"}}\n");
    assert!(error.as_ref().unwrap().contains("05.csv, line 2: \"€5\" does not have the currency $"), "{error:?}");
}

#[tokio::test]
async fn errors_name_their_file() {
    let first = ("a.csv", &b"key,fee\n1,$1\n"[..]);
    let cases: [(Files<'_>, &str); 8] = [
        (&[], "the directory has no files"),
        (&[("_SUCCESS", b"")], "the directory has no files"),
        (&[first, ("b.xlsx", b"x")], "b.xlsx: a .xlsx file cannot be read"),
        (&[first, ("b.parquet", b"")], "b.parquet: "),
        (&[first, ("README", b"Fees\n")], "README: no header row"),
        (&[first, ("b.csv", b"fee,key\n1,2\n3,\n")], "b.csv, line 3: "),
        (&[first, ("b.csv", "key,fee\n2,€1\n".as_bytes())], "b.csv, line 2: \"€1\" does not have the currency $"),
        (&[first, ("_delta_log/0.json", b"{}")], "_delta_log: the files of this table may include deleted rows"),
    ];
    let mut options = create_options("p");
    options.csv.column_types.push(("fee".into(), ColumnType::Decimal));
    for (files, expected) in cases {
        let error = import_files(files, &options).await.unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn every_format_has_the_columns_of_its_path() {
    let parquet = encode_parquet(vec![
        ("key", Arc::new(StringArray::from(vec!["k"]))),
        ("n", Arc::new(Int64Array::from(vec![1]))),
    ]);
    let mut options = create_options("{Depot}/x");
    options.csv.column_types.push(("hour".into(), ColumnType::Int));
    for (name, content) in
        [("a.csv", &b"key,n\nk,1\n"[..]), ("a.jsonl", br#"{"key":"k","n":1}"#), ("a=b.parquet", &parquet)]
    {
        let path = format!("zip=1/depot=K%C3%B6ln%2F2/zip=007/hour=09/n=2/note=__HIVE_DEFAULT_PARTITION__/{name}");
        let records = import_files(&[(&path, content)], &options).await;
        assert_eq!(records.unwrap(), [r#"Köln/2/x k {"n":1,"zip":"007","hour":9,"note":null}"#], "{name}");
        let path = format!("key=other/hour=1/depot=__HIVE_DEFAULT_PARTITION__/{name}");
        let error = import_files(&[(&path, content)], &options).await.unwrap_err();
        assert!(error.contains("the partition column \"depot\" is null"), "{error}");
        let records =
            import_files(&[(&format!("key=other/partition=p/{name}"), content)], &create_options("{partition}")).await;
        assert_eq!(records.unwrap(), [r#"p k {"n":1}"#], "{name}");
    }
    let records = import_files(&[("partition=p/key=k/a.csv", b"a,b\nx,y\n")], &FileOptions::default()).await;
    assert_eq!(records.unwrap(), [r#"p k {"a":"x","b":"y"}"#]);
}

#[tokio::test]
async fn export_below_a_hive_path_is_imported_unchanged() {
    let line = "{\"partition\":\"p\",\"key\":\"k\",\"value\":{\"n\":1}}\n";
    for (name, format) in [("day=1/a.jsonl", OutputFormat::JsonLines), ("day=1/a.parquet", OutputFormat::Parquet)] {
        let records = import_files(&[(name, &encode_lines(format, line))], &FileOptions::default()).await;
        assert_eq!(records.unwrap(), [r#"p k {"n":1}"#], "{name}");
    }
    let file = encode_parquet(vec![
        ("key", Arc::new(StringArray::from(vec!["k"]))),
        ("value", Arc::new(Int64Array::from(vec![1]))),
    ]);
    assert_eq!(import_files(&[("partition=p/a.parquet", &file)], &FileOptions::default()).await.unwrap(), ["p k 1"]);
}

#[tokio::test]
async fn directory_that_a_path_leaves_gives_no_column() {
    let directory = tempfile::tempdir().unwrap();
    write_files(directory.path(), &[("year=1/day=2/a.csv", b""), ("year=1/a.csv", b"key,n\nk,1\n")]);
    let sources = SourceList::open(&[directory.path().join("year=1/day=2/../a.csv")]).unwrap();
    let (records, _) = read_records(sources, &create_options("p")).await;
    assert_eq!(records, "{\"partition\":\"p\",\"key\":\"k\",\"value\":{\"n\":1,\"year\":\"1\"}}\n");
}

#[tokio::test]
async fn files_without_text_in_a_directory_have_no_rows() {
    let (empty_archive, options) = (zstd::encode_all(&b""[..], 1).unwrap(), create_options("p"));
    let files: Files<'_> =
        &[("1.csv.zst", &empty_archive), ("2.csv", b"key,fee\na,1\n"), ("3.csv", b"\r\n"), ("4.csv", b"\xef\xbb\xbf")];
    assert_eq!(import_files(files, &options).await.unwrap(), [r#"p a {"fee":1}"#]);
    let error = import_files(&[("1.csv", b"\nfee\n")], &options).await.unwrap_err();
    assert!(error.contains("no header row"), "{error}");
}
