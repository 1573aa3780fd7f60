//! `str`, `repr` and `ascii` of every value.

use super::float;
use crate::bytecode::Conversion;
use crate::classes::{Call, Hook};
use crate::fault::{Fault, Result, exception, unsupported};
use crate::heap::Heap;
use crate::library::extension::format_object;
use crate::library::text::unicode;
use crate::limits::NESTING_MAX;
use crate::module::QualifiedName;
use crate::objects::{ExceptionClass, Number};
use crate::value::{Block, Kind, Value};

/// Appends `str(value)` (also for `Conversion::None`), `repr(value)` or `ascii(value)` to `output`.
pub(crate) fn write_value(heap: &mut Heap, value: Value, conversion: Conversion, output: &mut String) -> Result<()> {
    let mut writer = Writer {
        heap,
        output,
        is_ascii: conversion == Conversion::Ascii,
        ancestors: Vec::new(),
        reentered_container: None,
        pending_calls: Vec::new(),
    };
    match conversion {
        Conversion::None | Conversion::Str => writer.write_str(value)?,
        Conversion::Repr | Conversion::Ascii => writer.write_repr(value)?,
    }
    if writer.pending_calls.is_empty() { Ok(()) } else { Err(Fault::PendingCalls(writer.pending_calls).into()) }
}

/// `repr(value)`, for an error message.
pub(crate) fn format_value_repr(heap: &mut Heap, value: Value) -> Result<String> {
    let mut output = String::new();
    write_value(heap, value, Conversion::Repr, &mut output).map(|()| output)
}

/// The `\x`, `\u` or `\U` escape of `character`.
pub(crate) fn format_escape(character: char) -> String {
    match u32::from(character) {
        code @ ..0x100 => format!("\\x{code:02x}"),
        code @ ..0x1_0000 => format!("\\u{code:04x}"),
        code => format!("\\U{code:08x}"),
    }
}

struct Writer<'a> {
    heap: &'a mut Heap,
    output: &'a mut String,
    is_ascii: bool,
    /// The containers that are being written, outermost first.
    ancestors: Vec<Value>,
    /// The ancestor that an enclosing `repr` is writing too, which has called a special method.
    reentered_container: Option<Value>,
    /// The special methods whose results are missing. Asking for all at once keeps the time linear.
    pending_calls: Vec<Call>,
}

