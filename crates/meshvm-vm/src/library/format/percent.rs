//! `template % arguments`. A bytes template is processed as Latin-1.

use super::specification::{Alignment, Specification, convert_character_argument, take_count, take_if, take_one_of};
use super::{pad_str, reserve_number, write_value};
use crate::bytecode::Conversion;
use crate::fault::{Result, exception};
use crate::heap::Heap;
use crate::library::number::builtins::{convert_real, truncate_real};
use crate::library::text::{decode_latin1, get_single_item};
use crate::objects::Number;
use crate::value::{Kind, Value};

/// `template % arguments` for a str or bytes.
pub(crate) fn format_percent(heap: &mut Heap, template: Value, arguments: Value) -> Result<Value> {
    let kind = template.kind();
    heap.charge(20 + 2 * template.to_span().length)?;
    let text =
        if kind == Kind::Str { heap.get_str(template)?.to_owned() } else { decode_latin1(heap.get_bytes(template)?) };
    // CPython treats every other subscriptable type as a mapping.
    let container = heap.unwrap_instance(arguments);
    let is_mapping = heap.find_special(arguments, "__getitem__")?.is_some()
        || matches!(container.kind(), Kind::Dict | Kind::List | Kind::Range)
        || (kind, arguments.kind()) == (Kind::Str, Kind::Bytes);
    let pending = if container.has_tag(Kind::Tuple) { heap.collect_items(container)? } else { vec![arguments] };
    let mut formatter =
        Formatter { heap, kind, mapping: is_mapping.then_some(arguments), pending: pending.into_iter() };
    let output = formatter.expand(&text)?;
    formatter.new_text(&output)
}

struct Formatter<'a> {
    heap: &'a mut Heap,
    kind: Kind,
    mapping: Option<Value>,
    pending: std::vec::IntoIter<Value>,
}

