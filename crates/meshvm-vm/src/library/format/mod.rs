//! Values as text: `str`, `repr`, `format`, f-strings, `str.format` and `%`.

pub(super) mod float;
mod percent;
mod representation;
pub(super) mod specification;
mod template;

pub(crate) use percent::format_percent;
pub(crate) use representation::write_value;
pub(super) use representation::{format_escape, format_value_repr};
use specification::Specification;

use crate::bytecode::Conversion;
use crate::classes::Hook;
use crate::fault::{Result, exception};
use crate::heap::Heap;
use crate::native::Native;
use crate::objects::Number;
use crate::value::{Kind, Value};

pub(super) const NATIVES: &[Native] = &[
    Native::new("repr", "object, /", |heap, &[value, ..]| convert_to_str(heap, value, Conversion::Repr)),
    Native::new("ascii", "object, /", |heap, &[value, ..]| convert_to_str(heap, value, Conversion::Ascii)),
    Native::new("format", "value, format_spec=, /", |heap, &[value, specification, ..]| {
        format_field(heap, value, Conversion::None, specification.to_option().unwrap_or(Value::EMPTY_STR))
    }),
    Native::new("str.format", "self, /, *args, **kwargs", |heap, &[text, positional, keywords, ..]| {
        template::format_template(heap, text, Some(positional), keywords)
    }),
    Native::new("str.format_map", "self, mapping, /", |heap, &[text, mapping, ..]| {
        template::format_template(heap, text, None, mapping)
    }),
];

/// `str(value)`, `repr(value)` or `ascii(value)`.
pub(super) fn convert_to_str(heap: &mut Heap, value: Value, conversion: Conversion) -> Result<Value> {
    if value.has_tag(Kind::Str) && matches!(conversion, Conversion::None | Conversion::Str) {
        return Ok(value);
    } else if let Some(int) = value.to_small_int() {
        heap.charge(8)?;
        return heap.new_ascii_str(itoa::Buffer::new().format(int).as_bytes());
    }
    let mut output = String::new();
    write_value(heap, value, conversion, &mut output)?;
    heap.new_str(&output)
}

/// One f-string field.
pub(crate) fn format_field(
    heap: &mut Heap,
    value: Value,
    conversion: Conversion,
    specification: Value,
) -> Result<Value> {
    if conversion == Conversion::None && heap.find_special(value, "__format__")?.is_some() {
        return heap.call_hook(Hook::Format, &[value, specification]);
    }
    if heap.get_str(specification)?.is_empty() {
        return convert_to_str(heap, value, conversion);
    }
    // As in `f"{index:04d}"`, from which most keys are made.
    if let (Some(int @ 0..), Conversion::None) = (value.to_small_int(), conversion)
        && let [b'0', width @ b'1'..=b'9'] | [b'0', width @ b'1'..=b'9', b'd'] = *heap.get_bytes(specification)?
    {
        let (mut buffer, mut text) = (itoa::Buffer::new(), [b'0'; 20]);
        let digits = buffer.format(int).as_bytes();
        text[20 - digits.len()..].copy_from_slice(digits);
        heap.charge(12)?;
        return heap.new_ascii_str(&text[20 - digits.len().max(usize::from(width - b'0'))..]);
    }
    let value = if conversion == Conversion::None {
        heap.unwrap_instance(value)
    } else {
        convert_to_str(heap, value, conversion)?
    };
    let text = apply_specification(heap, value, heap.get_str(specification)?)?;
    heap.new_str(&text)
}

/// `format(value, text)` for a `text` that is not empty.
fn apply_specification(heap: &Heap, value: Value, text: &str) -> Result<String> {
    let (type_name, number) = (heap.get_type_name(value), heap.get_number(value));
    heap.charge(50 + text.len())?;
    if !value.is_number() && !value.has_tag(Kind::Str) {
        return super::extension::apply_specification(heap, value, text)?
            .ok_or_else(|| exception!(TypeError, "unsupported format string passed to {type_name}.__format__"));
    }
    let specification = Specification::parse(text, type_name)?;
    match number {
        Some(Number::Float(float)) => {
            reserve_number(heap, &specification, Number::Float(float))?;
            specification.format_float(float)
        }
        _ if value.is_int() => {
            let (int, code) = (heap.get_big_int(value)?, specification.presentation.unwrap_or('d'));
            let is_float = specification::is_float_code(code);
            reserve_number(
                heap,
                &specification,
                if is_float { Number::Float(heap.get_float(value)?) } else { Number::Int(0) },
            )?;
            super::number::big::reserve_digits(heap, &int, code)?;
            specification.format_int(&int, type_name)
        }
        _ => pad_str(heap, &specification, heap.get_str(value)?),
    }
}

fn pad_str(heap: &Heap, specification: &Specification, text: &str) -> Result<String> {
    heap.reserve_buffer(0, specification.estimate_padding_bytes().saturating_add(text.len()))?;
    heap.charge(specification.width + text.len())?;
    specification.format_str(text)
}

/// Checks the size of, and pays for, formatting `number`.
fn reserve_number(heap: &Heap, specification: &Specification, number: Number) -> Result<()> {
    let byte_count = specification.estimate_number_bytes();
    heap.check_size(byte_count)?;
    let digit_gas = match number {
        Number::Int(_) => 0,
        Number::Float(float) => float::estimate_gas(float, specification.precision.unwrap_or(6)),
    };
    heap.charge(2 * byte_count + digit_gas)
}
