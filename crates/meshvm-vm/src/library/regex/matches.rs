//! Match objects: `[type, pattern, subject, last group, start and end byte offset of each group..]`.

use std::ops::Range;

use super::matcher::{Captures, UNSET};
use super::pattern::load_pattern;
use super::template::Template;
use crate::fault::{Result, exception, new_corruption_error};
use crate::heap::Heap;
use crate::library::extension::has_type;
use crate::library::format::format_value_repr;
use crate::native::{Arguments, Native, get_builtin_value};
use crate::objects::Number;
use crate::value::{Kind, Value};

const MATCH_TYPE: Value = get_builtin_value("re.Match");
const HEADER_LENGTH: usize = 4;

pub(super) const NATIVES: &[Native] = &[
    Native::new("re.Match.group", "self, /, *groups", |heap, &[found, groups, ..]| {
        match *heap.read(groups.to_block())? {
            [] => get_group(heap, found, Value::ZERO, Value::NONE),
            [group] => get_group(heap, found, group, Value::NONE),
            ref groups => new_group_tuple(heap, found, groups.to_vec(), Value::NONE),
        }
    }),
    Native::new("re.Match.groups", "self, /, default=", |heap, &[found, default, ..]| {
        let groups = (1..read_offsets(heap, found)?.len() / 2).map(Value::from_usize).collect();
        new_group_tuple(heap, found, groups, default.to_option().unwrap_or(Value::NONE))
    }),
    Native::new("re.Match.groupdict", "self, /, default=", build_group_dict),
    Native::new("re.Match.start", "self, group=, /", |heap, &[found, group, ..]| Ok(get_span(heap, found, group)?[0])),
    Native::new("re.Match.end", "self, group=, /", |heap, &[found, group, ..]| Ok(get_span(heap, found, group)?[1])),
    Native::new("re.Match.span", "self, group=, /", |heap, &[found, group, ..]| {
        heap.new_tuple(&get_span(heap, found, group)?)
    }),
    Native::new("re.Match.expand", "self, /, template", expand_template),
    Native::new("re.Match.re", "@property", |heap, &[found, ..]| Ok(heap.read_fields::<2>(found)?[1])),
    Native::new("re.Match.string", "@property", |heap, &[found, ..]| get_subject(heap, found)),
    Native::new("re.Match.lastindex", "@property", |heap, &[found, ..]| Ok(heap.read_fields::<4>(found)?[3])),
    Native::new("re.Match.lastgroup", "@property", |heap, &[found, ..]| {
        let [_, pattern, _, last_group] = heap.read_fields(found)?;
        let pattern = load_pattern(heap, pattern, true)?;
        let name = last_group.to_small_int().and_then(|group| pattern.group_names.get((group - 1) as usize)?.as_ref());
        name.map_or(Ok(Value::NONE), |name| heap.new_str(name))
    }),
];

pub(crate) fn is_match(heap: &Heap, value: Value) -> bool {
    has_type(heap, value, MATCH_TYPE)
}

pub(super) fn new_match(heap: &mut Heap, pattern: Value, subject: Value, captures: Captures<'_>) -> Result<Value> {
    let last_group = captures.get_last_group().map_or(Value::NONE, Value::from_usize);
    let offsets = captures.get_offsets().iter().map(|offset| Value::from_usize(*offset as usize));
    let fields: Vec<_> = [MATCH_TYPE, pattern, subject, last_group].into_iter().chain(offsets).collect();
    heap.new_object(Kind::Extension, &fields)
}

fn get_subject(heap: &Heap, found: Value) -> Result<Value> {
    Some(heap.read_fields::<3>(found)?[2]).filter(|subject| subject.has_tag(Kind::Str)).ok_or_else(new_corruption_error)
}

fn read_offsets(heap: &Heap, found: Value) -> Result<&[Value]> {
    heap.read(found.to_block())?.get(HEADER_LENGTH..).ok_or_else(new_corruption_error)
}

/// The byte range of the group with a number or a name; `None` if it did not participate.
fn find_range(heap: &Heap, found: Value, group: Value) -> Result<Option<Range<usize>>> {
    heap.charge(6)?;
    let group = heap.unwrap_instance(group);
    let index = match (group.kind(), heap.get_number(group)) {
        (Kind::Unbound, _) => Some(0),
        (Kind::Str, _) => {
            load_pattern(heap, heap.read_fields::<2>(found)?[1], true)?.find_group(heap.get_bytes(group)?)
        }
        (_, Some(Number::Int(index))) => usize::try_from(index).ok(),
        _ if heap.has_any_special(group, &["__index__"])? => usize::try_from(heap.get_int(group)?).ok(),
        _ => None,
    };
    let offsets = read_offsets(heap, found)?.as_chunks().0;
    let [start, end] = index
        .and_then(|index| offsets.get(index))
        .ok_or_else(|| exception!(IndexError, "no such group"))?
        .map(Value::to_usize);
    Ok((end != UNSET as usize).then_some(start..end))
}

pub(crate) fn get_group(heap: &Heap, found: Value, group: Value, default: Value) -> Result<Value> {
    find_range(heap, found, group)?.map_or(Ok(default), |range| heap.slice_text(get_subject(heap, found)?, range))
}

fn new_group_tuple(heap: &mut Heap, found: Value, mut groups: Vec<Value>, default: Value) -> Result<Value> {
    for group in &mut groups {
        *group = get_group(heap, found, *group, default)?;
    }
    heap.new_tuple(&groups)
}

fn build_group_dict(heap: &mut Heap, &[found, default, ..]: &Arguments) -> Result<Value> {
    let pattern = load_pattern(heap, heap.read_fields::<2>(found)?[1], true)?;
    let dict = heap.new_table(Kind::Dict, 0)?;
    for (index, name) in pattern.group_names.iter().enumerate() {
        let text = get_group(heap, found, Value::from_usize(index + 1), default.to_option().unwrap_or(Value::NONE))?;
        if let Some(name) = name {
            let name = heap.new_str(name)?;
            heap.set_dict_item(dict, name, text)?;
        }
    }
    Ok(dict)
}

/// The start and the end of a group, in characters.
fn get_span(heap: &Heap, found: Value, group: Value) -> Result<[Value; 2]> {
    let Some(range) = find_range(heap, found, group)? else { return Ok([Value::from_doubled_int(-2); 2]) };
    let subject = get_subject(heap, found)?;
    let convert = |offset| heap.convert_to_position(subject, offset).map(Value::from_usize);
    Ok([convert(range.start)?, convert(range.end)?])
}

fn expand_template(heap: &mut Heap, &[found, template, ..]: &Arguments) -> Result<Value> {
    let pattern = load_pattern(heap, heap.read_fields::<2>(found)?[1], true)?;
    let mut output = String::new();
    let read_group = |group| heap.get_str(get_group(heap, found, Value::from_usize(group), Value::EMPTY_STR)?);
    Template::parse(heap, heap.get_str(template)?, &pattern)?.expand(heap, read_group, &mut output)?;
    heap.new_str(&output)
}

pub(super) fn format_match(heap: &mut Heap, found: Value) -> Result<String> {
    let [start, end] = get_span(heap, found, Value::ZERO)?.map(Value::to_usize);
    let text = format_value_repr(heap, get_group(heap, found, Value::ZERO, Value::NONE)?)?;
    Ok(format!("<re.Match object; span=({start}, {end}), match={text:.50}>"))
}