impl Formatter<'_> {
    fn expand(&mut self, template: &str) -> Result<String> {
        let (mut output, mut rest) = (String::new(), template);
        while let Some((literal, tail)) = rest.split_once('%') {
            self.heap.append_to_buffer(&mut output, literal)?;
            rest = tail;
            if take_one_of(&mut rest, "%").is_some() {
                output.push('%');
                continue;
            }
            self.heap.charge(60)?;
            self.select_mapping_item(&mut rest)?;
            let specification = self.take_specification(&mut rest)?;
            let code = take_if(&mut rest, |_| true).ok_or_else(|| exception!(ValueError, "incomplete format"))?;
            let value = self.take_argument()?;
            let text = match code {
                'd' | 'i' | 'u' | 'o' | 'x' | 'X' => self.format_int(specification, code, value)?,
                'e' | 'E' | 'f' | 'F' | 'g' | 'G' => {
                    let specification = Specification { presentation: Some(code), ..specification };
                    let float = convert_real(self.heap, value)?;
                    reserve_number(self.heap, &specification, Number::Float(float))?;
                    specification.format_float(float)?
                }
                's' | 'r' | 'a' | 'c' => self.format_text(specification, code, value)?,
                'b' if self.kind == Kind::Bytes => self.format_text(specification, 's', value)?,
                _ => {
                    let index = template[..template.len() - rest.len()].chars().count() - 1;
                    let (shown, number) = (if matches!(code, '\x1f'..='~') { code } else { '?' }, u32::from(code));
                    return Err(exception!(
                        ValueError,
                        "unsupported format character '{shown}' ({number:#x}) at index {index}"
                    ));
                }
            };
            self.heap.append_to_buffer(&mut output, &text)?;
        }
        if self.mapping.is_none() && self.pending.len() > 0 {
            let name = if self.kind == Kind::Str { "string" } else { "bytes" };
            return Err(exception!(TypeError, "not all arguments converted during {name} formatting"));
        }
        self.heap.append_to_buffer(&mut output, rest)?;
        Ok(output)
    }

    fn new_text(&mut self, text: &str) -> Result<Value> {
        if self.kind == Kind::Str {
            return self.heap.new_str(text);
        }
        self.heap.charge(text.len())?;
        self.heap.new_bytes(&text.chars().map(|character| character as u8).collect::<Vec<_>>())
    }

    fn take_argument(&mut self) -> Result<Value> {
        self.pending.next().ok_or_else(|| exception!(TypeError, "not enough arguments for format string"))
    }

    /// Takes an optional `(key)`, and makes its value the only pending argument.
    fn select_mapping_item(&mut self, rest: &mut &str) -> Result<()> {
        if take_one_of(rest, "(").is_none() {
            return Ok(());
        }
        let mapping = self.mapping.ok_or_else(|| exception!(TypeError, "format requires a mapping"))?;
        let mut depth = 1;
        let parts = rest.split_once(|character| {
            depth += i64::from(character == '(') - i64::from(character == ')');
            depth == 0
        });
        let key;
        (key, *rest) = parts.ok_or_else(|| exception!(ValueError, "incomplete format key"))?;
        let key = self.new_text(key)?;
        self.pending = vec![crate::subscript::get_item(self.heap, mapping, key)?].into_iter();
        Ok(())
    }

    fn take_specification(&mut self, rest: &mut &str) -> Result<Specification> {
        let flags;
        (flags, *rest) = rest.split_at(rest.bytes().take_while(|flag| b"-+ #0".contains(flag)).count());
        let width = self.take_number(rest)?;
        let precision = take_one_of(rest, ".").map(|_| self.take_number(rest)).transpose()?;
        take_one_of(rest, "hlL");
        let is_left_aligned = flags.contains('-') || width < 0;
        Ok(Specification {
            alignment: is_left_aligned.then_some(Alignment::Left),
            sign: ['+', ' '].into_iter().find(|sign| flags.contains(*sign)),
            is_alternate: flags.contains('#'),
            is_zero_padded: flags.contains('0') && !is_left_aligned,
            width: width.unsigned_abs() as usize,
            precision: precision.map(|precision| precision.max(0) as usize),
            ..Specification::default()
        })
    }

    /// Takes a width or a precision, which for `*` is the next argument.
    fn take_number(&mut self, rest: &mut &str) -> Result<i64> {
        if take_one_of(rest, "*").is_none() {
            return Ok(take_count(rest)?.unwrap_or(0) as i64);
        }
        let argument = self.take_argument()?;
        self.heap.get_int(self.heap.unwrap_instance(argument)).map_err(|_| exception!(TypeError, "* wants int"))
    }

    fn format_int(&mut self, specification: Specification, code: char, value: Value) -> Result<String> {
        let is_decimal = "diu".contains(code);
        let int = if is_decimal {
            truncate_real(self.heap, self.heap.unwrap_instance(value))?
        } else {
            Some(self.heap.unwrap_instance(value)).filter(|value| value.is_int())
        };
        let Some(int) = int else {
            let (expected, actual) =
                (if is_decimal { "a real number" } else { "an integer" }, self.heap.get_type_name(value));
            return Err(exception!(TypeError, "%{code} format: {expected} is required, not {actual}"));
        };
        reserve_number(self.heap, &specification, Number::Int(0))?;
        let int = self.heap.get_big_int(int)?;
        crate::library::number::big::reserve_digits(self.heap, &int, code)?;
        Ok(specification.format_digits(&int, code, specification.precision.unwrap_or(0)))
    }

    fn format_text(&mut self, specification: Specification, code: char, value: Value) -> Result<String> {
        let mut text = String::new();
        match (code, self.kind) {
            ('c', _) => text.push(self.convert_character(value)?),
            ('s', Kind::Bytes) if value.has_tag(Kind::Bytes) => text = decode_latin1(self.heap.get_bytes(value)?),
            ('s', Kind::Bytes) => {
                let name = self.heap.get_type_name(value);
                return Err(exception!(
                    TypeError,
                    "%b requires a bytes-like object, or an object that implements __bytes__, not '{name}'"
                ));
            }
            ('s', _) => write_value(self.heap, value, Conversion::Str, &mut text)?,
            ('r', Kind::Str) => write_value(self.heap, value, Conversion::Repr, &mut text)?,
            _ => write_value(self.heap, value, Conversion::Ascii, &mut text)?,
        }
        let specification = Specification {
            alignment: specification.alignment.or(Some(Alignment::Right)),
            width: specification.width,
            precision: specification.precision.filter(|_| code != 'c'),
            ..Specification::default()
        };
        pad_str(self.heap, &specification, &text)
    }

    fn convert_character(&self, value: Value) -> Result<char> {
        let value = self.heap.unwrap_instance(value);
        let item = if value.kind() == self.kind { get_single_item(self.heap, value)? } else { None };
        match (item, self.heap.get_saturated_int(value), self.kind) {
            (Some(item), ..) => Ok(item),
            (_, Some(code), Kind::Str) => convert_character_argument(code),
            (_, Some(code), _) => {
                u8::try_from(code).map(char::from).map_err(|_| exception!(OverflowError, "%c arg not in range(256)"))
            }
            (.., Kind::Str) => Err(exception!(TypeError, "%c requires int or char")),
            _ => Err(exception!(TypeError, "%c requires an integer in range(256) or a single byte")),
        }
    }
}
