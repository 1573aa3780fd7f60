//! Lazy decoding. A list or dict starts as a reference to its encoding, and is decoded one level at a time when it is
//! used. Scalar fields of a small dict are read from the encoding, and strs are spans of it.

use super::token::{FIXED_LENGTHS, Token, read_token, skip_value};
use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::objects::are_bytes_equal;
use crate::value::{Block, Kind, Span, Value};

/// The length of the largest encoded dict that is searched instead of decoded.
const SEARCH_BYTES_MAX: usize = 512;
/// A str up to this length is not checked for ASCII until an operation depends on it.
const UNCHECKED_STR_BYTES_MAX: usize = 32;

impl Heap {
    /// The value whose encoding is exactly `document`.
    #[inline(always)]
    pub(crate) fn decode_document(&mut self, document: Span) -> Result<Value> {
        self.decode_with_origin(document, None)
    }

    /// Like [`Self::decode_document`]. A list or dict remembers `origin`.
    #[inline(always)]
    pub(crate) fn decode_with_origin(&mut self, document: Span, origin: Option<Value>) -> Result<Value> {
        let bytes = self.try_read_span(document).ok_or_else(new_corruption_error)?;
        let (token, end) = read_token(bytes, 0).ok_or_else(new_corruption_error)?;
        let encoding = Value::from_span(Kind::Document, document);
        match token {
            Token::Array { length } | Token::Map { length } if length > bytes.len() => Err(new_corruption_error()),
            Token::Array { length } if let Some(origin) = origin => {
                self.new_object(Kind::List, &[Value::from_usize(length), encoding, origin])
            }
            Token::Array { length } => self.new_object(Kind::List, &[Value::from_usize(length), encoding]),
            Token::Map { length } => {
                self.new_object(Kind::Dict, &[Value::from_usize(length), encoding, origin.unwrap_or(Value::ZERO)])
            }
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
                self.charge_bytes(length / 4)?;
                Ok(Value::from_span(Kind::Str, self.get_str_span(document, length, end)))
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

    /// Looks `key` up in the encoding of `dict`, without allocating. Returns unbound for a missing key, and `None` if
    /// `dict` is already decoded or has to be: for example, a container field must have one identity.
    #[inline(always)]
    pub(crate) fn find_encoded_field(&self, dict: Value, key: Value) -> Option<Value> {
        let [_, encoding] = self.try_read_fields(dict)?;
        let document = encoding.to_span();
        if !encoding.has_tag(Kind::Document) || document.length > SEARCH_BYTES_MAX || !key.has_tag(Kind::Str) {
            return None;
        }
        let bytes = self.try_read_span(document)?;
        let offset = locate_field(bytes, self.try_read_span(key.to_span())?)?;
        if offset == bytes.len() {
            return Some(Value::UNBOUND);
        }
        match read_token(bytes, offset)? {
            (Token::Str { length }, end) => Some(Value::from_span(Kind::Str, self.get_str_span(document, length, end))),
            (Token::Int(value), _) => Value::from_small_int(value),
            (Token::Float(value), _) => Value::from_immediate_float(value),
            (Token::Bool(value), _) => Some(Value::from_bool(value)),
            (Token::Nil, _) => Some(Value::NONE),
            (Token::Array { .. } | Token::Map { .. }, _) => None,
        }
    }

    /// The `length` bytes before `end` in `document`.
    #[inline(always)]
    fn get_str_span(&self, document: Span, length: usize, end: usize) -> Span {
        let span = Span { offset: document.offset + end - length, length, ..document };
        let is_known_ascii = length > UNCHECKED_STR_BYTES_MAX && self.try_read_span(span).is_some_and(<[u8]>::is_ascii);
        Span { is_known_ascii, ..span }
    }
}

/// The offset of the value of `key` in the encoded map `bytes`, or the length of `bytes` if there is none. `None`
/// unless the map is well-formed and its keys are shorter than 32 bytes.
#[inline(always)]
fn locate_field(bytes: &[u8], key: &[u8]) -> Option<usize> {
    let mut offset = match *bytes.first()? {
        0x80..=0x8f => 1,
        0xde => 3,
        _ => return None,
    };
    while let Some(marker) = bytes.get(offset) {
        let key_length = usize::from(marker ^ 0xa0);
        let value_offset = offset + 1 + key_length;
        let value_marker = *bytes.get(value_offset).filter(|_| key_length < 32)?;
        if key_length == key.len() && are_bytes_equal(&bytes[offset + 1..value_offset], key) {
            return Some(value_offset);
        }
        offset = match FIXED_LENGTHS[usize::from(value_marker)] {
            0 => skip_value(bytes, value_offset)?.end,
            length => value_offset + usize::from(length),
        };
    }
    (offset == bytes.len()).then_some(offset)
}
