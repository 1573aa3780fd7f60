//! The `json` module.

mod diagnosis;
mod encoder;
mod exact;

use meshvm_document::DocumentError;

use super::decimal;
use super::text::count_characters;
use crate::fault::{Fault, Result, exception, unsupported};
use crate::heap::Heap;
use crate::native::{Arguments, Native, get_builtin_value};
use crate::value::{Kind, Value};

pub(super) const NATIVES: &[Native] = &[
    Native::new("json.loads", "s, *, parse_float=, **options", parse),
    Native::new(
        "json.dumps",
        "obj, *, skipkeys=, ensure_ascii=, allow_nan=, indent=, separators=, default=, sort_keys=, **options",
        encoder::serialize,
    ),
];

/// Refuses the keyword arguments that CPython accepts and this module does not.
fn refuse_options(heap: &mut Heap, function_name: &str, options: Value) -> Result<()> {
    match heap.collect_entries(options)?.first() {
        Some((name, _)) => {
            Err(unsupported!("the argument '{}' of {function_name} is not supported", heap.get_str(*name)?))
        }
        None => Ok(()),
    }
}

fn parse(heap: &mut Heap, &[source, parse_float, options, ..]: &Arguments) -> Result<Value> {
    refuse_options(heap, "json.loads", options)?;
    let json = match source.kind() {
        Kind::Str => heap.get_bytes(source)?,
        Kind::Bytes => {
            let json = heap.get_bytes(source)?;
            heap.charge_bytes(json.len())?;
            if json.iter().take(2).any(|byte| *byte == 0) || str::from_utf8(json).is_err() {
                return Err(unsupported!("json.loads takes bytes only in UTF-8: decode them first"));
            }
            json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json)
        }
        _ => {
            return Err(exception!(
                TypeError,
                "the JSON object must be str, bytes or bytearray, not {}",
                heap.get_type_name(source)
            ));
        }
    };
    heap.charge(60 + 3 * json.len())?;
    let mut document = Vec::with_capacity(json.len());
    let error = meshvm_document::encode_json(json, &mut document).err();
    if let Some(error) = &error {
        heap.charge(30 * json.len())?;
        if !matches!(error, DocumentError::IntegerOutOfRange { .. }) || diagnosis::find_syntax_error(json).is_some() {
            return Err(convert_error(json, error));
        }
    }
    let is_default = parse_float.is_missing_or_none() || parse_float == get_builtin_value("float");
    let parse_float: exact::FloatParser = match parse_float {
        _ if is_default && error.is_none() => {
            let span = heap.new_span(&document)?;
            return heap.decode_document(span);
        }
        _ if is_default => |heap, literal| heap.new_float(heap.get_str(literal)?.parse().unwrap_or(f64::NAN)),
        decimal::DECIMAL_TYPE => decimal::convert_to_decimal,
        _ if parse_float == get_builtin_value("str") => |_, literal| Ok(literal),
        _ => return Err(unsupported!("the parse_float of json.loads must be Decimal, str or float")),
    };
    let json = json.to_vec();
    exact::parse_validated(heap, &json, parse_float)
}

#[cold]
fn convert_error(json: &[u8], error: &DocumentError) -> Box<Fault> {
    match (diagnosis::find_syntax_error(json), error) {
        (Some((message, offset)), _) => {
            let lines = json[..offset].rsplit(|byte| *byte == b'\n');
            let (line, column) = (lines.clone().count(), lines.take(1).map(count_characters).sum::<usize>() + 1);
            exception!(
                JsonDecodeError,
                "{message}: line {line} column {column} (char {})",
                count_characters(&json[..offset])
            )
        }
        (None, _) => unsupported!("json.loads does not support this input: {error}"),
    }
}
