//! Lazy decoding. A list or dict starts as a reference to its encoding, and is decoded one level at a time when it is
//! used. Scalar fields of a small dict are read from the encoding, and strs are spans of it.

use super::token::{FIXED_LENGTHS, Token, read_token, skip_value};
use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::objects::are_bytes_equal;
use crate::value::{Block, Kind, Span, Value};

/// The length of the largest encoded dict that is searched instead of decoded.
const SEARCH_BYTES_MAX: usize = 512;
const FIELD_SEARCH_GAS: usize = 8;
/// A str up to this length is not checked for ASCII until an operation depends on it.
const UNCHECKED_STR_BYTES_MAX: usize = 32;

impl Heap {
    /// The value whose encoding is exactly `document`.
    #[inline(always)]
    pub(crate) fn decode_document(&mut self, document: Span) -> Result<Value> {
        let bytes = self.try_read_span(document).ok_or_else(new_corruption_error)?;
        let (token, end) = read_token(bytes, 0).ok_or_else(new_corruption_error)?;
        let encoding = Value::from_span(Kind::Document, document);
        match token {
            Token::Array { length } | Token::Map { length } if length > bytes.len() => Err(new_corruption_error()),
            Token::Array { length } => self.new_object(Kind::List, &[Value::from_usize(length), encoding]),
            Token::Map { length } => self.new_object(Kind::Dict, &[Value::from_usize(length), encoding, Value::ZERO]),
            _ => self.decode_scalar(document, token, end),
        }
    }

    /// The value of `token`, which ends at `end` in `document`; unbound for a container.
    #[inline(always)]
    fn decode_scalar(&mut self, document: Span, token: Token, end: usize) -> Result<Value> {
        match token {
            Token::Nil => Ok(Value::NONE),
            Token::Bool(value) => Ok(Value::from_bool(value)),
            Token::Int(value) => self.new_int(value),
            Token::Float(value) => self.new_float(value),
            Token::Str { length } => {
                let mut span = Span { offset: document.offset + end - length, length, ..document };
                if length > UNCHECKED_STR_BYTES_MAX {
                    self.charge_bytes(length / 4)?;
                    span.is_known_ascii = self.try_read_span(span).is_some_and(<[u8]>::is_ascii);
                }
                Ok(Value::from_span(Kind::Str, span))
            }
            Token::Array { .. } | Token::Map { .. } => Ok(Value::UNBOUND),
        }
    }

    /// Decodes the items, or the keys and values, of the container that `container` refers to.
    fn decode_children(&mut self, container: Value) -> Result<Block> {
        let [_, encoding] = self.read_fields(container)?;
        let document = encoding.to_span();
        let (count, mut offset) = match read_token(self.get_bytes(encoding)?, 0) {
            _ if !encoding.has_tag(Kind::Document) => return Err(new_corruption_error()),
            Some((Token::Array { length }, end)) => (length, end),
            Some((Token::Map { length }, end)) => (2 * length, end),
            _ => return Err(new_corruption_error()),
        };
        self.charge(2 * count)?;
        let children = self.allocate(count)?;
        for child_offset in children.to_range() {
            let (token, mut end) = read_token(self.get_bytes(encoding)?, offset).ok_or_else(new_corruption_error)?;
            let mut child = self.decode_scalar(document, token, end)?;
            if child == Value::UNBOUND {
                let extent = skip_value(self.get_bytes(encoding)?, offset).ok_or_else(new_corruption_error)?;
                self.charge(extent.token_count)?;
                end = extent.end;
                child =
                    self.decode_document(Span { offset: document.offset + offset, length: end - offset, ..document })?;
            }
            self.words[child_offset] = child;
            offset = end;
        }
        Ok(children)
    }

    pub(crate) fn decode_list(&mut self, list: Value) -> Result<Block> {
        let items = self.decode_children(list)?;
        self.set_list_storage(list, items.length, items)?;
        Ok(items)
    }

    pub(crate) fn decode_dict(&mut self, dict: Value) -> Result<()> {
        let entries = self.decode_children(dict)?;
        // A key that is not a str could be a dict, whose hash would decode it in turn.
        if !self.read(entries)?.iter().step_by(2).all(|key| key.has_tag(Kind::Str)) {
            return Err(new_corruption_error());
        }
        self.set_entries(dict, entries, entries.length / 2)
    }

    /// Looks `key` up without decoding `dict`. Returns unbound for a missing key, and `None` if `dict` is already
    /// decoded or has to be: a container field must have one identity.
    #[inline]
    pub(crate) fn find_encoded_field(&mut self, dict: Value, key: Value) -> Result<Option<Value>> {
        let [_, encoding] = self.read_fields(dict)?;
        let document = encoding.to_span();
        if !encoding.has_tag(Kind::Document) || document.length > SEARCH_BYTES_MAX || !key.has_tag(Kind::Str) {
            return Ok(None);
        }
        self.charge(FIELD_SEARCH_GAS + document.length / 32)?;
        match find_field(self.get_bytes(encoding)?, self.get_bytes(key)?).ok_or_else(new_corruption_error)? {
            Some((token, end)) => Ok(self.decode_scalar(document, token, end)?.to_option()),
            None => Ok(Some(Value::UNBOUND)),
        }
    }
}

/// The first token of the value of `key` in the encoded map `bytes`, and its end. `None` if `bytes` is malformed.
#[inline(always)]
fn find_field(bytes: &[u8], key: &[u8]) -> Option<Option<(Token, usize)>> {
    let (Token::Map { length }, mut offset) = read_token(bytes, 0)? else { return None };
    for _ in 0..length {
        // Keys are usually shorter than 32 bytes, and most values have a length that their first byte determines.
        let (key_length, key_end) = match *bytes.get(offset)? {
            marker @ 0xa0..=0xbf => (usize::from(marker - 0xa0), offset + usize::from(marker - 0x9f)),
            _ => match read_token(bytes, offset)? {
                (Token::Str { length }, end) => (length, end),
                _ => return None,
            },
        };
        if key_length == key.len() && are_bytes_equal(bytes.get(key_end - key_length..key_end)?, key) {
            return read_token(bytes, key_end).map(Some);
        }
        offset = match FIXED_LENGTHS[usize::from(*bytes.get(key_end)?)] {
            0 => skip_value(bytes, key_end)?.end,
            length => key_end + usize::from(length),
        };
    }
    Some(None)
}
