//! Lazy decoding. A list or dict starts as a reference to its encoding, and is decoded one level at a time when it is
//! used. Scalar fields of a small dict are read from the encoding, and strs are spans of it.

use std::ops::Range;

use meshvm_document::{Item, Reader, locate_field};

use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::module::ConstantText;
use crate::objects::{Field, Number};
use crate::value::{Block, Kind, Span, Value};

/// The length of the largest encoded dict that is searched instead of decoded.
const SEARCH_BYTES_MAX: usize = 512;
const SEARCHED_BYTES_PER_GAS: usize = 64;
/// A str up to this length is not checked for ASCII until an operation depends on it.
const UNCHECKED_STR_BYTES_MAX: usize = 32;

impl Heap {
    /// The value whose encoding is exactly `document`.
    #[inline(always)]
    pub(crate) fn decode_document(&mut self, document: Span) -> Result<Value> {
        self.decode_with_etag(document, None)
    }

    /// Like [`Self::decode_document`]. A list or dict remembers `etag`.
    pub(crate) fn decode_with_etag(&mut self, document: Span, etag: Option<Value>) -> Result<Value> {
        let bytes = self.try_read_span(document).ok_or_else(new_corruption_error)?;
        match read_element(&mut Reader::new(bytes), document).ok_or_else(new_corruption_error)? {
            Element::Immediate(value) => Ok(value),
            Element::Number(number) => self.new_number(number),
            Element::Container { kind, length } => self.new_encoded_container(kind, length, document, etag),
        }
    }

    #[inline(always)]
    fn new_encoded_container(
        &mut self,
        kind: Kind,
        length: usize,
        document: Span,
        etag: Option<Value>,
    ) -> Result<Value> {
        let (length, encoding) = (Value::from_usize(length), Value::from_span(Kind::Document, document));
        match etag.or((kind == Kind::Dict).then_some(Value::ZERO)) {
            Some(metadata) => self.new_object(kind, &[length, encoding, metadata]),
            None => self.new_object(kind, &[length, encoding]),
        }
    }

    /// Decodes the items, or the keys and values, of the container that `container` refers to. Returns their storage
    /// and their number.
    fn decode_children(&mut self, container: Value) -> Result<(Block, usize)> {
        let [_, encoding] = self.read_fields(container)?;
        let (document, mut reader) = (encoding.to_span(), Reader::new(self.get_bytes(encoding)?));
        let count = match reader.read_item().ok().filter(|_| encoding.has_tag(Kind::Document)) {
            Some(Item::Array(length)) => length,
            Some(Item::Map(length)) => 2 * length,
            _ => return Err(new_corruption_error()),
        };
        let mut offset = reader.offset();
        self.charge(2 * count + document.length / 64)?;
        let has_hint = document.is_in_input && count >= super::runs::HINTED_WORDS_MIN;
        let children = Block { length: count, ..self.allocate(count + usize::from(has_hint))? };
        let mut child_offsets = children.to_range();
        loop {
            self.decode_immediates(document, &mut offset, &mut child_offsets).ok_or_else(new_corruption_error)?;
            let Some(child_offset) = child_offsets.next() else { break };
            let bytes = self.get_bytes(encoding)?;
            let (start, mut reader) = (offset, Reader::at_offset(bytes, offset));
            let element = read_element(&mut reader, document).ok_or_else(new_corruption_error)?;
            offset = reader.offset();
            self.words[child_offset] = match element {
                Element::Immediate(value) => value,
                Element::Number(number) => self.new_number(number)?,
                Element::Container { kind, length } => {
                    // The last child, which is often the largest, ends with its parent.
                    offset = document.length;
                    if child_offset + 1 < children.offset + count {
                        let mut reader = Reader::at_offset(bytes, start);
                        self.charge(reader.skip_value().map_err(|_| new_corruption_error())?.item_count)?;
                        offset = reader.offset();
                    }
                    let child = Span { offset: document.offset + start, length: offset - start, ..document };
                    self.new_encoded_container(kind, length, child, None)?
                }
            };
        }
        if has_hint {
            self.words[children.offset + count] = super::runs::encode_hint(document);
        }
        Ok((Block { length: count + usize::from(has_hint), ..children }, count))
    }

    /// Decodes the items of `document` from `offset` on into the words at `child_offsets`, which follow it in the heap, up to
    /// the first item that needs an allocation. Advances both arguments. `None` if the document is corrupt.
    #[inline(always)]
    fn decode_immediates(
        &mut self,
        document: Span,
        offset: &mut usize,
        child_offsets: &mut Range<usize>,
    ) -> Option<()> {
        let (earlier_words, children) = self.words[..child_offsets.end].split_at_mut(child_offsets.start);
        let range = document.offset..document.offset + document.length;
        let bytes =
            if document.is_in_input { self.input.get(range) } else { bytemuck::cast_slice(earlier_words).get(range) }?;
        let mut reader = Reader::at_offset(bytes, *offset);
        for child in children {
            let Element::Immediate(value) = read_element(&mut reader, document)? else { break };
            (*child, *offset) = (value, reader.offset());
            child_offsets.start += 1;
        }
        Some(())
    }

    pub(crate) fn decode_list(&mut self, list: Value) -> Result<Block> {
        if let Some(items) = self.expand_runs(list)? {
            return Ok(Block { length: self.read_fields::<1>(list)?[0].to_usize(), ..items });
        }
        let (storage, length) = self.decode_children(list)?;
        self.set_list_storage(list, length, storage)?;
        Ok(Block { length, ..storage })
    }

