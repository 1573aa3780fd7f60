//! The `re` module, for str patterns. Matching takes linear time, so patterns that need more than a finite automaton
//! (backreferences, lookaround) are refused.
//!
//! A pattern is `[type, source, flags]`; automata are not part of the state, and are rebuilt through a cache.

mod matcher;
mod matches;
mod pattern;
mod search;
mod syntax;
mod template;

pub(super) use matches::{get_group, is_match};
pub(crate) use pattern::PatternCache;
pub use pattern::find_unsupported_pattern_feature;
pub(super) use pattern::is_same_pattern;
pub(super) use search::match_groups;
pub(super) use syntax::IGNORECASE;

use crate::fault::Result;
use crate::heap::Heap;
use crate::native::Native;
use crate::value::Value;

pub(super) const MATCH_NATIVES: &[Native] = matches::NATIVES;
pub(super) const PATTERN_NATIVES: &[Native] = pattern::NATIVES;
pub(super) const SEARCH_NATIVES: &[Native] = search::NATIVES;

/// The name, the abbreviation and the value of each flag, in the order of a pattern's `repr`.
const FLAGS: [(&str, &str, u32); 7] = [
    ("NOFLAG", "NOFLAG", 0),
    ("IGNORECASE", "I", syntax::IGNORECASE),
    ("MULTILINE", "M", syntax::MULTILINE),
    ("DOTALL", "S", syntax::DOTALL),
    ("UNICODE", "U", syntax::UNICODE),
    ("VERBOSE", "X", syntax::VERBOSE),
    ("ASCII", "A", syntax::ASCII),
];

pub(super) fn get_flag(name: &str) -> Option<u32> {
    FLAGS.iter().find(|flag| flag.0 == name || flag.1 == name).map(|flag| flag.2)
}

/// The `repr` of a pattern or a match.
pub(super) fn format_object(heap: &mut Heap, value: Value) -> Result<String> {
    if is_match(heap, value) { matches::format_match(heap, value) } else { pattern::format_pattern(heap, value) }
}
