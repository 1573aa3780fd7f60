//! Pattern objects, and their compilation.

use std::cell::RefCell;
use std::sync::Arc;

use regex_automata::nfa::thompson;
use regex_syntax::hir::{Hir, HirKind};
use rustc_hash::FxHashMap;

use super::FLAGS;
use super::matcher::Automaton;
use super::syntax::{ASCII, IGNORECASE, PatternError, UNICODE, parse_pattern};
use crate::fault::{Fault, Result, exception, unsupported};
use crate::heap::Heap;
use crate::library::extension::has_type;
use crate::library::format::format_value_repr;
use crate::native::{Arguments, Native, get_builtin_value};
use crate::value::{Kind, Value};

const PATTERN_TYPE: Value = get_builtin_value("re.Pattern");
const PATTERN_BYTES_MAX: usize = 16 << 10;
const AUTOMATON_BYTES_MAX: usize = 1 << 20;
const EXPANDED_NODE_GAS: usize = 4;
const CACHED_PATTERN_COUNT_MAX: usize = 64;

pub(super) const NATIVES: &[Native] = &[
    Native::new("re.compile", "pattern, flags=", |heap, &[pattern, flags, ..]| {
        convert_to_pattern(heap, pattern, flags)
    }),
    Native::new("re.escape", "pattern", escape),
    Native::new("re.Pattern.pattern", "@property", |heap, &[pattern, ..]| Ok(heap.read_fields::<2>(pattern)?[1])),
    Native::new("re.Pattern.flags", "@property", |heap, &[pattern, ..]| {
        let flags = load_pattern(heap, pattern, true)?.flags;
        Ok(Value::from_usize(if flags & ASCII == 0 { flags | UNICODE } else { flags } as usize))
    }),
    Native::new("re.Pattern.groups", "@property", |heap, &[pattern, ..]| {
        Ok(Value::from_usize(load_pattern(heap, pattern, true)?.group_names.len()))
    }),
];

pub(super) struct CompiledPattern {
    key: Key,
    compilation_gas: usize,
    flags: u32,
    pub(super) automaton: Automaton,
    /// The name of each group, starting with group 1.
    pub(super) group_names: Vec<Option<String>>,
}

impl CompiledPattern {
    pub(super) fn find_group(&self, name: &[u8]) -> Option<usize> {
        self.group_names
            .iter()
            .position(|other| other.as_ref().is_some_and(|other| other.as_bytes() == name))
            .map(|index| index + 1)
    }
}

/// The source, the flags, and whether the subject is ASCII.
type Key<Source = Box<[u8]>> = (Source, u32, bool);

/// A program pays for compiling a pattern once per stop. That does not depend on what the machine ran before, so gas
/// is deterministic although automata are reused across stops and programs.
#[derive(Default)]
pub(crate) struct PatternCache {
    paid: RefCell<Vec<Arc<CompiledPattern>>>,
    compiled: RefCell<FxHashMap<Key, Arc<CompiledPattern>>>,
}

impl std::fmt::Debug for PatternCache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("PatternCache").finish_non_exhaustive()
    }
}

impl PatternCache {
    pub(crate) fn begin_stop(&mut self) {
        self.paid.get_mut().clear();
    }
}

pub(super) fn compile_cached(
    heap: &Heap,
    source: &[u8],
    flags: u32,
    is_ascii_subject: bool,
) -> Result<Arc<CompiledPattern>> {
    let mut paid = heap.patterns.paid.borrow_mut();
    heap.charge(20 + paid.len() + source.len() / 4)?;
    let key: Key<&[u8]> = (source, flags, is_ascii_subject);
    if let Some(pattern) = paid.iter().find(|pattern| (&*pattern.key.0, pattern.key.1, pattern.key.2) == key) {
        return Ok(pattern.clone());
    } else if source.len() > PATTERN_BYTES_MAX {
        return Err(unsupported!("a pattern of {} bytes exceeds the limit of {PATTERN_BYTES_MAX}", source.len()));
    }
    // Only an estimate precedes the work, which the limits on the source and on the automaton bound.
    heap.charge(estimate_parsing_gas(source, flags, is_ascii_subject))?;
    let (mut compiled, key) = (heap.patterns.compiled.borrow_mut(), (source.into(), flags, is_ascii_subject));
    let pattern = compiled.get(&key).cloned().map_or_else(|| compile(key.clone()).map(Arc::new), Ok)?;
    heap.charge(pattern.compilation_gas)?;
    if compiled.len() >= CACHED_PATTERN_COUNT_MAX && !compiled.contains_key(&key) {
        compiled.clear();
    }
    compiled.insert(key, pattern.clone());
    if paid.len() >= CACHED_PATTERN_COUNT_MAX {
        paid.clear();
    }
    paid.push(pattern.clone());
    Ok(pattern)
}

fn estimate_parsing_gas(source: &[u8], flags: u32, is_ascii_subject: bool) -> usize {
    let contains = |text: &[u8]| memchr::memmem::find(source, text).is_some();
    let may_ignore_case = flags & IGNORECASE != 0 || contains(b"(?") && contains(b"i");
    // Folding the case of a range takes time for each cased letter in it.
    let may_fold_wide_ranges = may_ignore_case && (!source.is_ascii() || contains(b"\\u") || contains(b"\\U"));
    let wide_range_count = if may_fold_wide_ranges { memchr::memchr_iter(b'-', source).count() } else { 0 };
    2000 + source.len() * if is_ascii_subject && !may_ignore_case { 200 } else { 600 } + wide_range_count * 60_000
}

