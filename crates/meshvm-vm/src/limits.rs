//! The limits that apply to every program, besides its budget and those of the host interface.

/// The maximum length of the image of a program at a hop.
pub const STATE_BYTES_MAX: usize = 8 << 20;
/// The length of the digests of its reads that a program can carry besides that.
pub const READ_SET_BYTES_MAX: usize = 1 << 20;
/// The maximum size of the reachable objects during a stop, and so of any one object.
pub const MEMORY_BYTES_MAX: usize = 64 << 20;
/// The maximum length of a launch input.
pub const INPUT_BYTES_MAX: usize = 32 << 20;
/// The maximum number of frames on the call stack.
pub const CALL_DEPTH_MAX: usize = 1000;
/// The maximum sum of the lengths of the keys and values that one stop writes.
pub const STOP_WRITE_BYTES_MAX: usize = 16 << 20;
/// The limit on the number of one stop's writes times the length of its partition's name, which each write stores.
pub const STOP_PARTITION_NAME_BYTES_MAX: usize = 32 << 20;
/// What each write adds to that sum besides its key and value, so that the number of writes is bounded too.
pub const WRITE_OVERHEAD_BYTES: usize = 32;
/// The maximum length of an encoded return value.
pub const RESULT_BYTES_MAX: usize = 8 << 20;
/// The maximum number of items of one call of `map_parallel`.
pub const CHILD_COUNT_MAX: usize = 100_000;
/// The maximum number of ancestors of a child.
pub const CHILD_DEPTH_MAX: usize = 4;
/// The maximum length of all items of one call of `map_parallel`, and of all its results.
pub const CHILD_DOCUMENTS_BYTES_MAX: usize = 16 << 20;
/// The length after which the output of `print` is truncated.
pub const OUTPUT_BYTES_MAX: usize = 64 << 10;
/// The maximum length of an identifier, and of the name of a module or class.
pub const NAME_BYTES_MAX: usize = 512;
/// The maximum length of a name together with those of its enclosing functions and classes.
pub const QUALIFIED_NAME_BYTES_MAX: usize = 8 << 10;
/// The maximum nesting of the containers that are compared, hashed or converted to text.
pub(crate) const NESTING_MAX: usize = 400;
/// The maximum length of an int. It bounds the time of one multiplication or division.
pub(crate) const INT_BITS_MAX: u64 = 1 << 20;