impl Writer<'_> {
    fn write(&mut self, text: &str) -> Result<()> {
        self.heap.append_to_buffer(self.output, text)
    }

    /// Calls `write` with `container` as the innermost ancestor.
    fn nest(&mut self, container: Value, write: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        if self.ancestors.len() >= NESTING_MAX {
            return Err(exception!(
                RecursionError,
                "maximum recursion depth exceeded while getting the repr of an object"
            ));
        }
        self.heap.charge(16 + self.ancestors.len() / 4)?;
        self.ancestors.push(container);
        write(self)?;
        self.ancestors.pop();
        Ok(())
    }

    /// Writes `text`, which is part of a `repr`, with the escapes of `ascii` if they are due.
    fn write_escaped(&mut self, text: &str) -> Result<()> {
        if !self.is_ascii || text.is_ascii() {
            return self.write(text);
        }
        let escape = |character: char| if character.is_ascii() { character.into() } else { format_escape(character) };
        self.write(&text.chars().map(escape).collect::<String>())
    }

    fn write_method_result(&mut self, object: Value, method: Value) -> Result<()> {
        self.heap.charge(20)?;
        let mut call = self.heap.build_hook_call(Hook::Text, &[object, method]);
        let containers: Vec<_> =
            self.ancestors.iter().copied().filter(|value| !value.has_tag(Kind::Exception)).collect();
        if self.heap.symbols.runtime.has_revision_2 && !containers.is_empty() {
            call.arguments.push(self.heap.new_tuple(&containers)?);
        }
        let Some(text) = self.heap.take_reply(&call)? else {
            self.pending_calls.push(call);
            return self.heap.check_size(size_of_val(&self.pending_calls[..]));
        };
        if text.to_small_int().is_some() {
            self.reentered_container = containers.get(text.to_usize()).copied();
            return Ok(());
        }
        let text = self.heap.get_str(text)?.to_owned();
        self.write_escaped(&text)
    }

    /// The `repr` of an instance without `__repr__`.
    fn write_instance(&mut self, instance: Value) -> Result<()> {
        let ([class], wrapped) = (self.heap.read_fields(instance)?, self.heap.unwrap_instance(instance));
        match wrapped.kind() {
            Kind::Instance => self.write(&format!("<{} object>", self.heap.format_class_path(class)?)),
            Kind::Set | Kind::FrozenSet => {
                self.write(&format!("{}(", self.heap.get_class_name(class)))?;
                if self.heap.is_truthy(wrapped)? {
                    self.write_repr(wrapped.with_kind(Kind::Set))?;
                }
                self.write(")")
            }
            _ => self.write_repr(wrapped),
        }
    }

    fn write_str(&mut self, value: Value) -> Result<()> {
        match value.kind() {
            _ if let Some(method) = self.heap.find_special(value, "__str__")? => {
                self.write_method_result(value, method)
            }
            Kind::Instance if self.heap.unwrap_instance(value).has_tag(Kind::Str) => {
                self.write_str(self.heap.unwrap_instance(value))
            }
            Kind::Str => self.heap.append_to_buffer(self.output, self.heap.get_str(value)?),
            Kind::Exception => self.nest(value, |writer| writer.write_exception_message(value)),
            Kind::Extension => format_object(self.heap, value, false).and_then(|text| self.write(&text)),
            _ => self.write_repr(value),
        }
    }

    fn write_exception_message(&mut self, exception: Value) -> Result<()> {
        let (class, arguments) = self.heap.get_exception_parts(exception)?;
        let is_instance = |ancestor: ExceptionClass| self.heap.is_subclass(class, ancestor.to_value());
        match *self.heap.read(arguments.to_block())? {
            [] => Ok(()),
            [key] if is_instance(ExceptionClass::KeyError)? => self.write_repr(key),
            [message] => self.write_str(message),
            [number, message] if is_instance(ExceptionClass::OSError)? => {
                self.write("[Errno ")?;
                self.write_str(number)?;
                self.write("] ")?;
                self.write_str(message)
            }
            [index, type_name, message] if is_instance(ExceptionClass::ChildError)? => {
                [("child ", index), (" raised ", type_name), (": ", message)].into_iter().try_for_each(
                    |(text, value)| {
                        self.write(text)?;
                        self.write_str(value)
                    },
                )
            }
            _ if is_instance(ExceptionClass::OSError)? => Err(unsupported!("an OSError takes at most two arguments")),
            _ => self.write_repr(arguments),
        }
    }

    fn write_repr(&mut self, value: Value) -> Result<()> {
        match value.kind() {
            _ if let Some(method) = self.heap.find_special(value, "__repr__")? => {
                return self.write_method_result(value, method);
            }
            Kind::Instance => return self.write_instance(value),
            Kind::List | Kind::Tuple | Kind::Dict | Kind::Set | Kind::FrozenSet => {}
            Kind::DictKeys | Kind::DictValues | Kind::DictItems | Kind::Exception => {}
            _ => return self.write_scalar(value),
        }
        if value.has_tag(Kind::Exception) || !self.ancestors.contains(&value) {
            let start = self.output.len();
            self.nest(value, |writer| writer.write_container(value))?;
            if self.reentered_container.take_if(|container| *container == value).is_none() {
                return Ok(());
            }
            self.output.truncate(start);
        }
        self.write(match value.kind() {
            Kind::List => "[...]",
            Kind::Tuple => "(...)",
            Kind::Dict => "{...}",
            _ => "...",
        })
    }

    fn write_container(&mut self, value: Value) -> Result<()> {
        // A sequence is not copied, because every level of the nesting may be an exception with the same arguments.
        let source = if value.has_tag(Kind::Exception) { self.heap.get_exception_parts(value)?.1 } else { value };
        let (mut block, mut items) = (Block::default(), Vec::new());
        match source.kind() {
            Kind::List | Kind::Tuple => block = self.heap.get_item_block(source)?,
            Kind::Dict => {
                let entries = self.heap.collect_entries(value)?;
                items.extend(entries.into_iter().flat_map(<[Value; 2]>::from));
            }
            _ => items = self.heap.collect_items(value)?,
        }
        let item_count = block.length + items.len();
        let (is_named, opening, closing) = match (value.kind(), item_count) {
            (Kind::List, _) => (false, "[", "]"),
            (Kind::Tuple, 1) => (false, "(", ",)"),
            (Kind::Tuple, _) => (false, "(", ")"),
            (Kind::Dict, _) | (Kind::Set, 1..) => (false, "{", "}"),
            (Kind::FrozenSet, 1..) => (true, "({", "})"),
            (Kind::Set | Kind::FrozenSet | Kind::Exception, _) => (true, "(", ")"),
            _ => (true, "([", "])"),
        };
        if is_named {
            let name = self.heap.get_type_name(value);
            self.heap.append_to_buffer(self.output, name.rsplit('.').next().unwrap_or(name))?;
        }
        self.write(opening)?;
        for index in 0..item_count {
            let item = items.get(index).copied().map_or_else(|| self.heap.load(block.offset + index), Ok)?;
            if index > 0 {
                self.write(if value.has_tag(Kind::Dict) && index % 2 == 1 { ": " } else { ", " })?;
            }
            self.write_repr(item)?;
        }
        self.write(closing)
    }

    /// Not inlined, to keep the stack frames of the recursion small.
    #[inline(never)]
    fn write_scalar(&mut self, value: Value) -> Result<()> {
        self.heap.charge(8)?;
        let text = match (value.kind(), self.heap.get_number(value)) {
            (Kind::None, _) => return self.write("None"),
            (Kind::Bool, _) => return self.write(if value == Value::TRUE { "True" } else { "False" }),
            (Kind::Str | Kind::Bytes, _) => return self.write_quoted(value),
            (_, Some(Number::Int(int))) => return self.write(itoa::Buffer::new().format(int)),
            (_, Some(Number::Float(float))) => float::format_repr(float),
            (Kind::BigInt, _) => {
                let int = self.heap.get_big_int(value)?;
                crate::library::number::big::reserve_digits(self.heap, &int, 'd')?;
                int.to_string()
            }
            (Kind::Extension, _) => {
                let text = format_object(self.heap, value, true)?;
                return self.heap.charge(80).and_then(|()| self.write_escaped(&text));
            }
            (Kind::NotImplemented, _) => return self.write("NotImplemented"),
            (Kind::Class, _) => format!("<class '{}'>", self.heap.format_class_path(value)?),
            (Kind::Range, _) => match self.heap.get_range(value)? {
                range if range.step == 1 => format!("range({}, {})", range.start, range.stop),
                range => format!("range({}, {}, {})", range.start, range.stop, range.step),
            },
            _ => match self.heap.get_name_of_type(value) {
                Some(name) if value.has_tag(Kind::ExceptionClass) => match ExceptionClass::get_qualified_name(value) {
                    Some(qualified_name) => format!("<class '{qualified_name}'>"),
                    None => {
                        let module =
                            QualifiedName::parse(self.heap.get_class_definition(value).0).select_part(b"__module__");
                        format!("<class '{}.{name}'>", module.as_deref().unwrap_or("__main__"))
                    }
                },
                Some(name) => format!("<class '{name}'>"),
                // CPython's text for the remaining types contains a memory address.
                None => format!("<{} object>", self.heap.get_type_name(value)),
            },
        };
        self.heap.charge(80)?;
        self.write(&text)
    }

    fn write_quoted(&mut self, value: Value) -> Result<()> {
        let bytes = self.heap.get_bytes(value)?;
        self.heap.check_size(self.output.len() + bytes.len())?;
        self.heap.charge(2 * bytes.len())?;
        let quote = if bytes.contains(&b'\'') && !bytes.contains(&b'"') { '"' } else { '\'' };
        let escapes_non_ascii = self.is_ascii || value.has_tag(Kind::Bytes);
        self.output.extend(value.has_tag(Kind::Bytes).then_some('b').into_iter().chain([quote]));
        let write_character = |character: char| {
            match character {
                '\n' => self.output.push_str("\\n"),
                '\r' => self.output.push_str("\\r"),
                '\t' => self.output.push_str("\\t"),
                _ if character == quote || character == '\\' => self.output.extend(['\\', character]),
                ' '..='~' => self.output.push(character),
                _ => {
                    self.heap.charge(32)?;
                    self.heap.check_size(self.output.len())?;
                    if !escapes_non_ascii && unicode::PRINTABLE.contains(character) {
                        self.output.push(character);
                    } else {
                        self.output.push_str(&format_escape(character));
                    }
                }
            }
            Result::<()>::Ok(())
        };
        if value.has_tag(Kind::Bytes) {
            bytes.iter().copied().map(char::from).try_for_each(write_character)?;
        } else {
            self.heap.get_str(value)?.chars().try_for_each(write_character)?;
        }
        self.output.push(quote);
        Ok(())
    }
}
