//! The functions of `re` that search a subject, and the methods of a pattern with the same names.

use std::ops::Range;
use std::sync::Arc;

use super::matcher::{Anchor, Captures, MatchError, Matcher};
use super::matches::new_match;
use super::pattern::{CompiledPattern, compile_cached, convert_to_pattern, load_pattern};
use super::template::Template;
use crate::fault::{Fault, Result, exception, new_corruption_error, unsupported};
use crate::heap::{Heap, new_memory_error};
use crate::native::{Arguments, Native};
use crate::value::{Kind, Value};

/// The gas of one step of the matcher.
const STEP_GAS: u64 = 3;

/// Declares `re.name(pattern, parameters.., flags)` and `Pattern.name(self, parameters.., bounds..)`.
macro_rules! define_searches {
    ($($name:literal($parameters:literal, $bounds:literal) => $function:expr,)*) => {
        &[
            Native::new("__split_around_matches", "pattern, string, count, flags", |heap, arguments| {
                call_with_pattern(heap, arguments, 3, split_around_matches)
            }),
            $(
                Native::new(concat!("re.", $name), concat!("pattern, ", $parameters, ", flags="), |heap, arguments| {
                    call_with_pattern(heap, arguments, 1 + $parameters.split(',').count(), $function)
                }),
                Native::new(concat!("re.Pattern.", $name), concat!("self, /, ", $parameters, $bounds), $function),
            )*
        ]
    };
}

pub(super) const NATIVES: &[Native] = define_searches! {
    "search"("string", ", pos=, endpos=") => |heap, arguments| find_first(heap, arguments, Anchor::None),
    "match"("string", ", pos=, endpos=") => |heap, arguments| find_first(heap, arguments, Anchor::Start),
    "fullmatch"("string", ", pos=, endpos=") => |heap, arguments| find_first(heap, arguments, Anchor::Both),
    "findall"("string", ", pos=, endpos=") => find_all,
    "finditer"("string", ", pos=, endpos=") => iterate_matches,
    "split"("string, maxsplit=", "") => split,
    "sub"("repl, string, count=", "") => |heap, arguments| Ok(substitute(heap, arguments)?[0]),
    "subn"("repl, string, count=", "") => |heap, arguments| {
        substitute(heap, arguments).and_then(|pair| heap.new_tuple(&pair))
    },
};

fn call_with_pattern(
    heap: &mut Heap,
    arguments: &Arguments,
    flags_index: usize,
    method: fn(&mut Heap, &Arguments) -> Result<Value>,
) -> Result<Value> {
    let mut arguments = *arguments;
    arguments[0] =
        convert_to_pattern(heap, arguments[0], std::mem::replace(&mut arguments[flags_index], Value::UNBOUND))?;
    method(heap, &arguments)
}

/// The matches of one pattern in one subject.
struct Matches {
    pattern: Arc<CompiledPattern>,
    /// The slots of each match.
    slots: Vec<u32>,
}

impl Matches {
    /// Finds at most `limit` successive matches from the byte `start`.
    fn find(
        heap: &Heap,
        pattern: Arc<CompiledPattern>,
        text: &[u8],
        mut start: usize,
        anchor: Anchor,
        limit: usize,
    ) -> Result<Self> {
        heap.charge(40)?;
        let request_steps = |step_count| {
            let step_limit = heap.gas_remaining.get() / STEP_GAS;
            heap.release_gas(step_count * STEP_GAS);
            heap.gas_remaining.get() / STEP_GAS - step_limit
        };
        let mut matcher = Matcher::new(&pattern.automaton, pattern.group_names.len(), text);
        matcher.request_steps = &request_steps;
        let (mut slots, mut must_advance) = (Vec::new(), false);
        for _ in 0..limit {
            matcher.remaining_steps = heap.gas_remaining.get() / STEP_GAS;
            let outcome = matcher.find(start, anchor, must_advance);
            let step_limit = heap.gas_remaining.get() / STEP_GAS;
            heap.charge(((step_limit - matcher.remaining_steps) * STEP_GAS) as usize)?;
            match outcome {
                Ok(true) => heap.reserve_buffer(size_of_val(&slots[..]), size_of_val(&matcher.slots[..]))?,
                Ok(false) => break,
                Err(MatchError::StepLimit) => heap.charge(usize::MAX)?,
                Err(MatchError::WorkspaceLimit) => return Err(new_memory_error()),
            }
            slots.extend_from_slice(&matcher.slots);
            let range = Captures(&matcher.slots).get_match_range();
            (start, must_advance) = (range.end, range.is_empty());
        }
        Ok(Matches { pattern, slots })
    }

