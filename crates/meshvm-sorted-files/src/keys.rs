//! Keys are byte strings. The first byte is arbitrary, and the next two are the big-endian length of the partition's
//! name, which follows. A key that is too short for that has no partition.

pub const KEY_BYTES_MAX: usize = 4096;

/// Returns the bytes with which all keys of the partition of `key` start.
#[inline]
pub(crate) fn get_partition_prefix(key: &[u8]) -> Option<&[u8]> {
    let [_, high, low] = *key.first_chunk()?;
    key.get(..3 + usize::from(u16::from_be_bytes([high, low])))
}

#[inline]
pub(crate) fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    let words = left.as_chunks::<8>().0.iter().zip(right.as_chunks::<8>().0);
    let start = 8 * words.take_while(|(left, right)| left == right).count();
    start + left[start..].iter().zip(&right[start..]).take_while(|(left, right)| left == right).count()
}

/// Sets `output` to the least key that is greater than `key`.
pub(crate) fn assign_successor(output: &mut Vec<u8>, key: &[u8]) {
    key.clone_into(output);
    output.push(0);
}

/// Returns the least key that is greater than all keys with `prefix`, if there is one.
pub(crate) fn compute_prefix_end(prefix: &[u8]) -> Option<Vec<u8>> {
    let index = prefix.iter().rposition(|&byte| byte != 0xff)?;
    let mut end = prefix[..=index].to_vec();
    end[index] += 1;
    Some(end)
}
