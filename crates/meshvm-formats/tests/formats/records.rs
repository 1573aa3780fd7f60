//! Reads sources into the records that an import would store.

use std::collections::BTreeMap;

use meshvm_formats::{FileOptions, JsonLines, RowShape, Source, SourceList, THREAD_COUNT_MAX, write_member};

pub(crate) const RECORD_SHAPE: RowShape<2> = RowShape {
    names: [("partition", 256), ("key", 1024)],
    payload: ("value", 4 << 20),
    payload_repeats_names: false,
    requires_object: false,
    needs_payload: true,
};

fn format_record(names: [String; 2], value: &[u8]) -> ([String; 2], String) {
    let mut line = Vec::new();
    write_member(br#"{"partition":"#, &names[0], &mut line);
    write_member(br#","key":"#, &names[1], &mut line);
    line.extend(br#","value":"#);
    meshvm_document::write_json(value, &mut line).unwrap();
    (names, String::from_utf8(line).unwrap() + "}\n")
}

/// Returns the records before the first error as JSON lines in key order, and that error.
pub(crate) async fn read_records(sources: impl Into<SourceList>, options: &FileOptions) -> (String, Option<String>) {
    let mut records = BTreeMap::new();
    let outcome: meshvm_formats::Result<()> = async {
        let parse_rows =
            |lines: JsonLines| lines.parse_rows(RECORD_SHAPE, THREAD_COUNT_MAX, format_record, |rows| rows);
        let mut sources =
            sources.into().read_ahead(|source| source.start_conversion(options, RECORD_SHAPE, parse_rows));
        while let Some((_, mut chunks)) = sources.next().await? {
            while let Some(chunk) = chunks.next().await? {
                records.extend(chunk.output.into_iter().map(|(_, record)| record));
            }
        }
        Ok(())
    }
    .await;
    (records.into_values().collect(), outcome.err().map(|error| error.to_string()))
}

/// Reads `content` as a file and as a stream, which must give the same outcome.
pub(crate) async fn import_bytes(content: &[u8], options: &FileOptions) -> (String, Option<String>) {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    std::fs::write(&path, content).unwrap();
    let stream = Source::from_reader(&path.display().to_string(), std::io::Cursor::new(content.to_vec()));
    let expected = read_records(Source::open(&path).unwrap(), options).await;
    let actual = read_records(stream, options).await;
    assert!(actual == expected, "the file and the stream differ: {:?}, {:?}", expected.1, actual.1);
    expected
}
