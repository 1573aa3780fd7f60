//! Zero-copy reading. Malformed input is always an error, never a panic.

use crate::DocumentError;

/// A scalar, or the header of a container whose elements follow.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Item<'a> {
    Nil,
    Bool(bool),
    Int(i64),
    Float(f64),
    /// The bytes of a string, not yet checked as UTF-8.
    Str(&'a [u8]),
    /// The element count of an array.
    Array(usize),
    /// The entry count of a map.
    Map(usize),
}

impl Item<'_> {
    /// The JSON name of the item's type with its article, for error messages.
    pub fn describe_type(&self) -> &'static str {
        match self {
            Item::Nil => "null",
            Item::Bool(_) => "a boolean",
            Item::Int(_) => "an integer",
            Item::Float(_) => "a floating-point number",
            Item::Str(_) => "a string",
            Item::Array(_) => "an array",
            Item::Map(_) => "an object",
        }
    }

    #[cold]
    fn to_type_error(self, expected: &'static str) -> DocumentError {
        DocumentError::UnexpectedType { expected, actual: self.describe_type() }
    }
}

/// What one value consists of, itself included.
#[derive(Clone, Copy, Debug, Default)]
pub struct ItemCounts {
    pub item_count: usize,
    pub container_count: usize,
}

/// The length of a value by its first byte, or zero if that does not determine it.
pub(crate) const FIXED_LENGTHS: [u8; 256] = {
    let (mut lengths, mut marker) = ([0; 256], 0);
    while marker < 256 {
        lengths[marker] = match marker as u8 {
            0x00..=0x7f | 0xe0..=0xff | 0xc0 | 0xc2 | 0xc3 => 1,
            marker @ 0xa0..=0xbf => marker - 0x9f,
            0xcc | 0xd0 => 2,
            0xcd | 0xd1 => 3,
            0xce | 0xd2 => 5,
            0xcb | 0xcf | 0xd3 => 9,
            _ => 0,
        };
        marker += 1;
    }
    lengths
};

/// A cursor over the items of a document.
#[derive(Clone, Debug)]
pub struct Reader<'a> {
    document: &'a [u8],
    remaining: &'a [u8],
}

impl<'a> Reader<'a> {
    #[inline]
    pub fn new(document: &'a [u8]) -> Self {
        Reader { document, remaining: document }
    }

    /// A reader whose next item is at `offset`, or at the end if `document` is shorter.
    #[inline]
    pub fn at_offset(document: &'a [u8], offset: usize) -> Self {
        Reader { document, remaining: document.get(offset..).unwrap_or_default() }
    }

    /// The number of bytes consumed.
    #[inline]
    pub fn offset(&self) -> usize {
        self.document.len() - self.remaining.len()
    }

