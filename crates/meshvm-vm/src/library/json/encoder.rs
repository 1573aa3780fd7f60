//! `json.dumps`.

use std::cmp::Ordering;

use super::refuse_options;
use crate::bytecode::{CompareOperator, Conversion};
use crate::fault::{Fault, Result, exception, unsupported};
use crate::heap::Heap;
use crate::library::format::{convert_to_str, write_value};
use crate::library::number::builtins::convert_real;
use crate::library::text::encoding::format_byte;
use crate::limits::NESTING_MAX;
use crate::native::{Arguments, get_builtin_value};
use crate::value::{Kind, Value};

pub(super) fn serialize(heap: &mut Heap, arguments: &Arguments) -> Result<Value> {
    let &[value, skip_keys, ensure_ascii, allow_nan, indent, separators, default, sort_keys, options, ..] = arguments;
    refuse_options(heap, "json.dumps", options)?;
    heap.charge(60)?;
    let indent = match indent.kind() {
        Kind::Unbound | Kind::None => None,
        Kind::Str => Some(heap.get_str(indent)?.to_owned()),
        _ => {
            let width = heap.get_int(indent)?.max(0) as usize;
            heap.reserve_buffer(0, width)?;
            Some(" ".repeat(width))
        }
    };
    let (item_separator, key_separator) = if separators.is_missing_or_none() {
        (if indent.is_some() { "," } else { ", " }.to_owned(), ": ".to_owned())
    } else if let [item, key] = heap.collect_items(separators)?[..] {
        (heap.get_str(item)?.to_owned(), heap.get_str(key)?.to_owned())
    } else {
        return Err(exception!(ValueError, "separators must be (item_separator, key_separator)"));
    };
    let mut encoder = Encoder {
        skips_keys: heap.is_truthy(skip_keys)?,
        ensures_ascii: ensure_ascii == Value::UNBOUND || heap.is_truthy(ensure_ascii)?,
        allows_nan: allow_nan == Value::UNBOUND || heap.is_truthy(allow_nan)?,
        sorts_keys: heap.is_truthy(sort_keys)?,
        heap,
        indent,
        item_separator,
        key_separator,
        default,
        ancestors: Vec::new(),
        output: String::new(),
    };
    encoder.write_value(value)?;
    encoder.heap.new_str(&encoder.output)
}

struct Encoder<'a> {
    heap: &'a mut Heap,
    skips_keys: bool,
    ensures_ascii: bool,
    allows_nan: bool,
    sorts_keys: bool,
    indent: Option<String>,
    item_separator: String,
    key_separator: String,
    default: Value,
    /// The containers that are being written, outermost first.
    ancestors: Vec<Value>,
    output: String,
}

