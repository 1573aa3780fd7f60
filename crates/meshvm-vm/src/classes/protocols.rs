//! What the basic operations do with an object: call its special method, or else use the builtin value that it wraps.

use super::{Call, HASH_FIELD, Hook};
use crate::bytecode::BinaryOperator;
use crate::fault::{Fault, Result, exception, new_corruption_error};
use crate::heap::Heap;
use crate::objects::{ExceptionClass, Number, increase_depth};
use crate::subscript;
use crate::value::{Kind, Value};

/// The modulus of CPython's hashes of numbers. Other values have a `hash()` above it, which holds `INDEXED_HASH_BITS`.
const NUMBER_HASH_MODULUS: i64 = (1 << 61) - 1;
/// The bits of a hash that a dict uses.
const INDEXED_HASH_BITS: u64 = 0xff00_0000_ffff_ffff;
const ORDERING_METHODS: [&str; 4] = ["__lt__", "__gt__", "__le__", "__ge__"];

impl Heap {
    pub(crate) fn is_object_truthy(&self, object: Value) -> Result<bool> {
        if self.has_any_special(object, &["__len__", "__bool__"])? {
            return Ok(self.call_hook(Hook::Truth, &[object])? == Value::TRUE);
        }
        self.find_wrapped_value(object).map_or(Ok(true), |value| self.is_truthy(value))
    }

    fn find_wrapped_value(&self, object: Value) -> Option<Value> {
        Some(self.unwrap_instance(object)).filter(|value| *value != object)
    }

