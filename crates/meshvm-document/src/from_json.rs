use std::collections::HashMap;

use jiter::{Jiter, JiterError, JiterErrorType, JsonErrorType, Peek};
use smallvec::SmallVec;

use crate::error::increment_depth;
use crate::validate::find_duplicate;
use crate::{
    DocumentError, Reader, write_array_header, write_bool, write_float, write_int, write_map_header, write_nil,
    write_str,
};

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
        Peek::Object => encoder.encode_object(0),
        _ => encoder.encode_value(peek, 0),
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

    fn encode_value(&mut self, peek: Peek, depth: usize) -> Result<(), DocumentError> {
        match peek {
            Peek::String => write_str(self.parser.known_str()?, self.output),
            Peek::Object => self.encode_object(increment_depth(depth)?)?,
            Peek::Array => self.encode_array(increment_depth(depth)?)?,
            Peek::True | Peek::False => write_bool(self.parser.known_bool(peek)?, self.output),
            Peek::Null => {
                self.parser.known_null()?;
                write_nil(self.output);
            }
            _ => self.encode_number()?,
        }
        Ok(())
    }

    fn encode_number(&mut self) -> Result<(), DocumentError> {
        let offset = self.parser.current_index();
        let invalid_number = || DocumentError::InvalidJson { offset, reason: "invalid number".to_owned() };
        let literal = str::from_utf8(self.parser.next_number_bytes()?).map_err(|_| invalid_number())?;
        if let Ok(value) = literal.parse() {
            write_int(value, self.output);
        } else if literal.bytes().all(|byte| byte.is_ascii_digit() || byte == b'-') {
            return Err(DocumentError::IntegerOutOfRange { literal: literal.chars().take(64).collect() });
        } else {
            write_float(literal.parse().map_err(|_| invalid_number())?, self.output);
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

    fn encode_object(&mut self, depth: usize) -> Result<(), DocumentError> {
        let start = self.output.len();
        write_map_header(0, self.output);
        let mut key_ranges = SmallVec::<[_; 16]>::new();
        let mut next = self.parser.known_object()?;
        while let Some(key) = next {
            write_str(key, self.output);
            key_ranges.push(self.output.len() - key.len()..self.output.len());
            let peek = self.parser.peek()?;
            self.encode_value(peek, depth)?;
            next = self.parser.next_key()?;
        }
        let mut entry_count = key_ranges.len();
        let mut keys: SmallVec<[_; 16]> = key_ranges.into_iter().map(|range| &self.output[range]).collect();
        let has_duplicate = find_duplicate(&mut keys).is_some();
        drop(keys);
        if has_duplicate {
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