impl Encoder<'_> {
    fn write_value(&mut self, value: Value) -> Result<()> {
        if self.heap.overrides_json_content(value)? {
            return Err(Fault::NeedsFallback.into());
        }
        let value = self.heap.unwrap_instance(value);
        match value.kind() {
            Kind::Str => self.write_string(value),
            Kind::None | Kind::Bool | Kind::Int | Kind::BigInt | Kind::Float => self.write_scalar(value),
            Kind::List | Kind::Tuple => {
                let items = self.heap.collect_items(value)?;
                self.write_container(value, ['[', ']'], items.into_iter().map(|item| (Value::UNBOUND, item)).collect())
            }
            Kind::Dict => {
                let entries = self.collect_entries(value)?;
                self.write_container(value, ['{', '}'], entries)
            }
            _ => {
                let replacement = self.apply_default(value)?;
                self.write_value(replacement)
            }
        }
    }

    /// Native functions cannot call bytecode, so the fallback applies any other `default`.
    fn apply_default(&mut self, value: Value) -> Result<Value> {
        match self.default {
            default if default.is_missing_or_none() => {
                let name = self.heap.get_type_name(value).rsplit('.').next().unwrap_or_default();
                Err(exception!(TypeError, "Object of type {name} is not JSON serializable"))
            }
            default if default == get_builtin_value("str") => convert_to_str(self.heap, value, Conversion::Str),
            default if default == get_builtin_value("repr") => convert_to_str(self.heap, value, Conversion::Repr),
            default if default == get_builtin_value("float") && value.has_tag(Kind::Extension) => {
                self.heap.new_float(convert_real(self.heap, value)?)
            }
            _ => Err(Fault::NeedsFallback.into()),
        }
    }

    fn collect_entries(&mut self, dict: Value) -> Result<Vec<(Value, Value)>> {
        let mut entries = self.heap.collect_entries(dict)?;
        entries.iter_mut().for_each(|(key, _)| *key = self.heap.unwrap_instance(*key));
        if self.sorts_keys && entries.len() > 1 {
            let key_bytes: usize =
                entries.iter().filter(|(key, _)| key.has_tag(Kind::Str)).map(|(key, _)| key.to_span().length).sum();
            self.heap.charge((8 * entries.len() + key_bytes / 16) * entries.len().ilog2() as usize)?;
            let get_number = |key| self.heap.get_number(key).filter(|number| !number.to_float().is_nan());
            if entries.iter().all(|(key, _)| key.has_tag(Kind::Str)) {
                entries.sort_by_key(|(key, _)| self.heap.get_bytes(*key).ok());
            } else if entries.iter().all(|(key, _)| get_number(*key).is_some()) {
                entries.sort_by(|(left, _), (right, _)| {
                    get_number(*left)
                        .zip(get_number(*right))
                        .and_then(|(left, right)| left.compare(right))
                        .unwrap_or(Ordering::Equal)
                });
            } else {
                for pair in entries.windows(2) {
                    self.heap.compare(CompareOperator::Less, pair[1].0, pair[0].0)?;
                }
                return Err(unsupported!("sort_keys of json.dumps needs keys that are all strs or all numbers"));
            }
        }
        Ok(entries)
    }

    /// The keys of an array are unbound.
    fn write_container(
        &mut self,
        container: Value,
        [opening, closing]: [char; 2],
        entries: Vec<(Value, Value)>,
    ) -> Result<()> {
        self.heap.charge(20 + self.ancestors.len() / 4 + 4 * entries.len())?;
        if self.ancestors.contains(&container) {
            return Err(exception!(ValueError, "Circular reference detected"));
        } else if self.ancestors.len() >= NESTING_MAX {
            return Err(exception!(RecursionError, "maximum recursion depth exceeded while encoding a JSON object"));
        }
        self.output.push(opening);
        if !entries.is_empty() {
            self.ancestors.push(container);
            self.start_line()?;
            let mut is_first = true;
            for (key, value) in entries {
                if !self.accepts_key(key)? {
                    continue;
                } else if !std::mem::take(&mut is_first) {
                    self.heap.append_to_buffer(&mut self.output, &self.item_separator)?;
                    self.start_line()?;
                }
                self.write_key(key)?;
                self.write_value(value)?;
            }
            self.ancestors.pop();
            self.start_line()?;
        }
        self.output.push(closing);
        Ok(())
    }

    fn accepts_key(&self, key: Value) -> Result<bool> {
        match key.kind() {
            Kind::Unbound | Kind::Str | Kind::None | Kind::Bool | Kind::Int | Kind::BigInt | Kind::Float => Ok(true),
            _ if self.skips_keys => Ok(false),
            _ => Err(exception!(
                TypeError,
                "keys must be str, int, float, bool or None, not {}",
                self.heap.get_type_name(key)
            )),
        }
    }

    fn write_key(&mut self, key: Value) -> Result<()> {
        match key.kind() {
            Kind::Unbound => return Ok(()),
            Kind::Str => self.write_string(key)?,
            _ => {
                self.output.push('"');
                self.write_scalar(key)?;
                self.output.push('"');
            }
        }
        self.heap.append_to_buffer(&mut self.output, &self.key_separator)
    }

    fn start_line(&mut self) -> Result<()> {
        let Some(indent) = &self.indent else { return Ok(()) };
        self.output.push('\n');
        self.ancestors.iter().try_for_each(|_| self.heap.append_to_buffer(&mut self.output, indent))
    }

    fn write_scalar(&mut self, value: Value) -> Result<()> {
        let word = match (value, self.heap.get_number(value).map_or(0.0, |number| number.to_float())) {
            (Value::NONE, _) => "null",
            (Value::TRUE, _) => "true",
            (Value::FALSE, _) => "false",
            (_, number) if number.is_finite() => {
                return write_value(self.heap, value, Conversion::Repr, &mut self.output);
            }
            _ if !self.allows_nan => {
                return Err(exception!(ValueError, "Out of range float values are not JSON compliant"));
            }
            (_, f64::INFINITY) => "Infinity",
            (_, f64::NEG_INFINITY) => "-Infinity",
            _ => "NaN",
        };
        self.heap.append_to_buffer(&mut self.output, word)
    }

    fn write_string(&mut self, value: Value) -> Result<()> {
        let mut text = self.heap.get_str(value)?;
        self.heap.charge(4 + text.len())?;
        self.output.push('"');
        let needs_escape = |byte: u8| matches!(byte, ..0x20 | b'"' | b'\\') || self.ensures_ascii && byte >= 0x7f;
        while let Some(offset) = text.bytes().position(needs_escape) {
            self.heap.append_to_buffer(&mut self.output, &text[..offset])?;
            self.heap.charge(10)?;
            let mut rest = text[offset..].chars();
            let character = rest.next().unwrap_or_default();
            match "\"\\\x08\x0c\n\r\t".find(character) {
                Some(index) => self.output.extend(['\\', char::from(b"\"\\bfnrt"[index])]),
                None => {
                    for unit in character.encode_utf16(&mut [0; 2]) {
                        self.output.push_str("\\u");
                        self.output.extend(unit.to_be_bytes().into_iter().flat_map(format_byte));
                    }
                }
            }
            text = rest.as_str();
        }
        self.heap.append_to_buffer(&mut self.output, text)?;
        self.output.push('"');
        Ok(())
    }
}
