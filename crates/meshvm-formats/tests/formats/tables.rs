//! Parquet, flat JSON Lines, templates and compression.

use std::io::Write;
use std::sync::Arc;

use arrow_array::builder::{Int64Builder, MapBuilder, StringBuilder};
use arrow_array::types::{Int8Type, Int32Type};
use arrow_array::*;
use meshvm_formats::{
    ColumnType, CsvOptions, FileOptions, OutputEncoder, OutputFormat, Source, TableBuilder, TableKind, Template,
};
use parquet::arrow::ArrowWriter;
use parquet::basic::{ConvertedType, Encoding, Repetition, Type as PhysicalType};
use parquet::data_type::ByteArrayType;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::Type;

use crate::records::{import_bytes, read_records};

pub(crate) fn encode_lines(format: OutputFormat, text: &str) -> Vec<u8> {
    let mut encoder = OutputEncoder::new(format, TableKind::Records, &std::env::temp_dir()).unwrap();
    let mut output = Vec::new();
    encoder.write_lines(text.as_bytes(), &mut output).unwrap();
    encoder.finish(&mut output).unwrap();
    output
}

pub(crate) fn encode_parquet(columns: Vec<(&str, ArrayRef)>) -> Vec<u8> {
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

fn create_options() -> FileOptions {
    let [partition_template, key_template] = ["manifest/{manifest}", "{{{Tracking}}}"].map(|text| text.parse().ok());
    FileOptions { csv: CsvOptions { partition_template, key_template, ..Default::default() }, ..Default::default() }
}

#[tokio::test]
async fn every_format_gives_the_same_records() {
    let expected = concat!(
        r#"{"partition":"manifest/7","key":"{001}","value":{"grams":20}}"#,
        "\n",
        r#"{"partition":"manifest/8","key":"{002}","value":{"grams":null}}"#,
        "\n"
    );
    let csv = "manifest,tracking,grams\n7,001,20\n8,002,NULL\n";
    let json = "{\"manifest\":7,\"tracking\":\"001\",\"grams\":\"20\"}\n{\"grams\":\"NULL\",\"tracking\":\"002\",\"manifest\":8}\n";
    let mut files = vec![encode_parquet(vec![
        ("MANIFEST", Arc::new(Int32Array::from(vec![7, 8]))),
        ("tracking", Arc::new(StringArray::from(vec!["001", "002"]))),
        ("grams", Arc::new(Float64Array::from(vec![Some(20.0), None]))),
    ])];
    for text in [csv, json] {
        files.push(text.into());
        for format in [OutputFormat::Gzip, OutputFormat::Zstandard] {
            files.push([&text[..30], &text[30..]].map(|part| encode_lines(format, part)).concat());
        }
    }
    let mut options = create_options();
    options.csv.null_markers.push("NULL".into());
    options.csv.column_types.push(("grams".into(), ColumnType::Int));
    for (index, file) in files.iter().enumerate() {
        assert_eq!(import_bytes(file, &options).await, (expected.to_owned(), None), "file {index}");
    }
}

#[tokio::test]
async fn numeric_null_marker_applies_to_every_format() {
    let expected = concat!(
        r#"{"partition":"p","key":"a","value":{"count":null,"weight":null}}"#,
        "\n",
        r#"{"partition":"p","key":"b","value":{"count":0,"weight":-999.5}}"#,
        "\n"
    );
    let parquet = encode_parquet(vec![
        ("key", Arc::new(StringArray::from(vec!["a", "b"]))),
        ("count", Arc::new(Int32Array::from(vec![-999, 0]))),
        ("weight", Arc::new(Float64Array::from(vec![-999.0, -999.5]))),
    ]);
    let narrow_parquet = encode_parquet(vec![
        ("key", Arc::new(StringArray::from(vec!["a", "b"]))),
        ("count", Arc::new(Float32Array::from(vec![-999.9, 0.0]))),
        ("weight", Arc::new(Float64Array::from(vec![1e20, 0.0]))),
        ("price", Arc::new(Decimal128Array::from(vec![-99900, -99950]).with_precision_and_scale(9, 2).unwrap())),
    ]);
    let csv = "key,count,weight\na,-999,-999\nb,0,-999.5\n";
    let json = "{\"key\":\"a\",\"count\":-999,\"weight\":NaN}\n{\"key\":\"b\",\"count\":0,\"weight\":-999.5}\n";
    let mut options = FileOptions::default();
    options.csv.partition_template = "p".parse().ok();
    options.csv.null_markers = ["-999", "NaN", "0000", "-999.9", "1e20"].map(str::to_owned).into();
    let records = import_bytes(&narrow_parquet, &options).await.0;
    for value in [r#"{"count":null,"weight":null,"price":null}"#, r#"{"count":0.0,"weight":0.0,"price":"-999.50"}"#] {
        assert!(records.contains(value), "{records}");
    }
    for (index, file) in [csv.as_bytes(), json.as_bytes(), &parquet].into_iter().enumerate() {
        assert_eq!(import_bytes(file, &options).await, (expected.to_owned(), None), "file {index}");
    }
}

#[tokio::test]
async fn arrow_types_keep_their_values() {
    let mut maps = MapBuilder::new(None, Int64Builder::new(), StringBuilder::new());
    maps.keys().append_value(1);
    maps.values().append_value("a");
    maps.append(true).unwrap();
    let create_decimals =
        |scale| Decimal128Array::from(vec![-9007199254740993]).with_precision_and_scale(38, scale).unwrap();
    let cases: Vec<(ArrayRef, &str)> = vec![
        (Arc::new(create_decimals(2)), r#""-90071992547409.93""#),
        (Arc::new(create_decimals(0)), "-9007199254740993"),
        (Arc::new(Float32Array::from(vec![f32::NAN])), "NaN"),
        (Arc::new(Date32Array::from(vec![19_800])), r#""2024-03-18""#),
        (Arc::new(TimestampMillisecondArray::from(vec![1500])), r#""1970-01-01T00:00:01.500000""#),
        (
            Arc::new(TimestampMicrosecondArray::from(vec![0]).with_timezone("Europe/Berlin")),
            r#""1970-01-01T00:00:00+00:00""#,
        ),
        (Arc::new(BinaryArray::from(vec![&b"\x00\xff"[..]])), r#""00ff""#),
        (Arc::new(DictionaryArray::<Int8Type>::from_iter(["air"])), r#""air""#),
        (Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>([Some([Some(1), None])])), "[1,null]"),
        (Arc::new(maps.finish()), r#"{"1":"a"}"#),
    ];
    let create_file = |array| {
        let name: ArrayRef = Arc::new(StringArray::from(vec!["a"]));
        encode_parquet(vec![("partition", name.clone()), ("key", name), ("x", array)])
    };
    for (array, value) in cases {
        let expected = format!("{{\"partition\":\"a\",\"key\":\"a\",\"value\":{{\"x\":{value}}}}}\n");
        assert_eq!(import_bytes(&create_file(array), &FileOptions::default()).await, (expected, None));
    }
    let file = create_file(Arc::new(UInt64Array::from(vec![u64::MAX])));
    let error = import_bytes(&file, &FileOptions::default()).await.1.unwrap();
    assert!(error.contains(r#"line 1: in the column "x", 18446744073709551615 is outside"#), "{error}");
}

#[tokio::test]
async fn parquet_output_is_typed_where_that_is_exact_and_is_imported_unchanged() {
    let cases: [(&[&str], Option<&str>); 14] = [
        (&[], None),
        (&[r#"{"a":1,"b":[{"c":NaN},null],"d":null}"#, "null", r#"{"a":null,"b":[],"d":null}"#], None),
        (&["\"1\"", "null"], None),
        (&["[]", "[null]"], None),
        (&[r#"{"a":1}"#, r#"{"a":1.0}"#, r#"{"a":"1"}"#, r#"{"a":{}}"#], None),
        (&["[1,\"a\"]"], None),
        (&["1", "1.0", "\"1\"", "null"], Some("arrow.json")),
        (&[r#"{"a":1,"b":null}"#, r#"{"a":1}"#], None),
        (&[r#"{"a":1,"b":2}"#, r#"{"b":2,"a":1}"#], None),
        (&["{}", r#"{"a":[{"b":1},null,{"c":2.0},{"c":3}]}"#, r#"{"d":{},"a":null}"#], None),
        (&["1", "1.0", "-0.0", "NaN", "-9007199254740992"], None),
        (&["0.5", "9007199254740993"], Some("arrow.json")),
        (&["9007199254740993", "0.5"], Some("arrow.json")),
        (&["{}", "null"], Some("arrow.json")),
    ];
    for (values, expected_extension) in cases {
        let format_row = |(key, value)| format!("{{\"partition\":\"p\",\"key\":\"{key:04}\",\"value\":{value}}}\n");
        let text: String = values.iter().cycle().take(5000).enumerate().map(format_row).collect();
        let mut table = TableBuilder::new(TableKind::Records).unwrap();
        table.write_lines(text.as_bytes()).unwrap();
        assert_eq!(table.finish().unwrap().schema().field(2).extension_type_name(), expected_extension, "{values:?}");
        let (records, error) = import_bytes(&encode_lines(OutputFormat::Parquet, &text), &FileOptions::default()).await;
        assert!(records == text && error.is_none(), "{values:?}: {error:?} {records:.200}");
    }
}

#[tokio::test]
async fn truncated_file_is_refused() {
    for format in [OutputFormat::Gzip, OutputFormat::Zstandard, OutputFormat::Parquet] {
        let file = encode_lines(format, "{\"partition\":\"p\",\"key\":\"k\",\"value\":1}\n");
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        std::fs::write(&path, &file[..file.len() - 2]).unwrap();
        let (records, error) = read_records(Source::open(&path).unwrap(), &Default::default()).await;
        assert!(records.is_empty() && error.is_some(), "{format:?}");
        let stream = Source::from_reader("the stream", std::fs::File::open(&path).unwrap());
        assert!(read_records(stream, &Default::default()).await.1.is_some(), "{format:?}");
    }
}

#[tokio::test]
async fn row_without_a_usable_name_is_refused() {
    for (line, expected) in [
        (r#"{"manifest":1}"#, r#"the column "Tracking" is not among ["manifest"]"#),
        (r#"{"manifest":1,"tracking":null}"#, r#"the key column "tracking" is null"#),
        (r#"{"manifest":1.5,"tracking":1}"#, "must be a string or an integer"),
    ] {
        let error = import_bytes(line.as_bytes(), &create_options()).await.1.unwrap();
        assert!(error.contains("line 1: ") && error.contains(expected), "{error}");
    }
    for template in ["a/{", "a/}", "{}", "{a{b}"] {
        assert!(template.parse::<Template>().is_err(), "{template}");
    }
}

#[tokio::test]
async fn output_of_many_batches_keeps_every_row_in_order() {
    let padding = "x".repeat(2000);
    let format_row =
        |index| format!("{{\"partition\":\"p\",\"key\":\"{:04}\",\"value\":[\"{index}{padding}\"]}}\n", index % 3000);
    let [text, expected] = [0..6000, 3000..6000].map(|indexes| indexes.map(format_row).collect::<String>());
    for format in [OutputFormat::Gzip, OutputFormat::Zstandard, OutputFormat::Parquet] {
        let (records, error) = import_bytes(&encode_lines(format, &text), &FileOptions::default()).await;
        assert!(records == expected, "{format:?}: {error:?}");
    }
}

#[test]
fn value_with_too_many_leaves_or_too_many_null_cells_is_a_json_column() {
    let format_dict = |length: usize, value: &str| {
        format!("{{{}}}", Vec::from_iter((0..length).map(|key| format!("\"{key}\":{value}"))).join(","))
    };
    let sparse_list = format!("[{}{}]", format_dict(1000, "1"), ",null".repeat(10_000));
    let late_dict = format!("[{}{}]", "null,".repeat(10_000), format_dict(1000, "1"));
    let empty_lists = format!("[[{}]{}]", format_dict(1000, "1"), ",[]".repeat(10_000));
    for value in [format_dict(1001, "1"), sparse_list, late_dict, empty_lists] {
        let mut table = TableBuilder::new(TableKind::Records).unwrap();
        table.write_lines(format!("{{\"partition\":\"p\",\"key\":\"k\",\"value\":{value}}}\n").as_bytes()).unwrap();
        assert!(table.finish().unwrap().schema().flattened_fields().len() <= 4, "{value:.50}");
    }
    // No dict has too many fields by itself, so only the largest nested ones become JSON.
    let (mut table, value) = (TableBuilder::new(TableKind::Records).unwrap(), format_dict(40, &format_dict(40, "1")));
    table.write_lines(format!("{{\"partition\":\"p\",\"key\":\"k\",\"value\":{value}}}\n").as_bytes()).unwrap();
    let schema = table.finish().unwrap().schema();
    assert!(schema.flattened_fields().iter().filter(|field| !field.data_type().is_nested()).count() <= 2 + 1000);
}

#[tokio::test]
async fn panic_of_a_reader_fails_the_import() {
    let names: ArrayRef = Arc::new(StringArray::from(vec!["a"]));
    let schema = RecordBatch::try_from_iter([("partition", names.clone()), ("key", names)]).unwrap().schema();
    let batches = RecordBatchIterator::new(std::iter::from_fn(|| panic!("unsupported page")), schema);
    let error = read_records(Source::from_arrow("the table", Box::new(batches)), &Default::default()).await.1.unwrap();
    assert!(error.contains("unsupported page"), "{error}");
}

#[tokio::test]
async fn flat_rows_cannot_mix_currencies() {
    let mut options = create_options();
    options.csv.column_types.push(("fee".into(), ColumnType::Decimal));
    let text = ["$1", "€1"].map(|fee| format!("{{\"manifest\":1,\"tracking\":1,\"fee\":\"{fee}\"}}\n")).concat();
    let error = import_bytes(text.as_bytes(), &options).await.1.unwrap();
    assert!(error.contains("line 2: ") && error.contains("the currency $"), "{error}");
}

#[tokio::test]
async fn decimal_separator_applies_only_to_text() {
    let name: ArrayRef = Arc::new(StringArray::from(vec!["a"]));
    let file = encode_parquet(vec![
        ("manifest", name.clone()),
        ("tracking", name),
        ("kg", Arc::new(Decimal128Array::from(vec![1250]).with_precision_and_scale(9, 3).unwrap())),
        ("fee", Arc::new(StringArray::from(vec!["1.250"]))),
    ]);
    let mut options = create_options();
    options.csv.decimal_separator = ",".parse().ok();
    options.csv.column_types = vec![("kg".into(), ColumnType::Float), ("fee".into(), ColumnType::Int)];
    let (records, error) = import_bytes(&file, &options).await;
    assert!(records.contains(r#"{"kg":1.25,"fee":1250}"#), "{records} {error:?}");
}

#[tokio::test]
async fn compressed_file_with_a_wrong_checksum_stores_no_row() {
    let text: String =
        (0..10_000).map(|key| format!("{{\"partition\":\"p\",\"key\":\"{key}\",\"value\":1}}\n")).collect();
    for (format, checksum_distance) in [(OutputFormat::Gzip, 8), (OutputFormat::Zstandard, 4)] {
        let (mut content, path) =
            (encode_lines(format, &text), tempfile::NamedTempFile::new().unwrap().into_temp_path());
        *content.iter_mut().nth_back(checksum_distance - 1).unwrap() ^= 1;
        std::fs::write(&path, &content).unwrap();
        let (records, error) = read_records(Source::open(&path).unwrap(), &Default::default()).await;
        assert!(records.is_empty() && error.as_ref().unwrap().contains("checksum"), "{error:?}");
        let body = Source::from_reader("the body", std::io::Cursor::new(content.clone())).with_known_length(true);
        let (records, error) = read_records(body, &Default::default()).await;
        assert!(records.is_empty() && error.as_ref().unwrap().contains("checksum"), "{error:?}");
        let stream = Source::from_reader("the stream", std::io::Cursor::new(content));
        let error = read_records(stream, &Default::default()).await.1.unwrap();
        assert!(error.contains("rows before this error may be corrupt"), "{error}");
    }
}

#[tokio::test]
async fn parquet_footer_without_the_rows_of_its_row_groups_is_refused() {
    let names: ArrayRef = Arc::new(StringArray::from(vec!["a"; 6]));
    let mut file = encode_parquet(vec![("partition", names.clone()), ("key", names)]);
    // `num_rows = 6` and the header of `row_groups`, in Thrift's compact encoding.
    let offset = file.windows(4).position(|bytes| bytes == b"\x16\x0c\x19\x1c").unwrap();
    file[offset + 1] = 0;
    let error = import_bytes(&file, &FileOptions::default()).await.1.unwrap();
    assert!(error.contains("the footer counts no rows"), "{error}");
}

#[tokio::test]
async fn parquet_page_that_is_shorter_than_its_values_is_refused() {
    let (names, bytes) =
        (StringArray::from(vec!["a"]), FixedSizeBinaryArray::try_from_iter([[0; 37]].into_iter()).unwrap());
    let file =
        encode_parquet(vec![("partition", Arc::new(names.clone())), ("key", Arc::new(names)), ("x", Arc::new(bytes))]);
    // In Thrift's compact encoding: the column's `type_length`, and the `num_values` of a dictionary page.
    for pattern in [b"\x0e\x15\x4a", b"\x4c\x15\x02"] {
        let mut file = file.clone();
        let offset = file.windows(3).position(|bytes| bytes == pattern).unwrap();
        file[offset + 2] = 0x7e;
        let error = import_bytes(&file, &FileOptions::default()).await.1.unwrap();
        assert!(error.contains("is corrupt"), "{error}");
    }
}

#[tokio::test]
async fn null_marker_is_rounded_only_for_a_float32_column() {
    let parquet = encode_parquet(vec![
        ("key", Arc::new(StringArray::from(vec!["a"]))),
        ("amount", Arc::new(Float64Array::from(vec![1e6]))),
        ("ratio", Arc::new(Float32Array::from(vec![f32::INFINITY]))),
    ]);
    let mut options = FileOptions::default();
    options.csv.partition_template = "p".parse().ok();
    options.csv.null_markers = ["999999.99", "1e300"].map(str::to_owned).into();
    for file in [&parquet[..], br#"{"key":"a","amount":1000000.0,"ratio":Infinity}"#] {
        let (records, error) = import_bytes(file, &options).await;
        assert!(records.contains(r#"{"amount":1000000.0,"ratio":Infinity}"#), "{records} {error:?}");
    }
}

#[tokio::test]
async fn declared_type_reads_the_literal_of_a_json_number() {
    let mut options = FileOptions::default();
    options.csv.partition_template = "p".parse().ok();
    options.csv.decimal_separator = ",".parse().ok();
    for (column_type, literal, expected) in [
        (ColumnType::Decimal, "98765432109.876543", r#""98765432109.876543""#),
        (ColumnType::Decimal, "-1.123456789012345678E5", r#""-1.123456789012345678e5""#),
        (ColumnType::Decimal, "1.100", r#""1.100""#),
        (ColumnType::Str, "1.10", r#""1.10""#),
        (ColumnType::Int, "9007199254740993.0", "9007199254740993"),
        (ColumnType::Int, "1.5e3", "1500"),
        (ColumnType::Float, "1.250", "1.25"),
    ] {
        options.csv.column_types = vec![("AMOUNT".into(), column_type)];
        let line = format!(r#"{{"key":"a","amount":0.5,"other":{{"amount":NaN}},"\u0061mount" : {literal} }}"#);
        let (records, error) = import_bytes(line.as_bytes(), &options).await;
        assert!(records.contains(&format!(r#"{{"amount":{expected},"#)), "{records} {error:?}");
    }
    options.csv.column_types = vec![("amount".into(), ColumnType::Str)];
    let (keys, amounts) = (StringArray::from(vec!["a"]), Float64Array::from(vec![1e-5]));
    let parquet = encode_parquet(vec![("key", Arc::new(keys)), ("amount", Arc::new(amounts))]);
    assert!(import_bytes(&parquet, &options).await.0.contains(r#""0.00001""#));
}

#[tokio::test]
async fn parquet_column_with_only_the_converted_type_json_stores_values() {
    let columns = [("key", ConvertedType::UTF8, "a"), ("parcel", ConvertedType::JSON, r#"{"grams":5}"#)];
    let fields = columns.map(|(name, converted_type, _)| {
        let builder = Type::primitive_type_builder(name, PhysicalType::BYTE_ARRAY);
        Arc::new(builder.with_repetition(Repetition::REQUIRED).with_converted_type(converted_type).build().unwrap())
    });
    let schema = Type::group_type_builder("schema").with_fields(fields.into()).build().unwrap();
    let mut writer = SerializedFileWriter::new(Vec::new(), Arc::new(schema), Default::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for (_, _, cell) in columns {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<ByteArrayType>().write_batch(&[cell.into()], None, None).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    let csv = CsvOptions { partition_template: "p".parse().ok(), ..Default::default() };
    let outcome = import_bytes(&writer.into_inner().unwrap(), &FileOptions { csv, ..Default::default() }).await;
    let expected = r#"{"partition":"p","key":"a","value":{"parcel":{"grams":5}}}"#;
    assert_eq!(outcome, (format!("{expected}\n"), None));
}

const RECORD_LINE: &str = "{\"partition\":\"p\",\"key\":\"k\",\"value\":1}\n";

#[tokio::test]
async fn gzip_may_end_with_zeros_but_not_with_other_bytes() {
    let member = encode_lines(OutputFormat::Gzip, RECORD_LINE);
    for zero_count in [1, 512, 100_000] {
        let file = [&member[..], &vec![0; zero_count]].concat();
        assert_eq!(import_bytes(&file, &FileOptions::default()).await, (RECORD_LINE.to_owned(), None));
        let stream = Source::from_reader("the stream", std::io::Cursor::new([&file, RECORD_LINE.as_bytes()].concat()));
        assert!(read_records(stream, &FileOptions::default()).await.1.is_some());
    }
}

#[tokio::test]
async fn zstandard_frame_may_have_the_largest_window() {
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.write_all(RECORD_LINE.as_bytes()).unwrap();
    encoder.flush().unwrap();
    let mut file = encoder.finish().unwrap();
    // The `Window_Descriptor` of RFC 8878, as `zstd --long=31` writes it for a pipe.
    file[5] = (31 - 10) << 3;
    assert_eq!(import_bytes(&file, &FileOptions::default()).await, (RECORD_LINE.to_owned(), None));
}

#[tokio::test]
async fn parquet_signatures_in_cells_are_no_file_boundary() {
    let names: ArrayRef = Arc::new(StringArray::from(vec!["PAR1"; 100]));
    let batch = RecordBatch::try_from_iter([("partition", names.clone()), ("key", names)]).unwrap();
    let properties = WriterProperties::builder().set_dictionary_enabled(false).set_bloom_filter_enabled(true);
    let properties = properties.set_encoding(Encoding::DELTA_LENGTH_BYTE_ARRAY).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(&batch).unwrap();
    let file = writer.into_inner().unwrap();
    assert_eq!(import_bytes(&file, &FileOptions::default()).await.1, None);
    let other_file = encode_lines(OutputFormat::Parquet, RECORD_LINE);
    let empty_file = encode_lines(OutputFormat::Parquet, "");
    for parts in [[&file, &file], [&other_file, &file], [&file, &other_file], [&file, &empty_file]] {
        let error = import_bytes(&parts.map(Vec::as_slice).concat(), &FileOptions::default()).await.1.unwrap();
        assert!(error.contains("concatenation"), "{error}");
    }
}

#[tokio::test]
async fn name_may_be_an_integer_beyond_64_bits() {
    let expected = "{\"partition\":\"p\",\"key\":\"9400111899223197428\",\"value\":1}\n";
    let decimals = Decimal128Array::from(vec![9400111899223197428]).with_precision_and_scale(38, 0).unwrap();
    let keys: [ArrayRef; 2] = [Arc::new(UInt64Array::from(vec![9400111899223197428])), Arc::new(decimals)];
    let (partitions, values) = (Arc::new(StringArray::from(vec!["p"])), Arc::new(Int64Array::from(vec![1])));
    let files = keys
        .map(|keys| encode_parquet(vec![("partition", partitions.clone()), ("key", keys), ("value", values.clone())]));
    let line = r#"{"partition":"p","key": 9400111899223197428 ,"value":1}"#;
    for file in [&files[0], &files[1], line.as_bytes()] {
        assert_eq!(import_bytes(file, &FileOptions::default()).await, (expected.to_owned(), None));
    }
    let (records, _) = import_bytes(br#"{"manifest":1,"tracking":-9400111899223197428}"#, &create_options()).await;
    assert!(records.contains("{-9400111899223197428}"), "{records}");
}
