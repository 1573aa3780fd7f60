//! JSON to documents.
//!
//! jiter's cost per token is several times that of a short str or int. So this file follows the containers and reads
//! those tokens itself. jiter reads every other token, and describes every syntax error.

use std::collections::HashMap;

use jiter::{Jiter, JiterError, JiterErrorType, JsonErrorType};
use smallvec::SmallVec;

use crate::error::increment_depth;
use crate::validate::find_duplicate;
use crate::{
    DocumentError, write_array_header, write_bool, write_float, write_int, write_map_header, write_nil, write_str,
};

/// Every integer of this many digits fits in an `i64`.
const SAFE_DIGIT_COUNT: usize = 18;
/// A str that is shorter than this is copied in one move.
const SHORT_STR_BYTES: usize = 16;

/// The text after a value.
type Rest<'a> = Result<&'a [u8], Box<DocumentError>>;

/// Appends the document of one JSON value to `output`. On error `output` is unchanged.
///
/// Follows Python's `json.loads`: a duplicate key keeps its first position and last value, `1.0` stays a float, and
/// `NaN` and `Infinity` are accepted. An integer outside `i64` and a lone surrogate are errors.
pub fn encode_json(json: &[u8], output: &mut Vec<u8>) -> Result<(), DocumentError> {
    encode_with(json, output, |encoder, text| encoder.encode_value::<true>(text, 0))
}

/// Like [`encode_json`], for an object whose fields are used as separate documents. The object itself does not count
/// toward their nesting, so it may be one level too deep for a document.
pub fn encode_json_fields(json: &[u8], output: &mut Vec<u8>) -> Result<(), DocumentError> {
    encode_with(json, output, |encoder, text| match text {
        [b'{', rest @ ..] => encoder.encode_object::<true>(rest, 0, Encoder::encode_value::<true>),
        _ => encoder.encode_value::<true>(text, 0),
    })
}

/// Like [`encode_json_fields`], with the same errors, but the arrays and objects among the fields are written empty.
pub fn encode_json_scalar_fields(json: &[u8], output: &mut Vec<u8>) -> Result<(), DocumentError> {
    encode_with(json, output, |encoder, text| match text {
        [b'{', rest @ ..] => encoder.encode_object::<true>(rest, 0, Encoder::encode_without_elements),
        _ => encoder.encode_without_elements(text, 0),
    })
}

fn encode_with<'a>(
    json: &'a [u8],
    output: &mut Vec<u8>,
    encode_root: impl FnOnce(&mut Encoder<'a, '_>, &'a [u8]) -> Rest<'a>,
) -> Result<(), DocumentError> {
    if u32::try_from(json.len()).is_err() {
        return Err(DocumentError::TooLarge { byte_count: json.len() });
    }
    let start = output.len();
    let mut encoder = Encoder { json, output };
    let error = match encode_root(&mut encoder, skip_whitespace(json)).map(skip_whitespace) {
        Ok([]) => return Ok(()),
        Ok(rest) => encoder.describe_syntax_error(rest),
        Err(error) => error,
    };
    output.truncate(start);
    Err(*error)
}

/// `offset` is that of the text that jiter was given.
#[cold]
fn convert_error(error: JiterError, offset: usize) -> Box<DocumentError> {
    let reason = match error.error_type {
        JiterErrorType::JsonError(
            JsonErrorType::LoneLeadingSurrogateInHexEscape | JsonErrorType::UnexpectedEndOfHexEscape,
        ) => "\\u escape is a lone surrogate, which UTF-8 cannot represent".to_owned(),
        JiterErrorType::JsonError(JsonErrorType::InvalidUnicodeCodePoint) => "string is not valid UTF-8".to_owned(),
        error_type => error_type.to_string(),
    };
    Box::new(DocumentError::InvalidJson { offset: offset + error.index, reason })
}

#[inline(always)]
fn skip_whitespace(mut text: &[u8]) -> &[u8] {
    while let [byte @ ..=b' ', rest @ ..] = text
        && matches!(byte, b' ' | b'\t' | b'\n' | b'\r')
    {
        text = rest;
    }
    text
}

/// The number of bytes before the first quote, backslash, control character or byte that is not ASCII.
#[inline(always)]
fn count_plain_bytes(bytes: &[u8; SHORT_STR_BYTES]) -> usize {
    let count_in_word = |word: [u8; 8]| {
        let (word, ones) = (u64::from_le_bytes(word), u64::MAX / 0xff);
        // A subtraction sets the high bit of a byte that is too small. Its borrow affects only later bytes.
        let find_less = |word: u64, limit: u8| word.wrapping_sub(ones * u64::from(limit));
        let find_equal = |byte: u8| find_less(word ^ (ones * u64::from(byte)), 1);
        ((word | find_less(word, b' ') | find_equal(b'"') | find_equal(b'\\')) & (ones << 7)).trailing_zeros() as usize
            / 8
    };
    let words = bytes.as_chunks().0;
    match count_in_word(words[0]) {
        8 => 8 + count_in_word(words[1]),
        count => count,
    }
}

