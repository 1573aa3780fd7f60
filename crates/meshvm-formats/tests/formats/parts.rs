//! Parts that separate encoders write with one schema.

use std::sync::Arc;

use meshvm_formats::{
    FileOptions, PartEncoder, PartFormat, PartSizes, RecordSchema, SchemaInference, write_json_record,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::records::import_bytes;

const SIZES: PartSizes = PartSizes { part_bytes: 600, batch_bytes: 100 };

fn encode_document(value: &Value) -> Vec<u8> {
    let mut document = Vec::new();
    meshvm_document::encode_json(value.to_string().as_bytes(), &mut document).unwrap();
    document
}

/// `kinds` has a bit for each kind of value that may occur, so that some columns keep a simple type.
fn draw_value(random: &mut SmallRng, kinds: u8, depth: u32) -> Value {
    let kind = (0..8).map(|_| random.random_range(0..8)).find(|kind| kinds >> kind & 1 == 1);
    let mut draw_member = || random.random_bool(0.8).then(|| draw_value(random, kinds.rotate_left(3), depth + 1));
    match kind {
        Some(0) => json!(true),
        Some(1) => json!(7),
        Some(2) => json!(1u64 << 60),
        Some(3) => json!(2.0),
        Some(4) => json!("text"),
        Some(5) if depth < 3 => (0..2).filter_map(|_| draw_member()).collect(),
        Some(kind @ (6 | 7)) if depth < 3 => {
            let keys = if kind == 6 { ["a", "b"] } else { ["b", "a"] };
            keys.into_iter().filter_map(|key| Some((key, draw_member()?))).collect()
        }
        _ => Value::Null,
    }
}

/// Returns the lines that an import of all parts gives.
async fn round_trip(documents: &[Vec<u8>], schema: &Arc<RecordSchema>) -> String {
    let (mut encoder, mut lines) =
        (PartEncoder::new(PartFormat::Parquet, Some(schema.clone()), SIZES).unwrap(), String::new());
    for (index, document) in documents.iter().enumerate() {
        encoder.add_record("p", &format!("{index:03}"), document).unwrap();
    }
    for part in encoder.take_parts().into_iter().chain([encoder.finish_part().unwrap()]) {
        let (part_lines, error) = import_bytes(&part.content, &FileOptions::default()).await;
        assert_eq!((part_lines.lines().count() as u64, error), (part.record_count, None));
        lines += &part_lines;
    }
    lines
}

#[tokio::test]
async fn merged_schema_and_its_declaration_hold_every_value_exactly() {
    for seed in 0..300 {
        let (random, mut schema) = (&mut SmallRng::seed_from_u64(seed), RecordSchema::default());
        let kinds: u8 = random.random::<u8>() & random.random::<u8>();
        let documents =
            Vec::from_iter((0..random.random_range(1..20)).map(|_| encode_document(&draw_value(random, kinds, 0))));
        for shard in documents.chunks(random.random_range(1..4)) {
            let mut inference = SchemaInference::new(SIZES.batch_bytes);
            shard.iter().for_each(|document| inference.add_record("p", "000", document).unwrap());
            schema.merge(inference.finish());
        }
        let mut expected = Vec::new();
        for (index, document) in documents.iter().enumerate() {
            write_json_record("p", &format!("{index:03}"), document, &mut expected).unwrap();
        }
        for schema in [RecordSchema::declare(&schema.describe()).unwrap(), schema] {
            let lines = round_trip(&documents, &Arc::new(schema.clone())).await;
            assert_eq!(lines, String::from_utf8_lossy(&expected), "seed {seed}, {schema:?}");
        }
    }
}

#[tokio::test]
async fn dict_whose_only_key_is_empty_is_json_text() {
    let value = json!({"dict": {"": 1}, "list": [{"": {"x": 1}}], "pair": {"": 1, "b": 2}});
    let (document, mut inference) = (encode_document(&value), SchemaInference::new(SIZES.batch_bytes));
    inference.add_record("p", "000", &document).unwrap();
    let schema = inference.finish();
    assert_eq!(schema.describe(), json!({"dict": "json", "list": ["json"], "pair": {"": "int", "b": "int"}}));
    let line = round_trip(&[document], &Arc::new(schema)).await;
    assert_eq!(serde_json::from_str::<Value>(&line).unwrap()["value"], value);
    let error = RecordSchema::declare(&json!({"dict": {"": "int"}})).unwrap_err();
    assert!(error.contains(r#"declare value.dict as "json""#), "{error}");
}

#[test]
fn value_outside_a_declared_schema_is_refused_with_its_path() {
    let wide_type = Value::from_iter((0..900).map(|index| (index.to_string(), "int")));
    let schema = RecordSchema::declare(&json!({"items": [{"weight": "float"}], "wide": [wide_type]})).unwrap();
    let mut encoder = PartEncoder::new(PartFormat::Parquet, Some(Arc::new(schema)), SIZES).unwrap();
    for (value, expected) in [
        (json!({"items": [{}, {"weight": "1"}]}), r#"value.items[1].weight is a string, but the schema has "float""#),
        (json!({"items": [{"weight": 1u64 << 60}]}), "value.items[0].weight is 1152921504606846976, which a float"),
        (json!({"other": null}), "value.other is not in the schema"),
        (json!({"wide": vec![Value::Null; 3000]}), "value takes 2700001 cells"),
    ] {
        let error = encoder.add_record("p", "k", &encode_document(&value)).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