    /// The result of `hook` if `object` has one of the methods `names`, or else its wrapped value, if any.
    pub(crate) fn convert_object(&self, object: Value, names: &[&'static str], hook: Hook) -> Result<Option<Value>> {
        if !self.has_any_special(object, names)? {
            return Ok(self.find_wrapped_value(object));
        }
        let result = self.call_hook(hook, &[object])?;
        if self.is_object(result) { Err(new_corruption_error()) } else { Ok(Some(result)) }
    }

    /// A native iterator or a generator for `object`, or a builtin container that stands for it.
    pub(crate) fn convert_to_iterable(&self, object: Value) -> Result<Option<Value>> {
        let names: &[_] =
            if self.find_wrapped_value(object).is_some() { &["__iter__"] } else { &["__iter__", "__getitem__"] };
        self.convert_object(object, names, Hook::Iterate)
    }

    /// Whether CPython's `json` would take the content of `value` from a method of its class.
    pub(crate) fn overrides_json_content(&self, value: Value) -> Result<bool> {
        match self.find_wrapped_value(value).filter(|_| self.symbols.runtime.has_revision_2).map(Value::kind) {
            Some(Kind::Dict) => self.has_any_special(value, &["items"]),
            Some(Kind::List | Kind::Tuple) => self.has_any_special(value, &["__iter__"]),
            _ => Ok(false),
        }
    }

    /// `left == right`, where at least one is an object.
    pub(crate) fn are_objects_equal(&mut self, left: Value, right: Value, depth: usize) -> Result<bool> {
        if self.has_any_special(left, &["__eq__", "__ne__"])? || self.has_any_special(right, &["__eq__", "__ne__"])? {
            return Ok(self.call_hook(Hook::Equal, &[left, right])? == Value::TRUE);
        }
        let (left, right) = (self.unwrap_instance(left), self.unwrap_instance(right));
        if self.is_object(left) || self.is_object(right) {
            Ok(left == right)
        } else {
            self.is_same_item(left, right, depth)
        }
    }

    /// The wrapped values by which `left` and `right` are ordered, if there are any.
    pub(crate) fn unwrap_for_ordering(&self, left: Value, right: Value) -> Result<Option<(Value, Value)>> {
        if self.has_any_special(left, &ORDERING_METHODS)? || self.has_any_special(right, &ORDERING_METHODS)? {
            return Err(Fault::NeedsFallback.into());
        }
        Ok(Some((self.unwrap_instance(left), self.unwrap_instance(right))).filter(|values| *values != (left, right)))
    }

    /// `item in object`.
    pub(crate) fn search_object(&mut self, object: Value, item: Value) -> Result<bool> {
        match (self.find_special(object, "__contains__")?, self.find_wrapped_value(object)) {
            (None, Some(container)) => self.contains(container, item),
            _ => Err(Fault::NeedsFallback.into()),
        }
    }

    /// Whether `left operator right` is left to the class runtime.
    pub(crate) fn needs_binary_hook(&self, operator: BinaryOperator, left: Value, right: Value) -> bool {
        // A special method of an item could interrupt the native operation after it has consumed the iterator.
        let hashes_iterator = |table: Value, iterator: Value| {
            matches!(table.kind(), Kind::Dict | Kind::DictKeys | Kind::DictItems)
                && matches!(iterator.kind(), Kind::Iterator | Kind::Generator)
        };
        let is_formatting = operator == BinaryOperator::Modulo && matches!(left.kind(), Kind::Str | Kind::Bytes);
        !is_formatting
            && (self.is_object(left)
                || self.is_object(right)
                || hashes_iterator(left, right)
                || hashes_iterator(right, left))
    }

    /// Calls the `__hash__` of each object in `key` and stores the result in the object, where `hash_value` finds it.
    /// Every search begins with this, and so a dict can grow without calling bytecode.
    fn refresh_hashes(&mut self, key: Value, depth: usize) -> Result<()> {
        match self.find_special(key, "__hash__")? {
            Some(Value::NONE) => Err(exception!(TypeError, "unhashable type: '{}'", self.get_type_name(key))),
            Some(_) if key.has_tag(Kind::Instance) => {
                self.store_field(key, HASH_FIELD, self.call_hook(Hook::Hash, &[key])?)
            }
            _ => match self.unwrap_instance(key) {
                tuple if tuple.has_tag(Kind::Tuple) => {
                    self.charge(tuple.to_block().length)?;
                    tuple
                        .to_block()
                        .to_range()
                        .try_for_each(|offset| self.refresh_hashes(self.load(offset)?, increase_depth(depth)?))
                }
                _ => Ok(()),
            },
        }
    }

    /// Like `hash_value`, for the key that a search looks for.
    #[inline(always)]
    pub(crate) fn hash_search_key(&mut self, key: Value, depth: usize) -> Result<u64> {
        if key.to_small_int().is_none() && key.is_block() && self.has_classes() {
            self.refresh_hashes(key, depth)?;
        }
        self.hash_value(key)
    }

    /// The hash of a class or an instance.
    pub(crate) fn hash_object(&mut self, object: Value, depth: usize) -> Result<u64> {
        let key = match self.find_wrapped_value(object) {
            Some(value) if self.find_special(object, "__hash__")?.is_none() => value,
            _ => match self.read_fields::<2>(object)?[HASH_FIELD] {
                hash if let Some(bits) = hash.to_small_int().filter(|bits| *bits > NUMBER_HASH_MODULUS) => {
                    return Ok((bits as u64).rotate_right(8) & INDEXED_HASH_BITS);
                }
                hash => hash,
            },
        };
        self.hash_nested_value(key, increase_depth(depth)?)
    }

    /// `hash(value)`. An object whose `__hash__` returns it gets the same position in a dict as `value`.
    pub(super) fn compute_public_hash(&mut self, value: Value) -> Result<Value> {
        self.refresh_hashes(value, 0)?;
        if value.has_tag(Kind::Instance) && self.find_special(value, "__hash__")?.is_some() {
            return Ok(self.read_fields::<2>(value)?[HASH_FIELD]);
        }
        let key =
            value.has_tag(Kind::Extension).then(|| crate::library::extension::get_hash_key(self, value)).transpose()?;
        let int = match key.or(self.get_number(self.unwrap_instance(value))) {
            Some(Number::Int(int)) => Some(int),
            Some(Number::Float(float)) if float as i64 as f64 == float => Some(float as i64),
            _ => None,
        };
        // The position of an int in a dict cannot be derived from a hash that differs from the int.
        let is_own_hash = |int: i64| int != -1 && int % NUMBER_HASH_MODULUS == int;
        let hash = match int {
            Some(int) if is_own_hash(int) || !self.symbols.runtime.has_revision_2 => int % NUMBER_HASH_MODULUS,
            _ => (self.hash_value(value)? & INDEXED_HASH_BITS).rotate_left(8) as i64 + NUMBER_HASH_MODULUS + 1,
        };
        self.new_int(if hash == -1 { -2 } else { hash })
    }

    /// Whether the key `candidate` of a dict is `key`. As in CPython, `__eq__` sees only keys with equal hashes.
    #[inline(always)]
    pub(crate) fn is_same_key(&mut self, candidate: Value, key: Value, depth: usize) -> Result<bool> {
        if candidate == key || !(candidate.is_block() || key.is_block()) {
            self.is_same_item(candidate, key, depth)
        } else {
            self.compare_keys(candidate, key, depth)
        }
    }

    #[inline(never)]
    fn compare_keys(&mut self, candidate: Value, key: Value, depth: usize) -> Result<bool> {
        if self.has_classes() && (self.hash_value(candidate)? ^ self.hash_value(key)?) & INDEXED_HASH_BITS != 0 {
            return Ok(false);
        }
        self.is_same_item(candidate, key, depth)
    }
}

/// The discriminants are known to the class runtime.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum SubscriptOperation {
    Get,
    Set,
    Delete,
}

