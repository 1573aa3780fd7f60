//! Case conversion and the `is...` predicates. For bytes, only ASCII characters have properties.

use super::unicode::{self, Property};
use super::{define_text_methods, is_whitespace_in, iterate_items, new_text_like};
use crate::fault::Result;
use crate::heap::Heap;
use crate::native::{Arguments, Native};
use crate::value::{Kind, Value};

pub(crate) const NATIVES: &[Native] = define_text_methods! {
    "lower"("self, /") => |heap, arguments| convert_case(heap, arguments, |_| Case::Lower),
    "upper"("self, /") => |heap, arguments| convert_case(heap, arguments, |_| Case::Upper),
    "swapcase"("self, /") => |heap, arguments| convert_case(heap, arguments, |_| Case::Swapped),
    "capitalize"("self, /") => |heap, arguments| {
        convert_case(heap, arguments, |previous| if previous.is_some() { Case::Lower } else { Case::Title })
    },
    "title"("self, /") => |heap, arguments| {
        let follows_cased = |previous: Option<char>| previous.is_some_and(unicode::is_cased);
        convert_case(heap, arguments, |previous| if follows_cased(previous) { Case::Lower } else { Case::Title })
    },
    "isalnum"("self, /") => |heap, arguments| has_property(heap, arguments, &unicode::ALPHANUMERIC),
    "isalpha"("self, /") => |heap, arguments| has_property(heap, arguments, &unicode::ALPHABETIC),
    "isdigit"("self, /") => |heap, arguments| has_property(heap, arguments, &unicode::DIGIT),
    "isspace"("self, /") => |heap, &[text, ..]| check_all(heap, text, |item| is_whitespace_in(text, item)),
    "islower"("self, /") => |heap, arguments| has_case(heap, arguments, |item, _| unicode::LOWERCASE.contains(item)),
    "isupper"("self, /") => |heap, arguments| has_case(heap, arguments, |item, _| unicode::UPPERCASE.contains(item)),
    "istitle"("self, /") => |heap, arguments| {
        has_case(heap, arguments, |item, follows_cased| unicode::LOWERCASE.contains(item) == follows_cased)
    },
    "isascii"("self, /") => |heap, &[text, ..]| {
        heap.charge_bytes(text.to_span().length)?;
        Ok(Value::from_bool(heap.get_bytes(text)?.is_ascii()))
    },
};

pub(crate) const STR_NATIVES: &[Native] = &[
    Native::new("str.casefold", "self, /", |heap, arguments| convert_case(heap, arguments, |_| Case::Folded)),
    Native::new("str.isdecimal", "self, /", |heap, arguments| has_property(heap, arguments, &unicode::DECIMAL)),
    Native::new("str.isnumeric", "self, /", |heap, arguments| has_property(heap, arguments, &unicode::NUMERIC)),
    Native::new("str.isprintable", "self, /", |heap, arguments| match arguments[0].to_span().length {
        0 => Ok(Value::TRUE),
        _ => has_property(heap, arguments, &unicode::PRINTABLE),
    }),
    Native::new("str.isidentifier", "self, /", |heap, &[text, ..]| {
        heap.charge(UNICODE_BYTE_GAS * text.to_span().length)?;
        Ok(Value::from_bool(unicode::is_identifier(heap.get_str(text)?)))
    }),
];

/// The gas per byte of a pass that tests Unicode properties.
const UNICODE_BYTE_GAS: usize = 4;
const CASE_SEARCH_GAS: usize = 64;

enum Case {
    Lower,
    Upper,
    Title,
    Swapped,
    Folded,
}

/// `select_case` gets the preceding character.
fn convert_case(heap: &mut Heap, &[text, ..]: &Arguments, select_case: impl Fn(Option<char>) -> Case) -> Result<Value> {
    let mut previous = None;
    if heap.has_single_byte_items(text)? {
        heap.charge(8 + text.to_span().length / 2)?;
        let convert = |byte: &u8| match select_case(previous.replace(char::from(*byte.min(&0x7f)))) {
            Case::Upper | Case::Title => byte.to_ascii_uppercase(),
            Case::Swapped if byte.is_ascii_lowercase() => byte.to_ascii_uppercase(),
            _ => byte.to_ascii_lowercase(),
        };
        let converted: Vec<u8> = heap.get_bytes(text)?.iter().map(convert).collect();
        return new_text_like(heap, text, &converted);
    }
    let text = heap.get_str(text)?;
    heap.charge(16 + 2 * text.len())?;
    let mut output = String::with_capacity(text.len());
    for (offset, character) in text.char_indices() {
        heap.check_size(output.len())?;
        let case = select_case(previous.replace(character));
        if let (Case::Lower | Case::Folded, Some([mapped, _])) | (Case::Upper | Case::Title, Some([_, mapped])) =
            (&case, unicode::get_simple_cases(character))
        {
            output.push(mapped);
            continue;
        } else if !unicode::CASE_VARIANT.contains(character) {
            output.push(character);
            continue;
        }
        heap.charge(CASE_SEARCH_GAS)?;
        match case {
            Case::Upper => unicode::push_uppercase(character, &mut output),
            Case::Title => unicode::push_titlecase(character, &mut output),
            Case::Folded => unicode::push_casefold(character, &mut output),
            Case::Swapped if unicode::LOWERCASE.contains(character) => unicode::push_uppercase(character, &mut output),
            Case::Swapped if !unicode::UPPERCASE.contains(character) => output.push(character),
            Case::Lower | Case::Swapped => unicode::push_lowercase(text, offset, character, &mut output),
        }
    }
    heap.new_str(&output)
}

/// The characters of `text`, paid for. A byte outside ASCII becomes DEL, which has no properties either.
fn iterate_characters(heap: &Heap, text: Value) -> Result<impl Iterator<Item = char>> {
    heap.charge(text.to_span().length * if heap.has_single_byte_items(text)? { 1 } else { UNICODE_BYTE_GAS })?;
    let item_max = if text.has_tag(Kind::Bytes) { '\x7f' } else { char::MAX };
    Ok(iterate_items(heap, text)?.map(move |(_, item)| item.min(item_max)))
}

fn check_all(heap: &Heap, text: Value, predicate: impl Fn(char) -> bool) -> Result<Value> {
    Ok(Value::from_bool(text.to_span().length > 0 && iterate_characters(heap, text)?.all(predicate)))
}

fn has_property(heap: &Heap, arguments: &Arguments, property: &Property) -> Result<Value> {
    check_all(heap, arguments[0], |character| property.contains(character))
}

/// Whether there is a cased character and all satisfy `is_expected`, which also gets whether a cased one precedes.
fn has_case(heap: &Heap, &[text, ..]: &Arguments, is_expected: fn(char, bool) -> bool) -> Result<Value> {
    let (mut has_cased, mut follows_cased) = (false, false);
    for character in iterate_characters(heap, text)? {
        let is_cased = unicode::is_cased(character);
        if is_cased && !is_expected(character, follows_cased) {
            return Ok(Value::FALSE);
        }
        (has_cased, follows_cased) = (has_cased || is_cased, is_cased);
    }
    Ok(Value::from_bool(has_cased))
}
