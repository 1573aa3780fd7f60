//! The `hashlib` module. A hash object is `[type, algorithm index, parts]`: it keeps the bytes it was given, so that
//! the state format does not depend on the internal state of a hasher. `parts` is a linked list of
//! `(bytes, earlier parts)` that ends with `None`, so `update` and `copy` take constant time.

use sha2::Digest;

use super::text::encoding::format_byte;
use crate::fault::{Result, exception, new_corruption_error, unsupported};
use crate::heap::Heap;
use crate::native::{Arguments, Native, get_builtin_value};
use crate::value::{Kind, Value};

pub(super) const HASH_TYPE: Value = get_builtin_value("_hashlib.HASH");
const PARTS_FIELD: usize = 2;
const PART_GAS: usize = 10;

struct Algorithm {
    name: &'static str,
    compute_digest: fn(&[&[u8]]) -> Vec<u8>,
}

fn hash_parts<Hasher: Digest>(parts: &[&[u8]]) -> Vec<u8> {
    parts.iter().fold(Hasher::new(), Hasher::chain_update).finalize().to_vec()
}

/// The indexes are part of the state format.
const ALGORITHMS: [Algorithm; 4] = [
    Algorithm { name: "md5", compute_digest: hash_parts::<md5::Md5> },
    Algorithm { name: "sha1", compute_digest: hash_parts::<sha1::Sha1> },
    Algorithm { name: "sha256", compute_digest: hash_parts::<sha2::Sha256> },
    Algorithm { name: "sha512", compute_digest: hash_parts::<sha2::Sha512> },
];

const PARAMETERS: &str = "string=, *, usedforsecurity=";

pub(super) const NATIVES: &[Native] = &[
    Native::new("hashlib.md5", PARAMETERS, |heap, &[message, ..]| new_hash(heap, "md5", message)),
    Native::new("hashlib.sha1", PARAMETERS, |heap, &[message, ..]| new_hash(heap, "sha1", message)),
    Native::new("hashlib.sha256", PARAMETERS, |heap, &[message, ..]| new_hash(heap, "sha256", message)),
    Native::new("hashlib.sha512", PARAMETERS, |heap, &[message, ..]| new_hash(heap, "sha512", message)),
    Native::new("hashlib.new", "name, data=, *, usedforsecurity=", |heap, &[name, message, ..]| {
        new_hash(heap, &heap.get_str(name)?.to_ascii_lowercase(), message)
    }),
    Native::new("_hashlib.HASH.update", "self, obj, /", update),
    Native::new("_hashlib.HASH.copy", "self, /", |heap, &[hash, ..]| {
        heap.new_object(Kind::Extension, &heap.read_fields::<3>(hash)?)
    }),
    Native::new("_hashlib.HASH.digest", "self, /", |heap, &[hash, ..]| heap.new_bytes(&compute_digest(heap, hash)?)),
    Native::new("_hashlib.HASH.hexdigest", "self, /", |heap, &[hash, ..]| {
        let digits: Vec<_> =
            compute_digest(heap, hash)?.iter().map(|byte| format_byte(*byte).map(|digit| digit as u8)).collect();
        heap.new_ascii_str(digits.as_flattened())
    }),
];

fn check_message(message: Value) -> Result<Value> {
    match message.kind() {
        Kind::Bytes => Ok(message),
        Kind::Unbound => Ok(Value::EMPTY_STR.with_kind(Kind::Bytes)),
        Kind::Str => Err(exception!(TypeError, "Strings must be encoded before hashing")),
        _ => Err(exception!(TypeError, "object supporting the buffer API required")),
    }
}

fn new_hash(heap: &mut Heap, name: &str, message: Value) -> Result<Value> {
    let index = ALGORITHMS.iter().position(|algorithm| algorithm.name == name);
    let index =
        index.ok_or_else(|| unsupported!("the hash '{name:.40}' is not supported: use md5, sha1, sha256 or sha512"))?;
    let parts = heap.new_tuple(&[check_message(message)?, Value::NONE])?;
    heap.new_object(Kind::Extension, &[HASH_TYPE, Value::from_usize(index), parts])
}

fn update(heap: &mut Heap, &[hash, addition, ..]: &Arguments) -> Result<Value> {
    let [_, _, earlier_parts] = heap.read_fields(hash)?;
    let parts = heap.new_tuple(&[check_message(addition)?, earlier_parts])?;
    heap.store_field(hash, PARTS_FIELD, parts)?;
    Ok(Value::NONE)
}

fn compute_digest(heap: &Heap, hash: Value) -> Result<Vec<u8>> {
    let [_, index, mut link] = heap.read_fields(hash)?;
    let algorithm = ALGORITHMS.get(index.to_usize()).ok_or_else(new_corruption_error)?;
    heap.charge(150)?;
    let mut parts = Vec::new();
    while link.has_tag(Kind::Tuple) {
        let [part, earlier_parts] = heap.read_fields(link)?;
        heap.charge(PART_GAS + part.to_span().length)?;
        // A corrupt list may not end.
        heap.check_size(size_of_val(&parts[..]))?;
        parts.push(heap.get_bytes(part)?);
        link = earlier_parts;
    }
    parts.reverse();
    Ok((algorithm.compute_digest)(&parts))
}