/// Whether `object[key]` needs [`apply_subscript`].
#[inline]
pub(crate) fn involves_object(heap: &Heap, object: Value, key: Value) -> bool {
    heap.has_classes()
        && (heap.is_object(object)
            || object.has_tag(Kind::Class)
            || (heap.is_object(key) && !object.has_tag(Kind::Dict)))
}

/// Reads or deletes `object[key]`, or assigns `value` to it. Fails with a tail call if that needs a special method.
pub(crate) fn apply_subscript(
    heap: &mut Heap,
    operation: SubscriptOperation,
    [object, key, value]: [Value; 3],
) -> Result<Value> {
    use SubscriptOperation::{Delete, Get, Set};
    let (method, problem) = match operation {
        Get => (heap.find_special(object, "__getitem__")?, "is not subscriptable"),
        Set => (heap.find_special(object, "__setitem__")?, "does not support item assignment"),
        Delete => (heap.find_special(object, "__delitem__")?, "doesn't support item deletion"),
    };
    if let Some(method) = method {
        return Err(Call::new(method, &[object, key, value][..2 + usize::from(operation == Set)]).into_tail_call());
    }
    let container = heap.unwrap_instance(object);
    match operation {
        _ if heap.is_object(container) && !container.has_tag(Kind::Class) => {
            Err(exception!(TypeError, "'{}' object {problem}", heap.get_type_name(object)))
        }
        _ if involves_object(heap, container, key) => Err(heap
            .build_hook_call(Hook::Subscript, &[container, Value::from_usize(operation as usize), key, value])
            .into_tail_call()),
        Get if container.has_tag(Kind::Dict) => {
            heap.get_dict_item(container, key)?.ok_or_else(|| match heap.find_special(object, "__missing__") {
                Ok(Some(method)) => Call::new(method, &[object, key]).into_tail_call(),
                Ok(None) => heap.raise(ExceptionClass::KeyError, &[key]),
                Err(fault) => fault,
            })
        }
        Get => subscript::get_item(heap, container, key),
        Set => subscript::set_item(heap, container, key, value).map(|()| Value::NONE),
        Delete => subscript::delete_item(heap, container, key).map(|()| Value::NONE),
    }
}
