//! The standard library: text, numbers, and the modules that a program can import.
//!
//! Every function gives the result of CPython 3.11 or raises its exception. Where CPython has a result that this
//! library cannot reproduce, the error is `unsupported!`, which a program cannot catch.

mod datetime;
mod decimal;
pub(crate) mod extension;
mod format;
mod hashing;
mod json;
mod number;
mod ordered_lists;
mod regex;
mod text;

pub(crate) use datetime::is_derived_type;
pub(crate) use format::{format_field, format_percent, write_value};
pub(crate) use number::apply_arithmetic;
pub(crate) use regex::PatternCache;
pub use regex::find_unsupported_pattern_feature;

use crate::bytecode::Constant;
use crate::fault::Result;
use crate::heap::Heap;
use crate::native::Native;
use crate::value::{Kind, Value};

pub(crate) const NATIVES: &[&[Native]] = &[
    datetime::CONSTRUCTOR_NATIVES,
    datetime::METHOD_NATIVES,
    datetime::REGION_NATIVES,
    decimal::NATIVES,
    format::NATIVES,
    hashing::NATIVES,
    json::NATIVES,
    number::builtins::NATIVES,
    number::math::NATIVES,
    number::methods::NATIVES,
    ordered_lists::NATIVES,
    regex::MATCH_NATIVES,
    regex::PATTERN_NATIVES,
    regex::SEARCH_NATIVES,
    text::case::NATIVES,
    text::case::STR_NATIVES,
    text::encoding::NATIVES,
    text::normalization::NATIVES,
    text::padding::NATIVES,
    text::search::NATIVES,
    text::split::NATIVES,
    text::translation::NATIVES,
];

/// A builtin that is not a function, such as `math.pi`.
pub(crate) fn get_constant(name: &str) -> Option<Constant> {
    match name.split_once('.')? {
        ("math", name) => number::math::get_constant(name).map(Constant::Float),
        ("re", name) => regex::get_flag(name).map(|flag| Constant::Int(flag.into())),
        ("decimal", name) => decimal::get_rounding_name(name).map(|name| Constant::Str(name.to_owned())),
        ("datetime", "MINYEAR") => Some(Constant::Int(1)),
        ("datetime", "MAXYEAR") => Some(Constant::Int(9999)),
        _ => None,
    }
}

/// The constructor of a builtin that is an object of a library type.
pub(crate) fn find_object_constant(name: &str) -> Option<fn(&mut Heap) -> Result<Value>> {
    match name {
        "datetime.UTC" => Some(datetime::new_utc),
        "NotImplemented" => Some(|_| Ok(Value::from_payload(Kind::NotImplemented, 0))),
        _ => None,
    }
}

impl Heap {
    /// Checks the size of, and pays for, `added_bytes` more in a buffer of `current_bytes` outside the heap.
    fn reserve_buffer(&self, current_bytes: usize, added_bytes: usize) -> Result<()> {
        self.check_size(current_bytes.saturating_add(added_bytes))?;
        self.charge(2 + added_bytes / 4)
    }

    fn append_to_buffer(&self, output: &mut String, text: &str) -> Result<()> {
        self.reserve_buffer(output.len(), text.len())?;
        output.push_str(text);
        Ok(())
    }
}
