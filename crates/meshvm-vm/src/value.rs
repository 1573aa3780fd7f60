//! The 64-bit representation of a value. It holds offsets, never addresses, so it is valid on every machine.
//!
//! | Low bits | Meaning of the other bits |
//! |---|---|
//! | `0` | A 63-bit int. |
//! | `01` | A float with a magnitude between about 1e-77 and 1e77, rotated. |
//! | `11` | A 6-bit [`Kind`], then an immediate payload, a [`Span`] of bytes or a [`Block`] of values. |
//!
//! Objects have no headers: a reference states the kind, offset and length of what it refers to.

use bytemuck::{Pod, Zeroable};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Value(u64);

/// The type of a value. The discriminants are part of the state format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum Kind {
    /// An unassigned variable or an omitted argument.
    Unbound = 0,
    None = 1,
    Bool = 2,
    /// A native function or a type. The payload is the hash of its name.
    Builtin = 3,
    ExceptionClass = 4,
    /// A constant function. The payload is its index.
    Function = 5,
    NotImplemented = 6,

    Str = 16,
    Bytes = 17,
    /// The MessagePack encoding of a list or dict that has not been decoded yet.
    Document = 18,
    /// The hash index of a dict.
    HashIndex = 19,
    /// A record as the current stop read it: the length of its key, the key and the document. See `objects::etag`.
    RecordSource = 20,
    /// The hashes of the location and of the content of a record.
    ETag = 21,
    /// An int beyond 64 bits, in little-endian two's complement.
    BigInt = 22,

    /// Boxed as `[high 32 bits, low 32 bits]` if it is not immediate.
    Int = 24,
    /// Boxed like `Int`.
    Float = 25,
    Tuple = 26,
    /// `[length, Storage or Document]`, followed by the ETag if the list came from a record.
    List = 27,
    /// `[counts, Storage or Document, HashIndex and ETags]`. Sets and views have the same layout.
    Dict = 28,
    Set = 29,
    FrozenSet = 30,
    DictKeys = 31,
    DictValues = 32,
    DictItems = 33,
    /// The items of a list or the entries of a dict, followed by zeros.
    Storage = 34,
    /// `[start, stop, step]`.
    Range = 35,
    /// `[value]`.
    Cell = 36,
    /// `[function index, computed defaults.., captures..]`.
    Closure = 37,
    /// `[function, receiver]`.
    BoundMethod = 38,
    /// `[class, args, traceback]`, followed by its attributes in a module with classes.
    Exception = 39,
    /// `[function index, address or status, buffered items, registers..]`.
    Generator = 40,
    /// `[mode, ..]`, see `objects::iterator`.
    Iterator = 41,
    /// `[Builtin that is its type, ..]`: an object of a library type.
    Extension = 42,
    /// A class that the program defines. See `classes`.
    Class = 43,
    Instance = 44,
    /// `[class, receiver]`.
    Super = 45,
    /// `[dict]`: the last capture of a function that can have attributes.
    FunctionAttributes = 46,
    /// The values of a packed dict. See `objects::dict`.
    PackedValues = 56,
}

pub(crate) const KINDS: [Kind; 38] = {
    use Kind::*;
    [
        Unbound,
        None,
        Bool,
        Builtin,
        ExceptionClass,
        Function,
        Str,
        Bytes,
        Document,
        HashIndex,
        RecordSource,
        ETag,
        BigInt,
        Int,
        Float,
        Tuple,
        List,
        Dict,
        Set,
        FrozenSet,
        DictKeys,
        DictValues,
        DictItems,
        Storage,
        PackedValues,
        Range,
        Cell,
        Closure,
        BoundMethod,
        Exception,
        Generator,
        Iterator,
        Extension,
        NotImplemented,
        Class,
        Instance,
        Super,
        FunctionAttributes,
    ]
};

static KIND_BY_LOW_BYTE: [Kind; 256] = {
    let mut table = [Kind::Unbound; 256];
    let mut index = 0;
    while index < 256 {
        if index & 1 == 0 {
            table[index] = Kind::Int;
        } else if index & 3 == 1 {
            table[index] = Kind::Float;
        }
        index += 1;
    }
    index = 0;
    while index < KINDS.len() {
        table[KINDS[index].get_tag() as usize] = KINDS[index];
        index += 1;
    }
    table
};

impl Kind {
    #[inline]
    const fn get_tag(self) -> u8 {
        (self as u8) << 2 | 3
    }
}