    pub(crate) fn decode_dict(&mut self, dict: Value) -> Result<()> {
        if self.expand_runs(dict)?.is_some() {
            return Ok(());
        }
        self.input.record_dict_use(self.read_fields::<2>(dict)?[1].to_span());
        let (entries, word_count) = self.decode_children(dict)?;
        // A key that is not a str could be a dict, whose hash would decode it in turn.
        if !self.read(entries)?.iter().take(word_count).step_by(2).all(|key| key.has_tag(Kind::Str)) {
            return Err(new_corruption_error());
        }
        self.set_entries(dict, entries, word_count / 2)
    }

    /// Whether `value` is the scalar whose encoding is `document`.
    pub(super) fn is_decoded_scalar(&self, value: Value, document: Span) -> bool {
        match self.try_read_span(document).and_then(|bytes| read_element(&mut Reader::new(bytes), document)) {
            Some(Element::Immediate(scalar)) => scalar == value,
            Some(Element::Number(number)) if value.is_block() && matches!(value.kind(), Kind::Int | Kind::Float) => {
                match (number, self.get_number(value)) {
                    (Number::Int(int), Some(Number::Int(other))) => int == other,
                    (Number::Float(float), Some(Number::Float(other))) => {
                        !float.is_nan() && float.to_bits() == other.to_bits()
                    }
                    _ => false,
                }
            }
            _ => false,
        }
    }

    /// Decodes the dict `document` into alternating keys and values, and returns their number. `None` if they exceed
    /// `entries`, or one needs an allocation.
    #[inline]
    pub(crate) fn read_entries(&self, document: Span, entries: &mut [Value]) -> Option<usize> {
        let mut reader = Reader::new(self.try_read_span(document)?);
        let Item::Map(length) = reader.read_item().ok()? else { return None };
        for word in entries.get_mut(..2 * length)? {
            let Element::Immediate(value) = read_element(&mut reader, document)? else { return None };
            *word = value;
        }
        Some(2 * length)
    }

    /// [`Self::find_field`] for the encoded dict `document`. It does not allocate, and so returns `None` for a field that
    /// is a container, which must have one identity.
    #[inline(never)]
    pub(crate) fn find_encoded_field(&self, document: Value, key: Value) -> Option<Field> {
        let span = Some(document.to_span()).filter(|span| span.length <= SEARCH_BYTES_MAX && key.has_tag(Kind::Str))?;
        let bytes = self.try_read_span(span)?;
        self.input.record_dict_use(span);
        match locate_field(bytes, self.try_read_span(key.to_span())?)? {
            offset if offset == span.length => Some(Field::new(Value::UNBOUND, offset / SEARCHED_BYTES_PER_GAS)),
            offset => self.read_field(bytes, offset, document),
        }
    }

    /// [`Self::find_field`] for a constant key, with the same result and gas.
    #[inline(always)]
    pub(crate) fn find_named_field(&self, dict: Value, key: Value, name: &ConstantText) -> Option<Field> {
        let [_, storage, etag] = self.try_read_fields(dict)?;
        if let Some((key_offsets, bytes)) = self.read_key_offsets(storage, etag, SEARCH_BYTES_MAX)
            && let Some(offset) = name.locate_value(key_offsets, bytes)
        {
            return self.read_field(bytes, offset, storage);
        }
        self.find_field(dict, key)
    }

    /// The field at `offset` of `bytes`, which start as `document` does.
    #[inline(always)]
    fn read_field(&self, bytes: &[u8], offset: usize, document: Value) -> Option<Field> {
        let value = match *bytes.get(offset..)? {
            // The most common values need no reader.
            [int @ ..0x80, ..] => Value::from_usize(int.into()),
            [marker @ 0xa0..0xc0, ..] => {
                let (span, length) = (document.to_span(), usize::from(marker & 0x1f));
                Value::from_span(
                    Kind::Str,
                    Span { offset: span.offset + offset + 1, length, is_known_ascii: false, ..span },
                )
            }
            [0xcd, high, low, ..] => Value::from_usize(usize::from(high) << 8 | usize::from(low)),
            _ => self.read_immediate(document, offset)?,
        };
        Some(Field::new(value, offset / SEARCHED_BYTES_PER_GAS))
    }

    #[inline(never)]
    fn read_immediate(&self, document: Value, offset: usize) -> Option<Value> {
        let bytes = self.try_read_span(document.to_span())?;
        match read_element(&mut Reader::at_offset(bytes, offset), document.to_span())? {
            Element::Immediate(value) => Some(value),
            Element::Number(_) | Element::Container { .. } => None,
        }
    }
}

enum Element {
    /// A scalar that needs no allocation.
    Immediate(Value),
    Number(Number),
    Container {
        kind: Kind,
        length: usize,
    },
}

/// The next item of `reader`, which reads the bytes of `document`.
#[inline(always)]
fn read_element(reader: &mut Reader<'_>, document: Span) -> Option<Element> {
    Some(match reader.read_item().ok()? {
        Item::Nil => Element::Immediate(Value::NONE),
        Item::Bool(value) => Element::Immediate(Value::from_bool(value)),
        Item::Int(int) => Value::from_small_int(int).map_or(Element::Number(Number::Int(int)), Element::Immediate),
        Item::Float(float) => {
            Value::from_immediate_float(float).map_or(Element::Number(Number::Float(float)), Element::Immediate)
        }
        Item::Str(text) => {
            let is_known_ascii = text.len() > UNCHECKED_STR_BYTES_MAX && text.is_ascii();
            let offset = document.offset + reader.offset() - text.len();
            Element::Immediate(Value::from_span(
                Kind::Str,
                Span { offset, length: text.len(), is_known_ascii, ..document },
            ))
        }
        Item::Array(length) => Element::Container { kind: Kind::List, length },
        Item::Map(length) => Element::Container { kind: Kind::Dict, length },
    })
}
