use std::collections::HashMap;

use jiter::{Jiter, JiterError, JiterErrorType, JsonErrorType, Peek};
use smallvec::SmallVec;

use crate::error::increment_depth;
use crate::validate::find_duplicate;
use crate::{
    DocumentError, Reader, write_array_header, write_bool, write_float, write_int, write_map_header, write_nil,
    write_str,
};

/// Every integer of this many digits fits in an `i64`.
const SAFE_DIGIT_COUNT: usize = 18;

/// Appends the document of one JSON value to `output`. On error `output` is unchanged.
///
/// Follows Python's `json.loads`: a duplicate key keeps its first position and last value, `1.0` stays a float, and
/// `NaN` and `Infinity` are accepted. An integer outside `i64` and a lone surrogate are errors.
pub fn encode_json(json: &[u8], output: &mut Vec<u8>) -> Result<(), DocumentError> {
    encode_with(json, output, |encoder, peek| encoder.encode_value(peek, 0))
}

/// Like [`encode_json`], for an object whose fields are used as separate documents. The object itself does not count
/// toward their nesting, so it may be one level too deep for a document.
pub fn encode_json_fields(json: &[u8], output: &mut Vec<u8>) -> Result<(), DocumentError> {
    encode_with(json, output, |encoder, peek| match peek {
        Peek::Object => encoder.encode_object(0, Encoder::encode_value),
        _ => encoder.encode_value(peek, 0),
    })
}

/// Like [`encode_json_fields`], with the same errors, but the arrays and objects among the fields are written empty.
pub fn encode_json_scalar_fields(json: &[u8], output: &mut Vec<u8>) -> Result<(), DocumentError> {
    encode_with(json, output, |encoder, peek| match peek {
        Peek::Object => encoder.encode_object(0, Encoder::encode_without_elements),
        _ => encoder.encode_without_elements(peek, 0),
    })
}

fn encode_with(
    json: &[u8],
    output: &mut Vec<u8>,
    encode_root: impl FnOnce(&mut Encoder<'_>, Peek) -> Result<(), DocumentError>,
) -> Result<(), DocumentError> {
    if u32::try_from(json.len()).is_err() {
        return Err(DocumentError::TooLarge { byte_count: json.len() });
    }
    let start = output.len();
    let mut encoder = Encoder { parser: Jiter::new(json).with_allow_inf_nan(), output };
    encoder.encode_document(encode_root).inspect_err(|_| output.truncate(start))
}

impl From<JiterError> for DocumentError {
    #[cold]
    fn from(error: JiterError) -> Self {
        let reason = match error.error_type {
            JiterErrorType::JsonError(
                JsonErrorType::LoneLeadingSurrogateInHexEscape | JsonErrorType::UnexpectedEndOfHexEscape,
            ) => "\\u escape is a lone surrogate, which UTF-8 cannot represent".to_owned(),
            JiterErrorType::JsonError(JsonErrorType::InvalidUnicodeCodePoint) => "string is not valid UTF-8".to_owned(),
            error_type => error_type.to_string(),
        };
        DocumentError::InvalidJson { offset: error.index, reason }
    }
}

/// A Bloom filter of the keys of one object.
#[derive(Default)]
struct KeyFilter([u64; 8]);

impl KeyFilter {
    /// Returns whether `key` may have been inserted before.
    #[inline]
    fn insert_key(&mut self, key: &[u8]) -> bool {
        let [first, middle, last] = [key.first(), key.get(key.len() / 2), key.last()].map(|byte| *byte.unwrap_or(&0));
        let hash = u32::from_le_bytes([first, middle, last, key.len() as u8]).wrapping_mul(0x9e37_79b1) >> 23;
        let (word, bit) = (&mut self.0[hash as usize / 64], 1 << (hash % 64));
        std::mem::replace(word, *word | bit) & bit != 0
    }
}

struct Encoder<'a> {
    parser: Jiter<'a>,
    output: &'a mut Vec<u8>,
}

