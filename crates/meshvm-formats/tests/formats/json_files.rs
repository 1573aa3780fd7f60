//! JSON Lines: chunk boundaries, encodings and invalid lines.

use meshvm_formats::FileOptions;

use crate::records::import_bytes;

/// The length of the chunks that are parsed in parallel.
const CHUNK_BYTES: usize = 512 << 10;

/// Returns a record's line of exactly `length` bytes.
fn format_line(key: usize, length: usize) -> String {
    let prefix = format!(r#"{{"partition":"p{}","key":"{key:06}","value":""#, key / 1000);
    format!("{prefix}{}\"}}\n", "x".repeat(length - prefix.len() - 3))
}

#[tokio::test]
async fn every_line_is_read_once_wherever_it_meets_a_chunk_boundary() {
    for first_length in CHUNK_BYTES - 2..=CHUNK_BYTES + 2 {
        let lengths = [first_length, 100, CHUNK_BYTES - 100, 3 * CHUNK_BYTES, 100];
        let text: String = lengths.into_iter().enumerate().map(|(key, length)| format_line(key, length)).collect();
        assert!(import_bytes(text.trim_end().as_bytes(), &FileOptions::default()).await == (text.clone(), None));
        let (_, error) = import_bytes(format!("{text}oops").as_bytes(), &FileOptions::default()).await;
        assert!(error.unwrap().contains("line 6: "), "first line of {first_length} bytes");
    }
}

#[tokio::test]
async fn encodings_and_line_endings_give_the_same_records() {
    let expected = "{\"partition\":\"Köln\",\"key\":\"7\",\"value\":[1.0]}\n";
    let text = "\r\n  {\"value\": [1.0], \"key\": 7, \"partition\": \"Köln\", \"note\": null} \r\n\r\n";
    let with_mark = format!("\u{feff}{text}");
    let cases: [(Vec<u8>, _); 4] = [
        (text.into(), None),
        (with_mark.clone().into(), None),
        (with_mark.encode_utf16().flat_map(u16::to_le_bytes).collect(), None),
        (text.chars().map(|character| character as u8).collect(), Some("latin1".to_owned())),
    ];
    for (content, encoding) in cases {
        let options = FileOptions { encoding, ..Default::default() };
        assert_eq!(import_bytes(&content, &options).await, (expected.to_owned(), None));
    }
}

#[tokio::test]
async fn the_deepest_record_that_a_program_can_write_is_imported() {
    let format_row =
        |depth| format!("{{\"partition\":\"p\",\"key\":\"k\",\"value\":{}{}}}\n", "[".repeat(depth), "]".repeat(depth));
    let [deepest, too_deep] = [0, 1].map(|excess| format_row(meshvm_document::NESTING_DEPTH_MAX + excess));
    assert_eq!(import_bytes(deepest.as_bytes(), &FileOptions::default()).await, (deepest.clone(), None));
    assert!(import_bytes(too_deep.as_bytes(), &FileOptions::default()).await.1.unwrap().contains("128 levels"));
}

#[tokio::test]
async fn invalid_lines_name_their_cause() {
    let long_key = format!(r#"{{"partition":"p","key":"{}","value":1}}"#, "k".repeat(1025));
    let long_line = format!("{{{}}}", " ".repeat(64 << 20));
    let cases: [(&[u8], &str); 9] = [
        (br#"{"partition":"p","key":"k"}"#, r#"the field "value" is missing"#),
        (br#"{"partition":"p","key":1.5,"value":1}"#, r#""key" must be a string or an integer"#),
        (br#"{"partition":"p","key":"k","value":9223372036854775808}"#, "outside the 64-bit range"),
        (b"{\"partition\":\"K\xf6ln\",\"key\":\"k\",\"value\":1}", "--encoding"),
        (b"[{}]", "not an array"),
        (b"partition,key", "--format csv"),
        (b"{\n}", "on each line"),
        (long_key.as_bytes(), "1025 bytes, and the limit is 1024"),
        (long_line.as_bytes(), "the line is longer than"),
    ];
    for (content, expected) in cases {
        let (records, error) = import_bytes(content, &FileOptions::default()).await;
        let error = error.unwrap();
        assert!(records.is_empty() && error.contains("line 1: ") && error.contains(expected), "{error}");
    }
}
