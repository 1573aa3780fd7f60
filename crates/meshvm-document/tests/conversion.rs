use meshvm_document::{
    DocumentError, encode_json, encode_json_fields, encode_json_scalar_fields, find_field, read_int, read_map,
    read_str, validate, write_json,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::Value;

fn encode(json: &str) -> Result<Vec<u8>, DocumentError> {
    let mut document = Vec::new();
    encode_json(json.as_bytes(), &mut document).map(|()| document)
}

fn round_trip(json: &str) -> String {
    let document = encode(json).unwrap();
    validate(&document).unwrap();
    let mut output = Vec::new();
    write_json(&document, &mut output).unwrap();
    String::from_utf8(output).unwrap()
}

#[track_caller]
fn compare_field_encoders(json: &[u8]) {
    assert_eq!(encode_json_scalar_fields(json, &mut Vec::new()), encode_json_fields(json, &mut Vec::new()));
}

#[test]
fn scalar_fields_are_kept_and_containers_emptied() {
    let mut document = Vec::new();
    encode_json_scalar_fields(br#"{"id": 1, "a": {"b": [NaN]}, "c": [1], "id": "x"}"#, &mut document).unwrap();
    assert_eq!(Ok(document), encode(r#"{"id": "x", "a": {}, "c": []}"#));
}

#[test]
fn encoding_is_standard_messagepack() {
    let expected = b"\x82\xa1a\x94\x01\xff\xcc\x80\xd1\xff\x7f\xa1b\x93\xc0\xc3\xcb\x3f\xf0\0\0\0\0\0\0";
    assert_eq!(encode(r#"{"a": [1, -1, 128, -129], "b": [null, true, 1.0]}"#).unwrap(), expected);
}

#[test]
fn values_follow_python_json() {
    assert_eq!(round_trip(r#"{"a":1,"b":2,"\u0061":[3]}"#), r#"{"a":[3],"b":2}"#);
    assert_eq!(round_trip("[1.0, 1e2, -0, -0.0, 1e999, NaN, -Infinity]"), "[1.0,100.0,0,-0.0,Infinity,NaN,-Infinity]");
    assert_eq!(round_trip(r#""\ud83d\ude00\n""#), "\"😀\\n\"");
}

#[test]
fn integers_round_trip_at_every_encoding_boundary() {
    for shift in 0..64 {
        let boundary = -1_i64 << shift;
        for value in [boundary, boundary.wrapping_sub(1), boundary.wrapping_neg(), !boundary] {
            assert_eq!(round_trip(&value.to_string()), value.to_string());
        }
    }
}

#[test]
fn containers_round_trip_at_every_length_boundary() {
    for length in [0, 15, 16, 31, 32, 255, 256, 65_535, 65_536] {
        let entries = (0..length).map(|index| format!("\"{index}\":0")).collect::<Vec<_>>().join(",");
        let json = format!("[\"{}\",[{}],{{{entries}}}]", "x".repeat(length), vec!["1"; length].join(","));
        assert_eq!(round_trip(&json), json);
        if length > 0 {
            assert_eq!(round_trip(&format!("{{{entries},{entries}}}")), format!("{{{entries}}}"));
        }
    }
}

#[test]
fn invalid_json_is_refused_and_leaves_output_unchanged() {
    let too_deep = "[".repeat(129) + &"]".repeat(129);
    for (json, expected) in [
        ("[9223372036854775808]", "64-bit"),
        ("-9223372036854775809", "64-bit"),
        (r#"["\ud800"]"#, "surrogate"),
        (r#"["\udc00"]"#, "surrogate"),
        ("[1] 2", "byte 4"),
        ("[1,]", "invalid JSON"),
        ("[x]", "invalid JSON"),
        ("01", "invalid JSON"),
        ("", "invalid JSON"),
        (&too_deep, "128 levels"),
    ] {
        let mut output = vec![7];
        let message = encode_json(json.as_bytes(), &mut output).unwrap_err().to_string();
        assert!(message.contains(expected), "{json}: {message}");
        assert_eq!(output, [7]);
        compare_field_encoders(format!(r#"{{"input": [{json}]}}"#).as_bytes());
    }
    assert_eq!(round_trip(&too_deep[1..257]), too_deep[1..257]);
}

#[test]
fn edited_json_is_read_as_by_serde_json() {
    let original = br#"{"a": [1, -20, 0.5, 123456789012345678, true, null], "b":{"k":"0123456789abcde","k":"\u00e9"}, "":[], "last":"0123456789abcdef"}"#;
    for (index, byte, removed_count) in (0..original.len()).flat_map(|index| {
        (0..=u8::MAX).flat_map(move |byte| (0..=2.min(original.len() - index)).map(move |count| (index, byte, count)))
    }) {
        let json = [&original[..index], &[byte], &original[index + removed_count..]].concat();
        let (text, mut document) = (String::from_utf8_lossy(&json), Vec::new());
        match (encode_json(&json, &mut document), serde_json::from_slice::<Value>(&json)) {
            // serde_json reads `-0` as a float, and refuses a float that overflows.
            (Ok(()), Ok(value)) => assert!(text.contains("-0") || Ok(document) == encode(&value.to_string()), "{text}"),
            (Ok(()), Err(error)) => assert!(error.to_string().starts_with("number out of range"), "{text}"),
            (Err(error), expected) => assert!(expected.is_err(), "{text}: {error}"),
        }
    }
}

#[test]
fn validate_refuses_everything_outside_the_subset() {
    let too_deep = [vec![0x91; 128], vec![0x90]].concat();
    let documents: [&[u8]; 11] = [
        b"",
        b"\x01\x01",
        b"\xcc\x01",
        b"\xd0\x7f",
        b"\xc4\x00",
        b"\xa1\xff",
        b"\x81\x01\x01",
        b"\x82\xa1a\x01\xa1a\x02",
        b"\xcf\x80\0\0\0\0\0\0\0",
        b"\xdd\xff\xff\xff\xff",
        &too_deep,
    ];
    for document in documents {
        assert!(validate(document).is_err(), "{document:x?}");
    }
}

#[test]
fn fields_are_documents() {
    let document = encode(r#"{"id": "é", "input": {"n": 7}}"#).unwrap();
    let entries: Vec<_> = read_map(&document).unwrap().map(Result::unwrap).collect();
    assert_eq!((entries[0].0, read_str(entries[0].1)), ("id", Ok("é")));
    assert_eq!(read_int(find_field(entries[1].1, "n").unwrap().unwrap()), Ok(7));
    assert_eq!(Vec::from_iter(read_map(&document).unwrap().assume_valid().map(Result::unwrap)), entries);
    assert_eq!(find_field(&document, "n"), Ok(None));
    assert_eq!(read_int(&document).unwrap_err().to_string(), "expected an integer, found an object");
}

fn generate_value() -> impl Strategy<Value = Value> {
    let scalar = prop_oneof![
        any::<Option<bool>>().prop_map(Value::from),
        any::<i64>().prop_map(Value::from),
        any::<f64>().prop_map(Value::from),
        "(?s).{0,40}|[ -~]{0,300}".prop_map(Value::from),
    ];
    scalar.prop_recursive(3, 64, 20, |element| {
        prop_oneof![
            prop::collection::vec(element.clone(), 0..20).prop_map(Value::from),
            prop::collection::vec((".{0,3}", element), 0..20).prop_map(Value::from_iter),
        ]
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn round_trip_agrees_with_serde_json(value in generate_value()) {
        prop_assert_eq!(round_trip(&format!("{value:#}")), value.to_string());
    }

    #[test]
    fn corrupted_json_has_the_same_error_without_its_containers(value in generate_value(), index: usize) {
        let mut json = format!(r#"{{"input": [{value}]}}"#).into_bytes();
        let index = index % json.len();
        for byte in 0..=u8::MAX {
            json[index] = byte;
            compare_field_encoders(&json);
        }
    }

    #[test]
    fn corrupted_document_is_refused_or_canonical(value in generate_value(), index: usize, byte: u8) {
        let mut document = encode(&value.to_string()).unwrap();
        let index = index % document.len();
        document[index] = byte;
        let mut json = Vec::new();
        let conversion = write_json(&document, &mut json);
        if validate(&document).is_ok() {
            prop_assert_eq!(conversion, Ok(()));
            let json = String::from_utf8(json).unwrap();
            prop_assert!(json.contains("NaN") || encode(&json).unwrap() == document);
        }
    }
}
