//! The builtin functions on containers, iterators and types, and the functions of the `meshvm` module.

mod conflicts;
mod counter;
mod data;
mod dict;
mod iteration;
mod list;
mod set;
mod sort;
mod types;

pub(crate) use data::{STOP_FUNCTIONS, Stop, StopFunction};
pub(crate) use dict::update_dict;
pub(crate) use list::{copy_sequence, extend_list};
pub(crate) use set::{combine_sets, combine_views};
pub(crate) use sort::is_less;

use crate::native::Native;

pub(crate) const NATIVES: &[&[Native]] = &[
    dict::NATIVES,
    iteration::NATIVES,
    list::NATIVES,
    set::NATIVES,
    set::SET_QUERIES,
    set::FROZENSET_QUERIES,
    sort::NATIVES,
    types::NATIVES,
    crate::classes::NATIVES,
    crate::machine::GENERATOR_NATIVES,
];