    /// Reads one item. A container's count never exceeds the remaining bytes, so it is safe as a capacity.
    #[inline(always)]
    pub fn read_item(&mut self) -> Result<Item<'a>, DocumentError> {
        let offset = self.offset();
        let [marker] = self.take_array()?;
        let (item, is_minimal) = match marker {
            0x00..=0x7f | 0xe0..=0xff => (Item::Int(i64::from(marker as i8)), true),
            0x80..=0x8f => (Item::Map(self.check_count(usize::from(marker & 0x0f))?), true),
            0x90..=0x9f => (Item::Array(self.check_count(usize::from(marker & 0x0f))?), true),
            0xa0..=0xbf => (Item::Str(self.take_slice(usize::from(marker & 0x1f))?), true),
            0xc0 => (Item::Nil, true),
            0xc2 | 0xc3 => (Item::Bool(marker == 0xc3), true),
            0xcb => (Item::Float(f64::from_be_bytes(self.take_array()?)), true),
            0xcc..=0xd3 => {
                let (value, range) = match marker {
                    0xcc => (u8::from_be_bytes(self.take_array()?).into(), 0x80..=i64::MAX),
                    0xcd => (u16::from_be_bytes(self.take_array()?).into(), 0x100..=i64::MAX),
                    0xce => (u32::from_be_bytes(self.take_array()?).into(), 0x1_0000..=i64::MAX),
                    0xcf => (self.take_unsigned_64()?, 0x1_0000_0000..=i64::MAX),
                    0xd0 => (i8::from_be_bytes(self.take_array()?).into(), i64::MIN..=-33),
                    0xd1 => (i16::from_be_bytes(self.take_array()?).into(), i64::MIN..=-0x81),
                    0xd2 => (i32::from_be_bytes(self.take_array()?).into(), i64::MIN..=-0x8001),
                    _ => (i64::from_be_bytes(self.take_array()?), i64::MIN..=-0x8000_0001),
                };
                (Item::Int(value), range.contains(&value))
            }
            0xd9 => {
                let [length] = self.take_array()?;
                (Item::Str(self.take_slice(length.into())?), length >= 32)
            }
            0xda..=0xdf => {
                let (length, length_min) = match marker {
                    0xda => (u16::from_be_bytes(self.take_array()?).into(), 0x100),
                    0xdc | 0xde => (u16::from_be_bytes(self.take_array()?).into(), 16),
                    _ => (u32::from_be_bytes(self.take_array()?) as usize, 0x1_0000),
                };
                let item = match marker {
                    0xda | 0xdb => Item::Str(self.take_slice(length)?),
                    0xdc | 0xdd => Item::Array(self.check_count(length)?),
                    _ => Item::Map(self.check_count(length)?),
                };
                (item, length >= length_min)
            }
            _ => return Err(DocumentError::UnsupportedMarker { offset, marker }),
        };
        if is_minimal { Ok(item) } else { Err(DocumentError::NonMinimalEncoding { offset }) }
    }

    /// Reads a string item, such as a map key.
    #[inline]
    pub fn read_str(&mut self) -> Result<&'a str, DocumentError> {
        match self.read_item()? {
            Item::Str(bytes) => self.check_utf8(bytes),
            item => Err(item.to_type_error("a string")),
        }
    }

    /// Skips one value with all its elements and returns its document.
    pub fn read_value(&mut self) -> Result<&'a [u8], DocumentError> {
        let start = self.offset();
        self.skip_value()?;
        Ok(&self.document[start..self.offset()])
    }

    /// Skips one value with all its elements and counts them.
    pub fn skip_value(&mut self) -> Result<ItemCounts, DocumentError> {
        let (mut reader, mut counts, mut expected_item_count) = (self.clone(), ItemCounts::default(), 1_usize);
        while counts.item_count < expected_item_count {
            counts.item_count += 1;
            if let [marker @ (0x00..=0x7f | 0xa0..=0xbf), ..] = reader.remaining {
                reader.take_slice(FIXED_LENGTHS[usize::from(*marker)].into())?;
            } else if let item @ (Item::Array(count) | Item::Map(count)) = reader.read_item()? {
                counts.container_count += 1;
                expected_item_count =
                    expected_item_count.saturating_add(count << u8::from(matches!(item, Item::Map(_))));
            }
        }
        *self = reader;
        Ok(counts)
    }

    /// Fails if any byte is unread.
    pub fn finish(&self) -> Result<(), DocumentError> {
        if self.remaining.is_empty() { Ok(()) } else { Err(DocumentError::TrailingBytes { offset: self.offset() }) }
    }

    /// Checks the bytes of the string item that was read last.
    #[inline]
    pub(crate) fn check_utf8(&self, bytes: &'a [u8]) -> Result<&'a str, DocumentError> {
        str::from_utf8(bytes).map_err(|_| DocumentError::InvalidUtf8 { offset: self.offset() - bytes.len() })
    }

    #[inline]
    fn check_count(&self, count: usize) -> Result<usize, DocumentError> {
        if count <= self.remaining.len() { Ok(count) } else { Err(DocumentError::Truncated { offset: self.offset() }) }
    }

    #[inline]
    fn take_slice(&mut self, length: usize) -> Result<&'a [u8], DocumentError> {
        self.remaining.split_off(..length).ok_or_else(|| DocumentError::Truncated { offset: self.offset() })
    }

    #[inline]
    fn take_array<const N: usize>(&mut self) -> Result<[u8; N], DocumentError> {
        let Some((bytes, remaining)) = self.remaining.split_first_chunk() else {
            return Err(DocumentError::Truncated { offset: self.offset() });
        };
        self.remaining = remaining;
        Ok(*bytes)
    }

    #[inline]
    fn take_unsigned_64(&mut self) -> Result<i64, DocumentError> {
        let value = u64::from_be_bytes(self.take_array()?);
        i64::try_from(value).map_err(|_| DocumentError::IntegerOutOfRange { literal: value.to_string() })
    }
}

