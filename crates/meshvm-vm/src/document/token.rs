//! A MessagePack tokenizer that yields offsets instead of slices, because its input is inside the growing heap.

#[derive(Clone, Copy)]
pub(super) enum Token {
    Nil,
    Bool(bool),
    Int(i64),
    Float(f64),
    /// The content is the `length` bytes before the end of the token.
    Str {
        length: usize,
    },
    Array {
        length: usize,
    },
    Map {
        length: usize,
    },
}

/// The length of a value by its first byte, or zero if that does not determine it.
pub(super) static FIXED_LENGTHS: [u8; 256] = {
    let (mut lengths, mut marker) = ([0; 256], 0);
    while marker < 256 {
        lengths[marker] = match marker as u8 {
            0x00..=0x7f | 0xe0..=0xff | 0xc0 | 0xc2 | 0xc3 => 1,
            marker @ 0xa0..=0xbf => marker - 0x9f,
            0xcc | 0xd0 => 2,
            0xcd | 0xd1 => 3,
            0xca | 0xce | 0xd2 => 5,
            0xcb | 0xcf | 0xd3 => 9,
            _ => 0,
        };
        marker += 1;
    }
    lengths
};

#[inline(always)]
fn read_array<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..offset + N)?.try_into().ok()
}

/// The token at `offset` and its end, which is within `bytes`.
#[inline(always)]
pub(super) fn read_token(bytes: &[u8], offset: usize) -> Option<(Token, usize)> {
    let marker = *bytes.get(offset)?;
    let start = offset + 1;
    let read_u16 = || read_array(bytes, start).map(u16::from_be_bytes);
    let read_u32 = || read_array(bytes, start).map(u32::from_be_bytes);
    let new_str = |length: usize, header_length: usize| {
        (header_length + length <= bytes.len() - start).then_some((Token::Str { length }, header_length + length))
    };
    let (token, length) = match marker {
        0xa0..=0xbf => new_str((marker & 0x1f).into(), 0)?,
        0x00..=0x7f | 0xe0..=0xff => (Token::Int((marker as i8).into()), 0),
        0x80..=0x8f => (Token::Map { length: (marker & 0x0f).into() }, 0),
        0x90..=0x9f => (Token::Array { length: (marker & 0x0f).into() }, 0),
        0xc0 => (Token::Nil, 0),
        0xc2 | 0xc3 => (Token::Bool(marker == 0xc3), 0),
        0xca => (Token::Float(f32::from_bits(read_u32()?).into()), 4),
        0xcb => (Token::Float(f64::from_be_bytes(read_array(bytes, start)?)), 8),
        0xcc => (Token::Int((*bytes.get(start)?).into()), 1),
        0xcd => (Token::Int(read_u16()?.into()), 2),
        0xce => (Token::Int(read_u32()?.into()), 4),
        0xcf => (Token::Int(u64::from_be_bytes(read_array(bytes, start)?).try_into().ok()?), 8),
        0xd0 => (Token::Int((*bytes.get(start)? as i8).into()), 1),
        0xd1 => (Token::Int((read_u16()? as i16).into()), 2),
        0xd2 => (Token::Int((read_u32()? as i32).into()), 4),
        0xd3 => (Token::Int(i64::from_be_bytes(read_array(bytes, start)?)), 8),
        0xd9 => new_str((*bytes.get(start)?).into(), 1)?,
        0xda => new_str(read_u16()?.into(), 2)?,
        0xdb => new_str(read_u32()? as usize, 4)?,
        0xdc => (Token::Array { length: read_u16()?.into() }, 2),
        0xdd => (Token::Array { length: read_u32()? as usize }, 4),
        0xde => (Token::Map { length: read_u16()?.into() }, 2),
        0xdf => (Token::Map { length: read_u32()? as usize }, 4),
        _ => return None,
    };
    Some((token, start + length))
}

/// What one encoded value consists of.
pub(super) struct Extent {
    pub end: usize,
    pub token_count: usize,
    pub container_count: usize,
}

/// Skips the value at `offset`, including the items of a container.
#[inline(never)]
pub(super) fn skip_value(bytes: &[u8], offset: usize) -> Option<Extent> {
    let mut extent = Extent { end: offset, token_count: 0, container_count: 0 };
    let mut expected_token_count = 1;
    while extent.token_count < expected_token_count {
        let (token, end) = read_token(bytes, extent.end)?;
        extent.end = end;
        extent.token_count += 1;
        if let Token::Array { length } | Token::Map { length } = token {
            extent.container_count += 1;
            expected_token_count += if matches!(token, Token::Map { .. }) { 2 * length } else { length };
        }
    }
    Some(extent)
}