    /// `arguments` start with the pattern, the subject, `pos` and `endpos`.
    fn find_within_bounds(
        heap: &Heap,
        &[pattern, subject, start, end, ..]: &Arguments,
        anchor: Anchor,
        limit: usize,
    ) -> Result<Self> {
        let (pattern, text, is_ascii) = load_operands(heap, pattern, subject)?;
        let resolve = |bound: Value, default| -> Result<usize> {
            let index = heap.get_int_or(bound, default)?.clamp(0, text.len() as i64) as usize;
            if is_ascii || bound == Value::UNBOUND {
                return Ok(index);
            }
            heap.convert_to_offset(subject, index)
        };
        let (start, end) = (resolve(start, 0)?, resolve(end, i64::MAX)?);
        if start > end {
            return Err(unsupported!("the pos of a search must not be greater than its endpos"));
        }
        Self::find(heap, pattern, &text[..end], start, anchor, limit)
    }

    /// A `count` of 0 means no limit.
    fn find_counted(heap: &Heap, pattern: Value, subject: Value, count: Value) -> Result<Self> {
        let limit = match heap.get_int_or(count, 0)? {
            0 => usize::MAX,
            count => count.max(0) as usize,
        };
        let (pattern, text, _) = load_operands(heap, pattern, subject)?;
        Self::find(heap, pattern, text, 0, Anchor::None, limit)
    }

    fn iterate(&self) -> impl ExactSizeIterator<Item = Captures<'_>> {
        self.slots.chunks(Captures::count_slots(self.pattern.group_names.len())).map(Captures)
    }

    /// The byte ranges before, between and after the matches, each with the match that follows it.
    fn iterate_gaps(&self, subject: Value) -> impl Iterator<Item = (Range<usize>, Option<Captures<'_>>)> {
        let length = subject.to_span().length;
        self.iterate().map(Some).chain([None]).scan(0, move |start, captures| {
            let range = captures.map_or(length..length, Captures::get_match_range);
            Some((std::mem::replace(start, range.end)..range.start, captures))
        })
    }

    /// The text of the groups from 1, with `default` for those that did not participate.
    fn slice_groups(&self, heap: &Heap, subject: Value, captures: Captures<'_>, default: Value) -> Result<Vec<Value>> {
        let slice_group =
            |group| captures.get_range(group).map_or(Ok(default), |range| heap.slice_text(subject, range));
        (1..=self.pattern.group_names.len()).map(slice_group).collect()
    }
}

/// The automaton, the text of `subject`, and whether that is ASCII.
fn load_operands(heap: &Heap, pattern: Value, subject: Value) -> Result<(Arc<CompiledPattern>, &[u8], bool)> {
    match subject.kind() {
        Kind::Str => {
            let is_ascii = heap.has_single_byte_items(subject)?;
            Ok((load_pattern(heap, pattern, is_ascii)?, heap.get_bytes(subject)?, is_ascii))
        }
        Kind::Bytes => Err(exception!(TypeError, "cannot use a string pattern on a bytes-like object")),
        _ => Err(exception!(TypeError, "expected string or bytes-like object, got '{}'", heap.get_type_name(subject))),
    }
}

/// Matches `source` at the start of `text`, and returns the byte range of every group, starting with group 0.
pub(crate) fn match_groups(heap: &Heap, source: &str, flags: u32, text: &str) -> Result<Option<Vec<Range<usize>>>> {
    let matches = Matches::find(
        heap,
        compile_cached(heap, source.as_bytes(), flags, text.is_ascii())?,
        text.as_bytes(),
        0,
        Anchor::Start,
        1,
    )?;
    let groups = 0..=matches.pattern.group_names.len();
    Ok(matches
        .iterate()
        .next()
        .map(|captures| groups.map(|group| captures.get_range(group).unwrap_or_default()).collect()))
}

