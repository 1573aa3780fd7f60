//! Encoding, with the conversions of Python's `json`. A container that was never decoded is copied as it is.

use meshvm_document::{
    NESTING_DEPTH_MAX, write_array_header, write_bool, write_float, write_int, write_map_header, write_short_ascii_str,
};

use crate::bytecode::Conversion;
use crate::fault::{Result, exception, new_corruption_error, unsupported};
use crate::heap::Heap;
use crate::library;
use crate::objects::Number;
use crate::value::{Kind, Value};

struct Encoder<'a> {
    heap: &'a mut Heap,
    output: &'a mut Vec<u8>,
    /// The length that `output` must not exceed.
    end_max: usize,
    length_max: usize,
}

impl Heap {
    /// Appends the document of `value` to `output`. Raises `ValueError` if it is longer than `length_max`.
    pub(crate) fn encode_document(&mut self, value: Value, length_max: usize, output: &mut Vec<u8>) -> Result<()> {
        let mut encoder = Encoder { heap: self, end_max: output.len() + length_max, output, length_max };
        encoder.write_value(value, 0)?;
        encoder.check_length(0)
    }
}

impl Encoder<'_> {
    #[inline]
    fn check_length(&self, additional_length: usize) -> Result<()> {
        if self.output.len() + additional_length > self.end_max {
            return Err(exception!(ValueError, "the encoded value exceeds the limit of {} bytes", self.length_max));
        }
        Ok(())
    }

    /// `depth` is the number of enclosing containers.
    #[inline(always)]
    fn write_value(&mut self, value: Value, depth: usize) -> Result<()> {
        self.heap.charge(3)?;
        if let Some(int) = value.to_small_int() {
            write_int(int, self.output);
            return Ok(());
        }
        // Most strs are short keys, for which validation as UTF-8 and a call of `memcpy` would cost more than all the rest.
        let span = value.to_span();
        if value.has_tag(Kind::Str)
            && !span.is_in_input
            && let Some(bytes) = self.heap.get_heap_bytes().get(span.offset..).and_then(<[u8]>::first_chunk)
            && write_short_ascii_str(bytes, span.length, self.output)
        {
            return Ok(());
        }
        self.write_other_value(value, depth)
    }

    fn write_other_value(&mut self, value: Value, depth: usize) -> Result<()> {
        match (value.kind(), self.heap.get_number(value)) {
            (Kind::None, _) => meshvm_document::write_nil(self.output),
            (Kind::Bool, _) => write_bool(value == Value::TRUE, self.output),
            (_, Some(Number::Int(int))) => write_int(int, self.output),
            (_, Some(Number::Float(float))) => write_float(float, self.output),
            (Kind::BigInt, _) => {
                return Err(exception!(
                    OverflowError,
                    "a stored or returned int must fit in 64 bits; convert it with str()"
                ));
            }
            (Kind::Str, _) => {
                self.check_length(value.to_span().length)?;
                meshvm_document::write_str(self.heap.get_str(value)?, self.output);
            }
            (Kind::List | Kind::Tuple | Kind::Dict, _) => self.write_container(value, depth)?,
            (Kind::Instance, _) if self.heap.unwrap_instance(value) != value => {
                self.write_wrapped_value(value, depth)?
            }
            _ => {
                let name = self.heap.get_type_name(value);
                return Err(exception!(
                    TypeError,
                    "Object of type {name} is not JSON serializable; convert it, such as with str() or list()"
                ));
            }
        }
        Ok(())
    }

    #[cold]
    fn write_wrapped_value(&mut self, instance: Value, depth: usize) -> Result<()> {
        if self.heap.overrides_json_content(instance)? {
            return Err(unsupported!(
                "{} overrides items() or __iter__(), so it cannot be stored or returned; use dict(value.items()) or list(value)",
                self.heap.get_type_name(instance)
            ));
        }
        self.write_value(self.heap.unwrap_instance(instance), depth)
    }

    fn write_container(&mut self, container: Value, depth: usize) -> Result<()> {
        if depth >= NESTING_DEPTH_MAX {
            return Err(exception!(ValueError, "the value is circular or nested more than {NESTING_DEPTH_MAX} deep"));
        }
        self.check_length(0)?;
        if !container.has_tag(Kind::Tuple) && self.copy_encoding(container, depth)? {
            return Ok(());
        }
        if container.has_tag(Kind::Dict) {
            return self.write_dict(container, depth + 1);
        }
        let items = self.heap.get_item_block(container)?;
        self.check_length(items.length)?;
        write_array_header(items.length, self.output);
        items.to_range().try_for_each(|offset| self.write_value(self.heap.load(offset)?, depth + 1))
    }

    /// Copies the encoding of a list or dict that has not been decoded, unless it might be nested too deep.
    fn copy_encoding(&mut self, container: Value, depth: usize) -> Result<bool> {
        let [_, encoding] = self.heap.read_fields(container)?;
        if !encoding.has_tag(Kind::Document) {
            return Ok(false);
        }
        let bytes = self.heap.get_bytes(encoding)?;
        self.heap.charge_bytes(bytes.len())?;
        if depth > 0 {
            let counts = meshvm_document::Reader::new(bytes).skip_value().map_err(|_| new_corruption_error())?;
            self.heap.charge(counts.item_count)?;
            if depth + counts.container_count > NESTING_DEPTH_MAX {
                return Ok(false);
            }
        }
        self.check_length(bytes.len())?;
        self.output.extend_from_slice(bytes);
        Ok(true)
    }

    fn write_dict(&mut self, mut dict: Value, depth: usize) -> Result<()> {
        let mut entries = self.heap.get_entry_block(dict)?;
        self.heap.charge(entries.length / 2)?;
        if !self.heap.read(entries)?.iter().step_by(2).all(|key| key.has_tag(Kind::Str) || *key == Value::UNBOUND) {
            // Different keys may convert to the same str, and then the last value wins.
            let converted = self.heap.new_table(Kind::Dict, 0)?;
            for (key, value) in self.heap.collect_entries(dict)? {
                let key = self.convert_key(key)?;
                self.heap.set_dict_item(converted, key, value)?;
            }
            (dict, entries) = (converted, self.heap.get_entry_block(converted)?);
        }
        write_map_header(self.heap.get_dict_length(dict)?, self.output);
        for offset in entries.to_range().step_by(2) {
            let key = self.heap.load(offset)?;
            if key != Value::UNBOUND {
                self.write_value(key, depth)?;
                self.write_value(self.heap.load(offset + 1)?, depth)?;
            }
        }
        Ok(())
    }

    fn convert_key(&mut self, key: Value) -> Result<Value> {
        let key = self.heap.unwrap_instance(key);
        let mut text = String::new();
        match key.kind() {
            Kind::Str => return Ok(key),
            Kind::None | Kind::Bool | Kind::Int | Kind::BigInt | Kind::Float => {
                library::write_value(self.heap, key, Conversion::Repr, &mut text)?;
            }
            _ => {
                let name = self.heap.get_type_name(key);
                return Err(exception!(TypeError, "keys must be str, int, float, bool or None, not {name}"));
            }
        }
        self.heap.new_str(match text.as_str() {
            "None" => "null",
            "True" => "true",
            "False" => "false",
            "nan" => "NaN",
            "inf" => "Infinity",
            "-inf" => "-Infinity",
            number => number,
        })
    }
}
