//! The layouts and the basic operations of the built-in types, as methods of [`Heap`](crate::heap::Heap).

mod big_int;
mod characters;
mod comparison;
mod concatenation;
mod dict;
mod etag;
mod exception;
mod iterator;
mod list;
mod number;
mod range;
mod record;
mod record_buffer;
mod text;
mod types;

pub(crate) use big_int::{check_bit_count, convert_int_to_float, get_int_hash_key};
pub(crate) use characters::{CharacterIndexes, count_characters, is_character_start};
pub(crate) use comparison::increase_depth;
pub(crate) use dict::{
    FIELD_NAME_BYTES_MAX, Field, LINEAR_SEARCH_CAPACITY_MAX, get_packable_entries, get_used_entry_words,
    is_dict_or_view, new_counts,
};
pub(crate) use etag::ETag;
pub(crate) use exception::ExceptionClass;
pub(crate) use iterator::{GENERATOR_FINISHED, GENERATOR_HEADER_LENGTH, GENERATOR_RUNNING, IteratorMode};
pub(crate) use meshvm_document::are_bytes_equal;
pub(crate) use number::Number;
pub(crate) use range::IntRange;
pub(crate) use record::{INDEXED_BYTES, RecordWriter};
pub use record_buffer::RecordBuffer;
pub(crate) use types::{get_kind_name, is_set_like, is_type};
