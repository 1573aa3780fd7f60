//! `str.format` and `str.format_map`.

use super::{apply_specification, convert_to_str, format_field, write_value};
use crate::bytecode::Conversion;
use crate::fault::{Result, exception};
use crate::heap::Heap;
use crate::library::number::parse::parse_plain_digits;
use crate::value::Value;

/// `positional` is a tuple, or `None` for `format_map`.
pub(super) fn format_template(
    heap: &mut Heap,
    template: Value,
    positional: Option<Value>,
    keywords: Value,
) -> Result<Value> {
    let template = heap.get_str(template)?.to_owned();
    heap.charge(20 + 2 * template.len())?;
    let output = Formatter { heap, positional, keywords, numbering: Numbering::Automatic(0) }.expand(&template, 0)?;
    heap.new_str(&output)
}

enum Numbering {
    /// The index of the next `{}`.
    Automatic(usize),
    Manual,
}

struct Formatter<'a> {
    heap: &'a mut Heap,
    positional: Option<Value>,
    keywords: Value,
    numbering: Numbering,
}

struct Field<'a> {
    name: &'a str,
    conversion: Option<char>,
    specification: &'a str,
}

impl Formatter<'_> {
    fn expand(&mut self, mut template: &str, depth: usize) -> Result<String> {
        if depth == 2 {
            return Err(exception!(ValueError, "Max string recursion exceeded"));
        }
        let mut output = String::new();
        while let Some(offset) = template.find(['{', '}']) {
            self.heap.append_to_buffer(&mut output, &template[..offset])?;
            let (brace, rest) = template[offset..].split_at(1);
            template = rest;
            if let Some(rest) = rest.strip_prefix(brace) {
                output.push_str(brace);
                template = rest;
            } else if brace == "}" || rest.is_empty() {
                return Err(exception!(ValueError, "Single '{brace}' encountered in format string"));
            } else {
                self.write_field(take_field(&mut template)?, depth, &mut output)?;
            }
        }
        self.heap.append_to_buffer(&mut output, template)?;
        Ok(output)
    }

    fn write_field(&mut self, field: Field<'_>, depth: usize, output: &mut String) -> Result<()> {
        self.heap.charge(20)?;
        let value = self.resolve_name(field.name)?;
        let value = match field.conversion {
            None => value,
            Some('s') => convert_to_str(self.heap, value, Conversion::Str)?,
            Some('r') => convert_to_str(self.heap, value, Conversion::Repr)?,
            Some('a') => convert_to_str(self.heap, value, Conversion::Ascii)?,
            Some(other) => return Err(exception!(ValueError, "Unknown conversion specifier {other}")),
        };
        let expanded =
            field.specification.contains('{').then(|| self.expand(field.specification, depth + 1)).transpose()?;
        match expanded.as_deref().unwrap_or(field.specification) {
            specification if self.heap.is_object(value) => {
                let specification = self.heap.new_str(specification)?;
                let text = format_field(self.heap, value, Conversion::None, specification)?;
                write_value(self.heap, text, Conversion::Str, output)
            }
            "" => write_value(self.heap, value, Conversion::Str, output),
            specification => self.heap.append_to_buffer(output, &apply_specification(self.heap, value, specification)?),
        }
    }

    /// Evaluates a field name such as `0`, `row[weight]` or `day.year`.
    fn resolve_name(&mut self, name: &str) -> Result<Value> {
        let (first, mut rest) = split_before_accessor(name);
        let mut value = match parse_plain_digits(first.as_bytes()) {
            None if !first.is_empty() => self.get_item(self.keywords, first)?,
            index => self.get_positional(index)?,
        };
        while !rest.is_empty() {
            let (key, remainder) = match rest.split_at_checked(1) {
                Some((".", tail)) => split_before_accessor(tail),
                Some(("[", tail)) => {
                    tail.split_once(']').ok_or_else(|| exception!(ValueError, "Missing ']' in format string"))?
                }
                _ => return Err(exception!(ValueError, "Only '.' or '[' may follow ']' in format field specifier")),
            };
            if key.is_empty() {
                return Err(exception!(ValueError, "Empty attribute in format string"));
            }
            value = if rest.starts_with('.') { self.get_attribute(value, key)? } else { self.get_item(value, key)? };
            rest = remainder;
        }
        Ok(value)
    }

    fn get_attribute(&mut self, object: Value, name: &str) -> Result<Value> {
        let name = self.heap.new_str(name)?;
        let result = crate::classes::get_attribute(self.heap, object, name);
        self.heap.resolve_tail_call(result)
    }

    fn get_item(&mut self, container: Value, key: &str) -> Result<Value> {
        let key = match parse_plain_digits(key.as_bytes()) {
            Some(index) => self.heap.new_int(index)?,
            None => self.heap.new_str(key)?,
        };
        crate::subscript::get_item(self.heap, container, key)
    }

    fn get_positional(&mut self, index: Option<i64>) -> Result<Value> {
        let index = match (index, &mut self.numbering) {
            (None, Numbering::Automatic(next)) => std::mem::replace(next, *next + 1),
            (Some(index), Numbering::Automatic(0) | Numbering::Manual) => {
                self.numbering = Numbering::Manual;
                index as usize
            }
            (None, Numbering::Manual) => {
                return Err(exception!(
                    ValueError,
                    "cannot switch from manual field specification to automatic field numbering"
                ));
            }
            (Some(_), Numbering::Automatic(_)) => {
                return Err(exception!(
                    ValueError,
                    "cannot switch from automatic field numbering to manual field specification"
                ));
            }
        };
        let positional =
            self.positional.ok_or_else(|| exception!(ValueError, "Format string contains positional fields"))?;
        let value = self.heap.read(positional.to_block())?.get(index).copied();
        value.ok_or_else(|| exception!(IndexError, "Replacement index {index} out of range for positional args tuple"))
    }
}

fn split_before_accessor(name: &str) -> (&str, &str) {
    name.split_at(name.find(['.', '[']).unwrap_or(name.len()))
}

/// Takes `name!conversion:specification}` from the start of `template`.
fn take_field<'a>(template: &mut &'a str) -> Result<Field<'a>> {
    let mut is_in_brackets = false;
    let name_length = template.find(|character| {
        is_in_brackets = character == '[' || is_in_brackets && character != ']';
        !is_in_brackets && "{}:!".contains(character)
    });
    let name_length = name_length.ok_or_else(|| exception!(ValueError, "expected '}}' before end of string"))?;
    let (name, mut rest) = (&template[..name_length], template[name_length..].chars());
    let (mut delimiter, mut conversion) = (rest.next(), None);
    if delimiter == Some('{') {
        return Err(exception!(ValueError, "unexpected '{{' in field name"));
    } else if delimiter == Some('!') {
        conversion = Some(
            rest.next()
                .ok_or_else(|| exception!(ValueError, "end of string while looking for conversion specifier"))?,
        );
        delimiter = rest.next();
    }
    let (rest, mut depth) = (rest.as_str(), 1);
    let specification;
    (specification, *template) = match delimiter {
        Some('}') => ("", rest),
        Some(':') | None => rest
            .split_once(|character| {
                depth += i64::from(character == '{') - i64::from(character == '}');
                depth == 0
            })
            .ok_or_else(|| exception!(ValueError, "unmatched '{{' in format spec"))?,
        Some(_) => return Err(exception!(ValueError, "expected ':' after conversion specifier")),
    };
    Ok(Field { name, conversion, specification })
}