impl Encoder<'_> {
    fn encode_document(
        &mut self,
        encode_root: impl FnOnce(&mut Self, Peek) -> Result<(), DocumentError>,
    ) -> Result<(), DocumentError> {
        let peek = self.parser.peek()?;
        encode_root(self, peek)?;
        Ok(self.parser.finish()?)
    }

    #[inline(always)]
    fn encode_value(&mut self, peek: Peek, depth: usize) -> Result<(), DocumentError> {
        match peek {
            Peek::String => write_str(self.parser.known_str()?, self.output),
            Peek::Object => self.encode_object(increment_depth(depth)?, Self::encode_value)?,
            Peek::Array => self.encode_array(increment_depth(depth)?)?,
            Peek::True | Peek::False => write_bool(self.parser.known_bool(peek)?, self.output),
            Peek::Null => {
                self.parser.known_null()?;
                write_nil(self.output);
            }
            _ => Self::encode_number(self.parser.current_index(), self.parser.next_number_bytes()?, self.output)?,
        }
        Ok(())
    }

    fn encode_without_elements(&mut self, peek: Peek, depth: usize) -> Result<(), DocumentError> {
        match peek {
            Peek::Object => write_map_header(0, self.output),
            Peek::Array => write_array_header(0, self.output),
            _ => return self.encode_value(peek, depth),
        }
        self.check_container(peek, depth)
    }

    /// Like `encode_value`, without output.
    #[inline(always)]
    fn check_value(&mut self, peek: Peek, depth: usize) -> Result<(), DocumentError> {
        match peek {
            Peek::String => _ = self.parser.known_str()?,
            Peek::Object | Peek::Array => self.check_container(peek, depth)?,
            Peek::True | Peek::False => _ = self.parser.known_bool(peek)?,
            Peek::Null => self.parser.known_null()?,
            _ => {
                let (offset, literal) = (self.parser.current_index(), self.parser.next_number_bytes()?);
                if literal.len() > SAFE_DIGIT_COUNT && !literal.contains(&b'.') {
                    Self::encode_number(offset, literal, &mut Vec::new())?;
                }
            }
        }
        Ok(())
    }

    fn check_container(&mut self, peek: Peek, depth: usize) -> Result<(), DocumentError> {
        let depth = increment_depth(depth)?;
        if peek == Peek::Array {
            let mut next = self.parser.known_array()?;
            while let Some(peek) = next {
                self.check_value(peek, depth)?;
                next = self.parser.array_step()?;
            }
        } else {
            let mut next = self.parser.known_object()?;
            while next.is_some() {
                let peek = self.parser.peek()?;
                self.check_value(peek, depth)?;
                next = self.parser.next_key()?;
            }
        }
        Ok(())
    }

    #[inline]
    fn encode_number(offset: usize, literal: &[u8], output: &mut Vec<u8>) -> Result<(), DocumentError> {
        if literal.len() <= SAFE_DIGIT_COUNT && literal.iter().all(u8::is_ascii_digit) {
            write_int(literal.iter().fold(0, |value, digit| value * 10 + i64::from(digit - b'0')), output);
            return Ok(());
        }
        let invalid_number = || DocumentError::InvalidJson { offset, reason: "invalid number".to_owned() };
        let literal = str::from_utf8(literal).map_err(|_| invalid_number())?;
        if let Ok(value) = literal.parse() {
            write_int(value, output);
        } else if literal.bytes().all(|byte| byte.is_ascii_digit() || byte == b'-') {
            return Err(DocumentError::IntegerOutOfRange { literal: literal.chars().take(64).collect() });
        } else {
            write_float(literal.parse().map_err(|_| invalid_number())?, output);
        }
        Ok(())
    }

    fn encode_array(&mut self, depth: usize) -> Result<(), DocumentError> {
        let start = self.output.len();
        write_array_header(0, self.output);
        let mut element_count = 0;
        let mut next = self.parser.known_array()?;
        while let Some(peek) = next {
            self.encode_value(peek, depth)?;
            element_count += 1;
            next = self.parser.array_step()?;
        }
        self.patch_header(start, element_count, write_array_header);
        Ok(())
    }

    fn encode_object(
        &mut self,
        depth: usize,
        encode_field: impl Fn(&mut Self, Peek, usize) -> Result<(), DocumentError>,
    ) -> Result<(), DocumentError> {
        let start = self.output.len();
        write_map_header(0, self.output);
        let mut key_ranges = SmallVec::<[_; 16]>::new();
        let (mut key_filter, mut may_have_duplicate) = (KeyFilter::default(), false);
        let mut next = self.parser.known_object()?;
        while let Some(key) = next {
            may_have_duplicate |= key_filter.insert_key(key.as_bytes());
            write_str(key, self.output);
            key_ranges.push(self.output.len() - key.len()..self.output.len());
            let peek = self.parser.peek()?;
            encode_field(self, peek, depth)?;
            next = self.parser.next_key()?;
        }
        let mut entry_count = key_ranges.len();
        let keys = key_ranges.iter().map(|range| &self.output[range.clone()]);
        if may_have_duplicate && find_duplicate(&mut keys.collect::<SmallVec<[_; 16]>>()).is_some() {
            entry_count = self.merge_duplicate_keys(start + 1, entry_count)?;
        }
        self.patch_header(start, entry_count, write_map_header);
        Ok(())
    }

    /// Rewrites the `entry_count` entries at `start` with unique keys and returns their new count.
    #[cold]
    fn merge_duplicate_keys(&mut self, start: usize, entry_count: usize) -> Result<usize, DocumentError> {
        let encoded = self.output.split_off(start);
        let mut reader = Reader::new(&encoded);
        let mut keys = Vec::new();
        let mut values = HashMap::new();
        for _ in 0..entry_count {
            let key = reader.read_value()?;
            if values.insert(key, reader.read_value()?).is_none() {
                keys.push(key);
            }
        }
        for key in &keys {
            self.output.extend_from_slice(key);
            self.output.extend_from_slice(values[key]);
        }
        Ok(keys.len())
    }

    /// Replaces the one-byte header of an empty container at `start` with the header for `count`.
    #[inline]
    fn patch_header(&mut self, start: usize, count: usize, write_header: fn(usize, &mut Vec<u8>)) {
        if count < 16 {
            self.output[start] |= count as u8;
        } else {
            let mut header = Vec::new();
            write_header(count, &mut header);
            self.output.splice(start..=start, header);
        }
    }
}
