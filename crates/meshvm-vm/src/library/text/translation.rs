//! `translate` and `maketrans`.

use super::{convert_code_point, get_bytes_argument, get_single_item};
use crate::fault::{Result, exception, unsupported};
use crate::heap::Heap;
use crate::native::{Arguments, Native};
use crate::value::{Kind, Value};

pub(crate) const NATIVES: &[Native] = &[
    Native::new("str.translate", "self, table, /", translate_str),
    Native::new("str.maketrans", "x, y=, z=, /", build_str_table),
    Native::new("bytes.translate", "self, table, /, delete=", translate_bytes),
    Native::new("bytes.maketrans", "frm, to, /", build_bytes_table),
];

fn convert_character(character: char) -> Value {
    Value::from_usize(character as usize)
}

fn translate_str(heap: &mut Heap, &[text, table, ..]: &Arguments) -> Result<Value> {
    if !table.has_tag(Kind::Dict) {
        return Err(unsupported!("the table of str.translate must be a dict, not {}", heap.get_type_name(table)));
    }
    let mut output = String::new();
    for character in heap.get_str(text)?.to_owned().chars() {
        heap.charge(4)?;
        let replacement = heap.get_dict_item(table, convert_character(character))?;
        match replacement.map(|replacement| (replacement.kind(), replacement)) {
            None => output.push(character),
            Some((Kind::None, _)) => {}
            Some((Kind::Str, replacement)) => heap.append_to_buffer(&mut output, heap.get_str(replacement)?)?,
            Some((Kind::Int | Kind::BigInt | Kind::Bool, code)) => output.push(
                convert_code_point(heap.get_int(code)?)?
                    .ok_or_else(|| exception!(ValueError, "character mapping must be in range(0x110000)"))?,
            ),
            Some(_) => return Err(exception!(TypeError, "character mapping must return integer, None or str")),
        }
    }
    heap.new_str(&output)
}

fn build_str_table(heap: &mut Heap, &[sources, targets, deleted, ..]: &Arguments) -> Result<Value> {
    let table = heap.new_table(Kind::Dict, 0)?;
    if targets == Value::UNBOUND {
        if !sources.has_tag(Kind::Dict) {
            return Err(exception!(TypeError, "if you give only one argument to maketrans it must be a dict"));
        }
        for (key, replacement) in heap.collect_entries(sources)? {
            let code = match key.kind() {
                Kind::Int | Kind::BigInt | Kind::Bool => key,
                Kind::Str => get_single_item(heap, key)?
                    .map(convert_character)
                    .ok_or_else(|| exception!(ValueError, "string keys in translate table must be of length 1"))?,
                _ => return Err(exception!(TypeError, "keys in translate table must be strings or integers")),
            };
            heap.set_dict_item(table, code, replacement)?;
        }
        return Ok(table);
    }
    let (sources, targets) = (heap.get_str(sources)?.to_owned(), heap.get_str(targets)?.to_owned());
    let deleted = heap.get_str(deleted.to_option().unwrap_or(Value::EMPTY_STR))?.to_owned();
    if sources.chars().count() != targets.chars().count() {
        return Err(exception!(ValueError, "the first two maketrans arguments must have equal length"));
    }
    let replacements = targets.chars().map(convert_character).chain(std::iter::repeat(Value::NONE));
    for (source, replacement) in sources.chars().chain(deleted.chars()).zip(replacements) {
        heap.charge(4)?;
        heap.set_dict_item(table, convert_character(source), replacement)?;
    }
    Ok(table)
}

fn translate_bytes(heap: &mut Heap, &[text, table, deleted, ..]: &Arguments) -> Result<Value> {
    let mut mapping: [Option<u8>; 256] = std::array::from_fn(|byte| Some(byte as u8));
    if table != Value::NONE {
        let table = <[u8; 256]>::try_from(get_bytes_argument(heap, table)?);
        mapping = table.map_err(|_| exception!(ValueError, "translation table must be 256 characters long"))?.map(Some);
    }
    let deleted = deleted.to_option().map_or(Ok(&[][..]), |deleted| get_bytes_argument(heap, deleted))?;
    let bytes = heap.get_bytes(text)?;
    heap.charge(64 + deleted.len() + bytes.len())?;
    for byte in deleted {
        mapping[usize::from(*byte)] = None;
    }
    let output: Vec<u8> = bytes.iter().filter_map(|byte| mapping[usize::from(*byte)]).collect();
    heap.new_bytes(&output)
}

fn build_bytes_table(heap: &mut Heap, &[sources, targets, ..]: &Arguments) -> Result<Value> {
    let (sources, targets) = (get_bytes_argument(heap, sources)?, get_bytes_argument(heap, targets)?);
    if sources.len() != targets.len() {
        return Err(exception!(ValueError, "maketrans arguments must have same length"));
    }
    heap.charge(sources.len())?;
    let mut table: [u8; 256] = std::array::from_fn(|byte| byte as u8);
    for (source, target) in sources.iter().zip(targets) {
        table[usize::from(*source)] = *target;
    }
    heap.new_bytes(&table)
}
