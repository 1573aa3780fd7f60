//! Appends items in their smallest encoding. After a container header the caller appends that many elements, or pairs
//! of a unique string key and a value.

#[inline]
pub fn write_nil(output: &mut Vec<u8>) {
    output.push(0xc0);
}

#[inline]
pub fn write_bool(value: bool, output: &mut Vec<u8>) {
    output.push(0xc2 + u8::from(value));
}

#[inline]
pub fn write_int(value: i64, output: &mut Vec<u8>) {
    match value {
        -32..=0x7f => output.push(value as u8),
        0x80..=0xff => write_marked(0xcc, [value as u8], output),
        0x100..=0xffff => write_marked(0xcd, (value as u16).to_be_bytes(), output),
        0x1_0000..=0xffff_ffff => write_marked(0xce, (value as u32).to_be_bytes(), output),
        0x1_0000_0000.. => write_marked(0xcf, value.to_be_bytes(), output),
        -0x80..=-33 => write_marked(0xd0, [value as u8], output),
        -0x8000..=-0x81 => write_marked(0xd1, (value as i16).to_be_bytes(), output),
        -0x8000_0000..=-0x8001 => write_marked(0xd2, (value as i32).to_be_bytes(), output),
        _ => write_marked(0xd3, value.to_be_bytes(), output),
    }
}

#[inline]
pub fn write_float(value: f64, output: &mut Vec<u8>) {
    write_marked(0xcb, value.to_be_bytes(), output);
}

/// # Panics
/// If `value` is longer than `u32::MAX` bytes.
#[inline]
pub fn write_str(value: &str, output: &mut Vec<u8>) {
    output.reserve(value.len() + 5);
    match value.len() {
        length @ 0..32 => output.push(0xa0 | length as u8),
        length @ 32..256 => write_marked(0xd9, [length as u8], output),
        length => write_wide_length(0xda, length, output),
    }
    output.extend_from_slice(value.as_bytes());
}

/// Writes the first `length` of `bytes` as a str if they are ASCII, and returns whether it has.
#[inline(always)]
pub fn write_short_ascii_str(bytes: &[u8; 16], length: usize, output: &mut Vec<u8>) -> bool {
    let high_bits = u128::from_le_bytes(*bytes) & u128::from_le_bytes([0x80; 16]);
    let is_ascii = length <= high_bits.trailing_zeros() as usize / 8;
    if is_ascii {
        let end = output.len() + 1 + length;
        write_marked(0xa0 | length as u8, *bytes, output);
        output.truncate(end);
    }
    is_ascii
}

/// # Panics
/// If `element_count` exceeds `u32::MAX`.
#[inline]
pub fn write_array_header(element_count: usize, output: &mut Vec<u8>) {
    match element_count {
        0..16 => output.push(0x90 | element_count as u8),
        _ => write_wide_length(0xdc, element_count, output),
    }
}

/// # Panics
/// If `entry_count` exceeds `u32::MAX`.
#[inline]
pub fn write_map_header(entry_count: usize, output: &mut Vec<u8>) {
    match entry_count {
        0..16 => output.push(0x80 | entry_count as u8),
        _ => write_wide_length(0xde, entry_count, output),
    }
}

/// Writes a 16-bit length under `marker`, or a 32-bit length under the following marker.
fn write_wide_length(marker: u8, length: usize, output: &mut Vec<u8>) {
    match u16::try_from(length) {
        Ok(length) => write_marked(marker, length.to_be_bytes(), output),
        Err(_) => {
            let length = u32::try_from(length).expect("a MessagePack length fits in 32 bits");
            write_marked(marker + 1, length.to_be_bytes(), output);
        }
    }
}

#[inline]
fn write_marked<const N: usize>(marker: u8, payload: [u8; N], output: &mut Vec<u8>) {
    output.push(marker);
    output.extend_from_slice(&payload);
}