/// Splits off an int of up to `SAFE_DIGIT_COUNT` digits.
#[inline(always)]
fn split_short_int(text: &[u8]) -> Option<(i64, &[u8])> {
    let digits = text.strip_prefix(b"-").unwrap_or(text);
    let (mut magnitude, mut rest) = (0_i64, digits);
    while let [digit @ b'0'..=b'9', tail @ ..] = rest {
        (magnitude, rest) = (magnitude.wrapping_mul(10).wrapping_add((digit - b'0').into()), tail);
    }
    let is_plain = match digits.len() - rest.len() {
        1 => true,
        2..=SAFE_DIGIT_COUNT => digits[0] != b'0',
        _ => false,
    };
    (is_plain && !matches!(rest, [b'.' | b'e' | b'E', ..]))
        .then(|| (if digits.len() < text.len() { -magnitude } else { magnitude }, rest))
}

fn encode_number(offset: usize, literal: &[u8], output: &mut Vec<u8>) -> Result<(), DocumentError> {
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

/// A Bloom filter of the keys of one object.
#[derive(Default)]
struct KeyFilter([u64; 8]);

impl KeyFilter {
    /// Returns whether the encoded `key` may have been inserted before.
    #[inline]
    fn insert_key(&mut self, key: &[u8]) -> bool {
        let [first, middle, last] = [key.get(1), key.get(key.len() / 2), key.last()].map(|byte| *byte.unwrap_or(&0));
        let hash = u32::from_le_bytes([first, middle, last, key.len() as u8]).wrapping_mul(0x9e37_79b1) >> 23;
        let (word, bit) = (&mut self.0[hash as usize / 64], 1 << (hash % 64));
        std::mem::replace(word, *word | bit) & bit != 0
    }
}

/// A method that takes a `text` reads a value at its start. Without `WRITES`, it only checks that value.
struct Encoder<'a, 'o> {
    json: &'a [u8],
    output: &'o mut Vec<u8>,
}

impl<'a> Encoder<'a, '_> {
    #[inline(always)]
    fn encode_value<const WRITES: bool>(&mut self, text: &'a [u8], depth: usize) -> Rest<'a> {
        match text {
            [b'"', ..] => self.encode_str::<WRITES>(text),
            [b'{', rest @ ..] => {
                self.encode_object::<WRITES>(rest, increment_depth(depth)?, Self::encode_value::<WRITES>)
            }
            [b'[', rest @ ..] => self.encode_array::<WRITES>(rest, increment_depth(depth)?),
            _ if let Some((int, rest)) = split_short_int(text) => {
                if WRITES {
                    write_int(int, self.output);
                }
                Ok(rest)
            }
            _ => self.encode_token(text, WRITES),
        }
    }

    fn encode_without_elements(&mut self, text: &'a [u8], depth: usize) -> Rest<'a> {
        match text {
            [b'{', ..] => write_map_header(0, self.output),
            [b'[', ..] => write_array_header(0, self.output),
            _ => return self.encode_value::<true>(text, depth),
        }
        self.encode_value::<false>(text, depth)
    }

    #[inline(always)]
    fn encode_str<const WRITES: bool>(&mut self, text: &'a [u8]) -> Rest<'a> {
        if let Some([_, content @ ..]) = text.first_chunk::<{ 1 + SHORT_STR_BYTES }>()
            && let length = count_plain_bytes(content)
            && content.get(length) == Some(&b'"')
        {
            if WRITES {
                let start = self.output.len();
                self.output.extend_from_slice(&text[..SHORT_STR_BYTES]);
                self.output[start] = 0xa0 | length as u8;
                self.output.truncate(start + 1 + length);
            }
            return Ok(&text[length + 2..]);
        }
        self.encode_token(text, WRITES)
    }

    /// Reads any value but a container.
    #[inline(never)]
    fn encode_token(&mut self, text: &'a [u8], writes: bool) -> Rest<'a> {
        let (mut parser, start) = (Jiter::new(text).with_allow_inf_nan(), self.output.len());
        let offset = self.json.len() - text.len();
        let outcome = match text {
            [b'"', ..] if writes => parser.known_str().map(|text| write_str(text, self.output)),
            [b'"', ..] => parser.known_str().map(drop),
            [b't' | b'f', ..] => parser.next_bool().map(|value| write_bool(value, self.output)),
            [b'n', ..] => parser.known_null().map(|()| write_nil(self.output)),
            [b'0'..=b'9' | b'-' | b'I' | b'N', ..] => match parser.next_number_bytes() {
                Ok(literal) if !writes && literal.contains(&b'.') => Ok(()),
                Ok(literal) => Ok(encode_number(offset, literal, self.output)?),
                Err(error) => Err(error),
            },
            _ => return Err(self.describe_syntax_error(text)),
        };
        outcome.map_err(|error| convert_error(error, offset))?;
        if !writes {
            self.output.truncate(start);
        }
        Ok(&text[parser.current_index()..])
    }

    /// The text is valid up to `rest`.
    #[cold]
    fn describe_syntax_error(&self, rest: &[u8]) -> Box<DocumentError> {
        let mut parser = Jiter::new(self.json).with_allow_inf_nan();
        match parser.next_skip().and_then(|()| parser.finish()) {
            Err(error) => convert_error(error, 0),
            Ok(()) => {
                let offset = self.json.len() - rest.len();
                Box::new(DocumentError::InvalidJson { offset, reason: "unexpected character".to_owned() })
            }
        }
    }

    /// Calls `encode_element` at each element of the container that `text` is inside of, and that `closer` ends.
    #[inline(always)]
    fn encode_elements(
        &mut self,
        text: &'a [u8],
        closer: u8,
        mut encode_element: impl FnMut(&mut Self, &'a [u8]) -> Rest<'a>,
    ) -> Rest<'a> {
        let mut text = skip_whitespace(text);
        if let Some(rest) = text.strip_prefix(&[closer]) {
            return Ok(rest);
        }
        loop {
            match skip_whitespace(encode_element(self, text)?) {
                [b',', rest @ ..] => text = skip_whitespace(rest),
                [byte, rest @ ..] if *byte == closer => return Ok(rest),
                rest => return Err(self.describe_syntax_error(rest)),
            }
        }
    }

    /// `text` follows the opening bracket.
    fn encode_array<const WRITES: bool>(&mut self, text: &'a [u8], depth: usize) -> Rest<'a> {
        let (start, mut element_count) = (self.output.len(), 0);
        if WRITES {
            write_array_header(0, self.output);
        }
        let rest = self.encode_elements(text, b']', |encoder, text| {
            element_count += 1;
            encoder.encode_value::<WRITES>(text, depth)
        })?;
        if WRITES {
            self.patch_header(start, element_count, write_array_header);
        }
        Ok(rest)
    }

    /// `text` follows the opening brace.
    fn encode_object<const WRITES: bool>(
        &mut self,
        text: &'a [u8],
        depth: usize,
        encode_field: impl Fn(&mut Self, &'a [u8], usize) -> Rest<'a>,
    ) -> Rest<'a> {
        let start = self.output.len();
        if WRITES {
            write_map_header(0, self.output);
        }
        let mut key_ranges = SmallVec::<[_; 16]>::new();
        let (mut key_filter, mut may_have_duplicate) = (KeyFilter::default(), false);
        let rest = self.encode_elements(text, b'}', |encoder, text| {
            let key_start = encoder.output.len();
            let rest = if text.starts_with(b"\"") { encoder.encode_str::<WRITES>(text)? } else { &[] };
            if WRITES {
                may_have_duplicate |= key_filter.insert_key(&encoder.output[key_start..]);
                key_ranges.push(key_start..encoder.output.len());
            }
            match skip_whitespace(rest) {
                [b':', rest @ ..] => encode_field(encoder, skip_whitespace(rest), depth),
                _ => Err(encoder.describe_syntax_error(text)),
            }
        })?;
        if WRITES {
            let mut entry_count = key_ranges.len();
            let keys = key_ranges.iter().map(|range| &self.output[range.clone()]);
            if may_have_duplicate && find_duplicate(&mut keys.collect::<SmallVec<[_; 16]>>()).is_some() {
                entry_count = self.merge_duplicate_keys(start + 1, &key_ranges);
            }
            self.patch_header(start, entry_count, write_map_header);
        }
        Ok(rest)
    }

    /// Rewrites the entries at `start`, whose keys are at `key_ranges`, with unique keys and returns their new count.
    /// It does not parse the values, which each enclosing dict with a duplicate would do again.
    #[cold]
    fn merge_duplicate_keys(&mut self, start: usize, key_ranges: &[std::ops::Range<usize>]) -> usize {
        let value_ends = key_ranges.iter().skip(1).map(|range| range.start).chain([self.output.len()]);
        let encoded = self.output.split_off(start);
        let mut keys = Vec::new();
        let mut values = HashMap::new();
        for (range, value_end) in key_ranges.iter().zip(value_ends) {
            let (key, value) = encoded[range.start - start..value_end - start].split_at(range.len());
            if values.insert(key, value).is_none() {
                keys.push(key);
            }
        }
        for key in &keys {
            self.output.extend_from_slice(key);
            self.output.extend_from_slice(values[key]);
        }
        keys.len()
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