/// The size of `expression` with its counted repetitions written out.
fn count_expanded_nodes(expression: &Hir) -> usize {
    let factor = match expression.kind() {
        HirKind::Literal(literal) => return literal.0.len(),
        HirKind::Repetition(repetition) => repetition.max.unwrap_or(repetition.min).max(1) as usize,
        _ => 1,
    };
    expression.kind().subs().iter().map(count_expanded_nodes).fold(1, usize::saturating_add).saturating_mul(factor)
}

fn compile(key: Key) -> Result<CompiledPattern> {
    let source = String::from_utf8_lossy(&key.0);
    let refuse = |construct| unsupported!("{construct} is not supported in a regular expression: {source:.100}");
    let parsed = parse_pattern(&source, key.1, key.2).map_err(|error| match error {
        PatternError::Invalid { message, position } => exception!(RegexError, "{message} at position {position}"),
        PatternError::Unsupported(construct) => refuse(construct),
    })?;
    let node_count = count_expanded_nodes(&parsed.expression);
    if node_count > AUTOMATON_BYTES_MAX {
        return Err(refuse("an automaton of more than 1 MiB"));
    }
    let configuration = thompson::Config::new().utf8(false).nfa_size_limit(Some(AUTOMATON_BYTES_MAX));
    let nfa = thompson::Compiler::new().configure(configuration).build_from_hir(&parsed.expression);
    let automaton = Automaton::new(nfa.map_err(|_| refuse("an automaton of more than 1 MiB"))?);
    let state_gas = automaton.count_states() * if key.2 { 100 } else { 400 };
    // Equal alternatives take time to compile, but add no states.
    let compilation_gas = state_gas.max(EXPANDED_NODE_GAS * node_count);
    Ok(CompiledPattern { key, compilation_gas, flags: parsed.flags, automaton, group_names: parsed.group_names })
}

/// Why `re.compile(source, flags)` would end a program with `UnsupportedError`, if it would.
pub fn find_unsupported_pattern_feature(source: &str, flags: i64) -> Option<String> {
    let mut heap = Heap { gas_remaining: u64::MAX.into(), ..Heap::default() };
    let (source, flags) = (heap.new_str(source).ok()?, heap.new_int(flags).ok()?);
    match *convert_to_pattern(&mut heap, source, flags).err()? {
        Fault::Fatal { message, .. } => Some(message),
        _ => None,
    }
}

pub(super) fn load_pattern(heap: &Heap, pattern: Value, is_ascii_subject: bool) -> Result<Arc<CompiledPattern>> {
    let [_, source, flags] = heap.read_fields(pattern)?;
    compile_cached(heap, heap.get_bytes(source)?, flags.to_usize() as u32, is_ascii_subject)
}

/// `re.compile(source, flags)`.
pub(super) fn convert_to_pattern(heap: &mut Heap, source: Value, flags: Value) -> Result<Value> {
    let flags = heap.get_int_or(flags, 0)?;
    let known_flags = i64::from(FLAGS.iter().map(|flag| flag.2).sum::<u32>());
    match source.kind() {
        _ if has_type(heap, source, PATTERN_TYPE) && flags == 0 => Ok(source),
        _ if has_type(heap, source, PATTERN_TYPE) => {
            Err(exception!(ValueError, "cannot process flags argument with a compiled pattern"))
        }
        Kind::Str if flags & !known_flags != 0 => {
            Err(unsupported!("the regular expression flags {flags} are not supported"))
        }
        Kind::Str => {
            let pattern =
                heap.new_object(Kind::Extension, &[PATTERN_TYPE, source, Value::from_usize(flags as usize)])?;
            if load_pattern(heap, pattern, true)?.flags & (ASCII | UNICODE) == ASCII | UNICODE {
                return Err(exception!(ValueError, "ASCII and UNICODE flags are incompatible"));
            }
            Ok(pattern)
        }
        Kind::Bytes => Err(unsupported!("bytes patterns are not supported: decode the pattern and the subject")),
        _ => Err(exception!(TypeError, "first argument must be string or compiled pattern")),
    }
}

pub(crate) fn is_same_pattern(heap: &Heap, left: Value, right: Value) -> Result<bool> {
    if !has_type(heap, left, PATTERN_TYPE) || !has_type(heap, right, PATTERN_TYPE) {
        return Ok(false);
    }
    let ([_, left_source, left_flags], [_, right_source, right_flags]) =
        (heap.read_fields(left)?, heap.read_fields(right)?);
    Ok(left_flags == right_flags && heap.is_text_equal(left_source, right_source)?)
}

pub(super) fn format_pattern(heap: &mut Heap, pattern: Value) -> Result<String> {
    let flags = load_pattern(heap, pattern, true)?.flags & !UNICODE;
    let names: Vec<_> = FLAGS.iter().filter(|flag| flags & flag.2 != 0).map(|flag| format!("re.{}", flag.0)).collect();
    let source = format_value_repr(heap, heap.read_fields::<2>(pattern)?[1].with_kind(Kind::Str))?;
    Ok(format!("re.compile({source:.200}{}{})", if names.is_empty() { "" } else { ", " }, names.join("|")))
}

fn escape(heap: &mut Heap, &[text, ..]: &Arguments) -> Result<Value> {
    if text.has_tag(Kind::Bytes) {
        return Err(unsupported!("bytes patterns are not supported: decode the pattern and the subject"));
    }
    heap.charge(4 * text.to_span().length * usize::from(text.has_tag(Kind::Str)))?;
    let mut output = String::new();
    for character in heap.get_str(text)?.chars() {
        output.extend("()[]{}?*+-|^$\\.&~# \t\n\r\x0b\x0c".contains(character).then_some('\\'));
        output.push(character);
    }
    heap.new_str(&output)
}