fn find_first(heap: &mut Heap, arguments @ &[pattern, subject, ..]: &Arguments, anchor: Anchor) -> Result<Value> {
    let matches = Matches::find_within_bounds(heap, arguments, anchor, 1)?;
    matches.iterate().next().map_or(Ok(Value::NONE), |captures| new_match(heap, pattern, subject, captures))
}

fn iterate_matches(heap: &mut Heap, arguments @ &[pattern, subject, ..]: &Arguments) -> Result<Value> {
    let matches = Matches::find_within_bounds(heap, arguments, Anchor::None, usize::MAX)?;
    let objects =
        matches.iterate().map(|captures| new_match(heap, pattern, subject, captures)).collect::<Result<Vec<_>>>()?;
    let objects = heap.new_tuple(&objects)?;
    heap.get_iterator(objects)
}

fn find_all(heap: &mut Heap, arguments @ &[_, subject, ..]: &Arguments) -> Result<Value> {
    let matches = Matches::find_within_bounds(heap, arguments, Anchor::None, usize::MAX)?;
    let convert = |captures| match matches.slice_groups(heap, subject, captures, Value::EMPTY_STR)?[..] {
        [] => heap.slice_text(subject, captures.get_match_range()),
        [group] => Ok(group),
        ref groups => heap.new_tuple(groups),
    };
    let items = matches.iterate().map(convert).collect::<Result<Vec<_>>>()?;
    heap.new_list(&items)
}

fn split(heap: &mut Heap, &[pattern, subject, count, ..]: &Arguments) -> Result<Value> {
    let matches = Matches::find_counted(heap, pattern, subject, count)?;
    let mut parts = Vec::new();
    for (gap, captures) in matches.iterate_gaps(subject) {
        parts.push(heap.slice_text(subject, gap)?);
        parts.extend(
            captures.map_or(Ok(Vec::new()), |captures| matches.slice_groups(heap, subject, captures, Value::NONE))?,
        );
    }
    heap.new_list(&parts)
}

/// The list `[text, match, text, .., text]`, from which the prelude implements `sub` with a function.
fn split_around_matches(heap: &mut Heap, &[pattern, subject, count, ..]: &Arguments) -> Result<Value> {
    let mut parts = Vec::new();
    for (gap, captures) in Matches::find_counted(heap, pattern, subject, count)?.iterate_gaps(subject) {
        parts.push(heap.slice_text(subject, gap)?);
        parts.extend(captures.map(|captures| new_match(heap, pattern, subject, captures)).transpose()?);
    }
    heap.new_list(&parts)
}

/// Returns the new text and the number of substitutions.
fn substitute(heap: &mut Heap, &[pattern, replacement, subject, count, ..]: &Arguments) -> Result<[Value; 2]> {
    if matches!(replacement.kind(), Kind::Function | Kind::Closure | Kind::Builtin | Kind::BoundMethod | Kind::Class)
        || heap.find_special(replacement, "__call__")?.is_some()
    {
        return Err(Fault::NeedsFallback.into());
    }
    let template = Template::parse(heap, heap.get_str(replacement)?, &*load_pattern(heap, pattern, true)?)?;
    let matches = Matches::find_counted(heap, pattern, subject, count)?;
    let text = heap.get_str(subject)?;
    let slice = |range: Range<usize>| text.get(range).ok_or_else(new_corruption_error);
    let mut output = String::new();
    for (gap, captures) in matches.iterate_gaps(subject) {
        heap.append_to_buffer(&mut output, slice(gap)?)?;
        if let Some(captures) = captures {
            template.expand(heap, |group| slice(captures.get_range(group).unwrap_or_default()), &mut output)?;
        }
    }
    Ok([heap.new_str(&output)?, Value::from_usize(matches.iterate().len())])
}