/// The entries of a map as (key, value document), in order. Ends after the first error.
#[derive(Clone, Debug)]
pub struct MapEntries<'a> {
    reader: Reader<'a>,
    remaining_count: usize,
    is_valid: bool,
}

impl MapEntries<'_> {
    /// For a document that has been validated. Its last value, often by far the largest, is then not traversed.
    pub fn assume_valid(self) -> Self {
        Self { is_valid: true, ..self }
    }
}

impl<'a> Iterator for MapEntries<'a> {
    type Item = Result<(&'a str, &'a [u8]), DocumentError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.remaining_count = self.remaining_count.checked_sub(1)?;
        let is_rest = self.is_valid && self.remaining_count == 0;
        let entry = (self.reader.read_str())
            .and_then(|key| Ok((key, if is_rest { self.reader.remaining } else { self.reader.read_value()? })));
        if entry.is_err() {
            self.remaining_count = 0;
        }
        Some(entry)
    }
}

/// Reads the first item of `document`, which gives its type.
pub fn read_item(document: &[u8]) -> Result<Item<'_>, DocumentError> {
    Reader::new(document).read_item()
}

/// Reads a document that is a string.
pub fn read_str(document: &[u8]) -> Result<&str, DocumentError> {
    Reader::new(document).read_str()
}

/// Reads a document that is an integer.
pub fn read_int(document: &[u8]) -> Result<i64, DocumentError> {
    match read_item(document)? {
        Item::Int(value) => Ok(value),
        item => Err(item.to_type_error("an integer")),
    }
}

/// Iterates over a document that is a map.
pub fn read_map(document: &[u8]) -> Result<MapEntries<'_>, DocumentError> {
    let mut reader = Reader::new(document);
    match reader.read_item()? {
        Item::Map(entry_count) => Ok(MapEntries { reader, remaining_count: entry_count, is_valid: false }),
        item => Err(item.to_type_error("an object")),
    }
}

/// Returns the value document of `key` in a document that is a map.
pub fn find_field<'a>(document: &'a [u8], key: &str) -> Result<Option<&'a [u8]>, DocumentError> {
    for entry in read_map(document)? {
        let (entry_key, value) = entry?;
        if entry_key == key {
            return Ok(Some(value));
        }
    }
    Ok(None)
}

/// `left == right`, without a call of `memcmp` for the short strs that keys and statuses are.
#[inline(always)]
pub fn are_bytes_equal(left: &[u8], right: &[u8]) -> bool {
    #[inline(always)]
    fn are_ends_equal<const N: usize>(left: &[u8], right: &[u8]) -> bool {
        left[..N] == right[..N] && left[left.len() - N..] == right[right.len() - N..]
    }
    match left.len() {
        length if length != right.len() => false,
        8..=16 => are_ends_equal::<8>(left, right),
        4..8 => are_ends_equal::<4>(left, right),
        2..4 => are_ends_equal::<2>(left, right),
        0..2 => left.first() == right.first(),
        _ => left == right,
    }
}