/// Consecutive values in the heap. `offset` counts values.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Block {
    pub offset: usize,
    pub length: usize,
}

impl Block {
    pub(crate) fn to_range(self) -> std::ops::Range<usize> {
        self.offset..self.offset + self.length
    }
}

/// Consecutive bytes in the heap or in the launch input. Spans may overlap, so a slice of a str needs no copy.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Span {
    pub offset: usize,
    pub length: usize,
    pub is_in_input: bool,
    /// If false, the bytes may still be ASCII.
    pub is_known_ascii: bool,
}

/// The exclusive upper bound of the offset of a span, and twice that of its length.
pub(crate) const SPAN_LIMIT: usize = 1 << 27;
const APPENDABLE_FLAG: u64 = 1 << 63;
const FLOAT_EXPONENT_BIAS: u64 = 1 << 60;

impl Value {
    pub(crate) const UNBOUND: Self = Self::from_payload(Kind::Unbound, 0);
    pub(crate) const NONE: Self = Self::from_payload(Kind::None, 0);
    pub(crate) const FALSE: Self = Self::from_bool(false);
    pub(crate) const TRUE: Self = Self::from_bool(true);
    pub(crate) const ZERO: Self = Self(0);
    /// Every heap starts with two zeros, which are the box of this value.
    pub(crate) const FLOAT_ZERO: Self = Self::from_block(Kind::Float, Block { offset: 0, length: 2 });
    pub(crate) const EMPTY_STR: Self = Self::from_payload(Kind::Str, 1);

    pub(crate) const fn from_payload(kind: Kind, payload: u32) -> Self {
        Self((payload as u64) << 8 | kind.get_tag() as u64)
    }

    pub(crate) const fn from_bool(value: bool) -> Self {
        Self::from_payload(Kind::Bool, value as u32)
    }

    /// An int that is a length, an index or a count, and so fits in 63 bits.
    #[inline]
    pub(crate) const fn from_usize(value: usize) -> Self {
        Self((value as u64) << 1)
    }

    #[inline]
    pub(crate) fn from_small_int(value: i64) -> Option<Self> {
        value.checked_add(value).map(Self::from_doubled_int)
    }

    /// The int `doubled / 2`. Immediate ints are added and compared in this form.
    #[inline]
    pub(crate) const fn from_doubled_int(doubled: i64) -> Self {
        Self(doubled as u64)
    }

    #[inline]
    pub(crate) fn from_immediate_float(value: f64) -> Option<Self> {
        let rotated = value.to_bits().wrapping_sub(FLOAT_EXPONENT_BIAS).rotate_left(3);
        if rotated & 3 == 1 { Some(Self(rotated)) } else { (value.to_bits() == 0).then_some(Self::FLOAT_ZERO) }
    }

    #[inline]
    pub(crate) const fn from_block(kind: Kind, block: Block) -> Self {
        Self((block.length as u64) << 32 | (block.offset as u64) << 8 | kind.get_tag() as u64)
    }

    #[inline]
    pub(crate) const fn from_span(kind: Kind, span: Span) -> Self {
        let flags = (span.is_in_input as u64) << 9 | (span.is_known_ascii as u64) << 8;
        Self((span.length as u64) << 37 | (span.offset as u64) << 10 | flags | kind.get_tag() as u64)
    }

    #[inline]
    pub(crate) fn kind(self) -> Kind {
        KIND_BY_LOW_BYTE[self.0 as u8 as usize]
    }

    /// Whether the kind is `kind`. For `Int` and `Float`, whether the value is boxed.
    #[inline]
    pub(crate) fn has_tag(self, kind: Kind) -> bool {
        self.0 as u8 == kind.get_tag()
    }

    /// The same span or block with another kind.
    pub(crate) fn with_kind(self, kind: Kind) -> Self {
        Self(self.0 & !0xff | kind.get_tag() as u64)
    }

    /// The same reference to a block that has moved to `offset`.
    pub(crate) fn with_block_offset(self, offset: usize) -> Self {
        Self(self.0 & !0xffff_ff00 | (offset as u64) << 8)
    }

    /// The same reference to a span that has moved to `offset` in the heap.
    pub(crate) fn with_span_offset(self, offset: usize) -> Self {
        Self(self.0 & !((1 << 37) - (1 << 9)) | (offset as u64) << 10)
    }

    /// The same reference to a span that has moved up by `byte_count`.
    #[inline]
    pub(crate) fn add_span_offset(self, byte_count: usize) -> Self {
        Self(self.0 + ((byte_count as u64) << 10))
    }

