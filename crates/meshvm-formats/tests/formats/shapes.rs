//! Parquet outputs of records that differ in their fields.

use std::sync::Arc;

use arrow_array::{ArrayRef, Float64Array, StringArray, StructArray};
use arrow_schema::{DataType, Fields};
use meshvm_formats::{FileOptions, OutputFormat, TableBuilder, TableKind};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::records::import_bytes;
use crate::tables::{encode_lines, encode_parquet};

fn format_records(values: impl IntoIterator<Item = impl std::fmt::Display>) -> String {
    let format_record = |(key, value)| format!("{{\"partition\":\"p\",\"key\":\"{key:06}\",\"value\":{value}}}\n");
    values.into_iter().enumerate().map(format_record).collect()
}

fn infer_value_fields(records: &str) -> Fields {
    let mut table = TableBuilder::new(TableKind::Records).unwrap();
    table.write_lines(records.as_bytes()).unwrap();
    let schema = table.finish().unwrap().schema();
    let DataType::Struct(fields) = schema.field(2).data_type() else { panic!("the value is no struct: {schema}") };
    fields.clone()
}

#[test]
fn each_column_with_values_of_users_has_its_shapes() {
    for title in ["value", "writes", "combined", "before", "after"] {
        let mut table = TableBuilder::new(TableKind::Results).unwrap();
        table.write_lines(format!("{{\"{title}\":[{{\"a\":3}},{{\"a\":2.5,\"b\":null}}]}}\n").as_bytes()).unwrap();
        let batch = table.finish().unwrap().next().unwrap().unwrap();
        assert_eq!(
            batch.column_by_name(&format!("_{title}_shape")).map(|shapes| shapes.null_count()),
            Some(0),
            "{title}"
        );
    }
}

#[test]
fn field_keeps_its_numeric_type_whatever_other_fields_a_record_has() {
    let format_dict = |prefix: usize| String::from_iter((0..999).map(|key| format!(",\"{prefix}-{key}\":1")));
    let wide_value = format!(r#"{{"grams":1,"kg":1,"a":{{"":1{}}},"b":{{"":1{}}}}}"#, format_dict(0), format_dict(1));
    for outlier in [r#"{"dispute":2,"kg":1,"grams":3}"#, "{}", r#"{"kg":2.5,"note":[1,"a"]}"#, &wide_value] {
        let values = std::iter::repeat_n(r#"{"grams":900,"kg":0.5}"#, 30_000).chain([outlier]);
        let fields = infer_value_fields(&format_records(values));
        assert_eq!(
            [fields[0].data_type(), fields[1].data_type()],
            [&DataType::Int64, &DataType::Float64],
            "{outlier:.50}"
        );
        assert!(fields.iter().all(|field| !matches!(field.data_type(), DataType::Struct(_))), "{outlier:.50}");
    }
}

#[tokio::test]
async fn one_wide_record_leaves_the_others_typed_in_bounded_batches() {
    let wide_value = format!(r#"{{"grams":1{}}}"#, String::from_iter((0..999).map(|key| format!(",\"{key}\":1"))));
    let records = format_records(std::iter::repeat_n(r#"{"grams":900}"#, 2500).chain([&*wide_value]));
    assert_eq!(infer_value_fields(&records)[0].data_type(), &DataType::Int64);
    let mut table = TableBuilder::new(TableKind::Records).unwrap();
    table.write_lines(records.as_bytes()).unwrap();
    assert!(table.finish().unwrap().all(|batch| 1000 * batch.unwrap().num_rows() <= 1 << 21));
    let outcome = import_bytes(&encode_lines(OutputFormat::Parquet, &records), &FileOptions::default()).await;
    assert!(outcome == (records, None), "{:?}", outcome.1);
}

/// The type of a value depends on its key, so that most columns are typed.
fn generate_value(key: &str, depth: usize, random: &mut StdRng) -> String {
    match key {
        _ if random.random_ratio(1, 8) => "null".to_owned(),
        "dict" if depth < 3 => {
            let mut keys = ["dict", "list", "number", "integer", "any"];
            keys.shuffle(random);
            let keys = &keys[..random.random_range(0..=keys.len())];
            let members = keys.iter().map(|key| format!("\"{key}\":{}", generate_value(key, depth + 1, random)));
            format!("{{{}}}", Vec::from_iter(members).join(","))
        }
        "list" => {
            let elements = (0..random.random_range(0..3)).map(|_| generate_value("dict", depth + 1, random));
            format!("[{}]", Vec::from_iter(elements).join(","))
        }
        "number" => ["1", "1.0", "-2.5", "0", "-0.0", "Infinity"].choose(random).unwrap().to_string(),
        "any" => ["1", "1.0", "\"1\"", "[1,1.5]", "{}", "true"].choose(random).unwrap().to_string(),
        _ => random.random::<i64>().to_string(),
    }
}

#[tokio::test]
async fn random_records_are_imported_unchanged() {
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let text = format_records((0..1 + seed % 20).map(|_| generate_value("dict", 0, &mut random)));
        let outcome = import_bytes(&encode_lines(OutputFormat::Parquet, &text), &FileOptions::default()).await;
        assert_eq!(outcome, (text, None), "seed {seed}");
    }
}

#[tokio::test]
async fn shape_discards_no_edit_of_its_value() {
    let create_text = |text: &str| -> ArrayRef { Arc::new(StringArray::from(vec![text])) };
    let create_float = |value: Option<f64>| -> ArrayRef { Arc::new(Float64Array::from(vec![value])) };
    let fields = [("added", Some(1.0)), ("missing", None), ("edited", Some(2.5)), ("whole", Some(3.0))];
    let value = StructArray::try_from(Vec::from(fields.map(|(name, value)| (name, create_float(value))))).unwrap();
    let file = encode_parquet(vec![
        ("partition", create_text("p")),
        ("key", create_text("000000")),
        ("value", Arc::new(value)),
        ("_value_shape", create_text(r#"{"whole":1,"dropped":0,"edited":1}"#)),
    ]);
    let expected = format_records([r#"{"whole":3,"edited":2.5,"added":1.0}"#]);
    assert_eq!(import_bytes(&file, &FileOptions::default()).await, (expected, None));
}

#[tokio::test]
async fn column_that_only_resembles_a_shape_is_data() {
    let cells = [("partition", "p"), ("key", "000000"), ("image", "a"), ("_image_shape", "3x4")];
    let file =
        encode_parquet(cells.map(|(title, text)| (title, Arc::new(StringArray::from(vec![text])) as ArrayRef)).into());
    let expected = format_records([r#"{"image":"a","_image_shape":"3x4"}"#]);
    assert_eq!(import_bytes(&file, &FileOptions::default()).await, (expected, None));
}
