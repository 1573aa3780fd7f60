//! The text and number functions of the standard library.
//!
//! Every function gives the result of CPython 3.11 or raises its exception. Where CPython has a result that this
//! library cannot reproduce, the error is `unsupported!`, which a program cannot catch.

mod format;
mod interim;
mod number;
mod text;

pub(crate) use format::{format_field, format_percent, write_value};
pub(crate) use number::apply_arithmetic;

use crate::bytecode::Constant;
use crate::fault::Result;
use crate::heap::Heap;
use crate::native::Native;

pub(crate) const NATIVES: &[&[Native]] = &[
    format::NATIVES,
    number::builtins::NATIVES,
    number::math::NATIVES,
    number::methods::NATIVES,
    text::case::NATIVES,
    text::case::STR_NATIVES,
    text::encoding::NATIVES,
    text::padding::NATIVES,
    text::search::NATIVES,
    text::split::NATIVES,
    text::translation::NATIVES,
];

/// A builtin that is not a function, such as `math.pi`.
pub(crate) fn get_constant(name: &str) -> Option<Constant> {
    match name.split_once('.')? {
        ("math", name) => number::math::get_constant(name).map(Constant::Float),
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