    /// The same reference to a span whose length lacks the bits of `mask`.
    #[inline]
    pub(crate) fn clear_length_bits(self, mask: usize) -> Self {
        Self(self.0 & !((mask as u64) << 37))
    }

    /// The kind and length of a reference, or the high bits of any other word.
    #[inline]
    pub(crate) fn get_similarity_key(self) -> u64 {
        self.0 & if self.is_reference() { !0xffff_ff00 } else { !0xffff }
    }

    /// Whether the byte after this span belongs to the same buffer; see `objects::concatenation`.
    pub(crate) fn is_appendable(self) -> bool {
        self.0 & APPENDABLE_FLAG != 0
    }

    pub(crate) fn with_appendable_flag(self, is_appendable: bool) -> Self {
        Self(self.0 & !APPENDABLE_FLAG | if is_appendable { APPENDABLE_FLAG } else { 0 })
    }

    /// Whether this is an omitted argument or `None`.
    pub(crate) fn is_missing_or_none(self) -> bool {
        self == Self::UNBOUND || self == Self::NONE
    }

    /// `None` for an omitted argument.
    pub(crate) fn to_option(self) -> Option<Self> {
        (self != Self::UNBOUND).then_some(self)
    }

    #[inline]
    pub(crate) fn is_block(self) -> bool {
        self.0 & 3 == 3 && self.0 as u8 >= Kind::Int.get_tag()
    }

    /// Whether this is a span or a block.
    #[inline]
    pub(crate) fn is_reference(self) -> bool {
        Self::is_reference_tag(self.0 as u8)
    }

    /// Whether a value whose low byte is `tag` is a span or a block.
    #[inline]
    pub(crate) const fn is_reference_tag(tag: u8) -> bool {
        tag & 3 == 3 && tag >= Kind::Str.get_tag()
    }

    /// Whether each of `values` is an immediate int or float.
    #[inline]
    pub(crate) fn are_immediate_numbers<const N: usize>(values: &[Self; N]) -> bool {
        values.iter().fold(0, |bits, value| bits | value.0 & value.0 >> 1) & 1 == 0
    }

    #[inline]
    pub(crate) fn to_payload(self) -> u32 {
        (self.0 >> 8) as u32
    }

    #[inline]
    pub(crate) fn to_small_int(self) -> Option<i64> {
        (self.0 & 1 == 0).then_some(self.0 as i64 >> 1)
    }

    /// Twice the values of `self` and `other`, if both are immediate ints.
    #[inline]
    pub(crate) fn to_doubled_ints(self, other: Self) -> Option<(i64, i64)> {
        ((self.0 | other.0) & 1 == 0).then_some((self.0 as i64, other.0 as i64))
    }

    /// The inverse of [`Self::from_usize`], truncated so that arithmetic on a corrupt field cannot overflow.
    #[inline]
    pub(crate) fn to_usize(self) -> usize {
        (self.0 >> 1) as usize & ((1 << 48) - 1)
    }

    #[inline]
    pub(crate) fn to_immediate_float(self) -> Option<f64> {
        if self.0 & 3 == 1 {
            Some(f64::from_bits(self.0.rotate_right(3).wrapping_add(FLOAT_EXPONENT_BIAS)))
        } else {
            (self == Self::FLOAT_ZERO).then_some(0.0)
        }
    }

    #[inline]
    pub(crate) fn to_block(self) -> Block {
        Block { offset: (self.0 as u32 >> 8) as usize, length: (self.0 >> 32) as usize }
    }

    #[inline]
    pub(crate) fn to_span(self) -> Span {
        Span {
            offset: (self.0 >> 10) as usize & (SPAN_LIMIT - 1),
            length: (self.0 >> 37) as usize & (SPAN_LIMIT / 2 - 1),
            is_in_input: self.0 & 1 << 9 != 0,
            is_known_ascii: self.0 & 1 << 8 != 0,
        }
    }
}

/// Copies `source` to the start of `destination`. For a few values, a call of `memcpy` would cost more than the copy.
#[inline(always)]
pub(crate) fn copy_values(destination: &mut [Value], source: &[Value]) {
    match *source {
        [] => {}
        [first] => destination[0] = first,
        [first, second] => destination[..2].copy_from_slice(&[first, second]),
        [first, second, third] => destination[..3].copy_from_slice(&[first, second, third]),
        _ => destination[..source.len()].copy_from_slice(source),
    }
}
