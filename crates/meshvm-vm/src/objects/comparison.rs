//! Equality, ordering, membership and hashing.

use std::cmp::Ordering;

use twox_hash::XxHash3_64;

use super::{Number, are_bytes_equal, is_set_like};
use crate::bytecode::CompareOperator;
use crate::fault::{Fault, Result, exception, unsupported};
use crate::heap::Heap;
use crate::library::extension;
use crate::limits::NESTING_MAX;
use crate::value::{Kind, Value};

/// The nesting of the items of a container that is at `depth`.
pub(crate) fn increase_depth(depth: usize) -> Result<usize> {
    if depth >= NESTING_MAX {
        return Err(exception!(RecursionError, "maximum recursion depth exceeded in comparison"));
    }
    Ok(depth + 1)
}

fn mix_hash(bits: u64) -> u64 {
    let product = u128::from(bits ^ 0x2d35_8dcc_aa6c_78a5) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ product as u64
}

impl CompareOperator {
    /// Whether an ordering operator holds for `ordering`, which is `None` for unordered operands.
    fn accepts(self, ordering: Option<Ordering>) -> bool {
        ordering.is_some_and(|ordering| match self {
            Self::Less => ordering.is_lt(),
            Self::LessEqual => ordering.is_le(),
            Self::Greater => ordering.is_gt(),
            _ => ordering.is_ge(),
        })
    }

    fn get_ordering_symbol(self) -> &'static str {
        match self {
            Self::Less => "<",
            Self::LessEqual => "<=",
            Self::Greater => ">",
            _ => ">=",
        }
    }
}

impl Heap {
    pub(crate) fn compare(&mut self, operator: CompareOperator, left: Value, right: Value) -> Result<bool> {
        match operator {
            CompareOperator::Equal => self.is_equal(left, right, 0),
            CompareOperator::NotEqual => Ok(!self.is_equal(left, right, 0)?),
            CompareOperator::Is => self.is_identical(left, right),
            CompareOperator::IsNot => Ok(!self.is_identical(left, right)?),
            CompareOperator::In => self.contains(right, left),
            CompareOperator::NotIn => Ok(!self.contains(right, left)?),
            _ => self.is_ordered(operator, left, right, 0),
        }
    }

    /// `left is right`. Strs, bytes and numbers have no identity apart from their value.
    fn is_identical(&mut self, left: Value, right: Value) -> Result<bool> {
        if left != right && left.has_tag(Kind::Extension) {
            return extension::is_same_singleton(self, left, right);
        }
        let has_no_identity = matches!(left.kind(), Kind::Str | Kind::Bytes | Kind::Int | Kind::BigInt);
        Ok(left == right || (has_no_identity && left.kind() == right.kind() && self.is_equal(left, right, 0)?))
    }

    /// `left is right or left == right`, which is how containers compare their items.
    #[inline(always)]
    pub(crate) fn is_same_item(&mut self, left: Value, right: Value, depth: usize) -> Result<bool> {
        if left == right {
            Ok(true)
        } else if left.has_tag(Kind::Str) && right.has_tag(Kind::Str) {
            self.is_text_equal(left, right)
        } else if left.to_doubled_ints(right).is_some() {
            Ok(false)
        } else {
            self.is_equal(left, right, depth)
        }
    }

    #[inline(always)]
    pub(crate) fn is_text_equal(&self, left: Value, right: Value) -> Result<bool> {
        if left.to_span().length != right.to_span().length {
            return Ok(false);
        }
        self.charge_bytes(left.to_span().length)?;
        Ok(are_bytes_equal(self.get_bytes(left)?, self.get_bytes(right)?))
    }

    fn is_equal(&mut self, left: Value, right: Value, depth: usize) -> Result<bool> {
        self.charge(1)?;
        if let (Some(left), Some(right)) = (self.get_number(left), self.get_number(right)) {
            return Ok(left.compare(right) == Some(Ordering::Equal));
        }
        match (left.kind(), right.kind()) {
            _ if self.is_object(left) || self.is_object(right) => self.are_objects_equal(left, right, depth),
            (Kind::Extension, _) | (_, Kind::Extension) => extension::is_equal(self, left, right),
            (Kind::DictValues, _) if left == right => Err(unsupported!("dict.values() has no equality; compare lists")),
            _ if left == right => Ok(true),
            (Kind::Str, Kind::Str) | (Kind::Bytes, Kind::Bytes) => self.is_text_equal(left, right),
            (Kind::BoundMethod, Kind::BoundMethod) => {
                let ([left_function, left_receiver], [right_function, right_receiver]) =
                    (self.read_fields(left)?, self.read_fields(right)?);
                Ok(left_function == right_function && self.is_identical(left_receiver, right_receiver)?)
            }
            (Kind::List, Kind::List) | (Kind::Tuple, Kind::Tuple) => Ok(self.get_length(left)?
                == self.get_length(right)?
                && self.find_difference(left, right, increase_depth(depth)?)?.is_none()),
            (Kind::Dict, Kind::Dict) => {
                let [left, right] = [left, right].map(|dict| dict.with_kind(Kind::DictItems));
                self.is_equal(left, right, depth)
            }
            (Kind::BigInt, _) | (_, Kind::BigInt) if left.is_number() && right.is_number() => {
                Ok(self.compare_big_numbers(left, right)? == Some(Ordering::Equal))
            }
            (Kind::Range, Kind::Range) => {
                Ok(self.get_range(left)?.get_identity() == self.get_range(right)?.get_identity())
            }
            _ if is_set_like(left) && is_set_like(right) => {
                Ok(self.get_dict_length(left)? == self.get_dict_length(right)? && self.is_subset(left, right, depth)?)
            }
            _ => Ok(false),
        }
    }

    /// The first pair of unequal items of two lists or tuples.
    fn find_difference(&mut self, left: Value, right: Value, depth: usize) -> Result<Option<(Value, Value)>> {
        let (left, right) = (self.get_item_block(left)?, self.get_item_block(right)?);
        for (left_offset, right_offset) in left.to_range().zip(right.to_range()) {
            self.charge(2)?;
            let (left_item, right_item) = (self.load(left_offset)?, self.load(right_offset)?);
            if !self.is_same_item(left_item, right_item, depth)? {
                return Ok(Some((left_item, right_item)));
            }
        }
        Ok(None)
    }

    pub(crate) fn is_subset(&mut self, left: Value, right: Value, depth: usize) -> Result<bool> {
        let depth = increase_depth(depth)?;
        if self.get_dict_length(left)? > self.get_dict_length(right)? {
            return Ok(false);
        }
        for offset in self.get_entry_block(left)?.to_range().step_by(2) {
            self.charge(2)?;
            let (key, value) = (self.load(offset)?, self.load(offset + 1)?);
            let is_present = match (left.kind(), right.kind()) {
                _ if key == Value::UNBOUND => true,
                (Kind::DictItems, Kind::DictItems) => self.has_entry(right, key, value, depth)?,
                (Kind::DictItems, _) => {
                    let pair = self.new_tuple(&[key, value])?;
                    self.has_member(right, pair, depth)?
                }
                _ => self.has_member(right, key, depth)?,
            };
            if !is_present {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn has_entry(&mut self, dict: Value, key: Value, value: Value, depth: usize) -> Result<bool> {
        self.get_nested_dict_item(dict, key, depth)?.map_or(Ok(false), |found| self.is_same_item(found, value, depth))
    }

    /// `item in container` for a set-like container.
    fn has_member(&mut self, container: Value, item: Value, depth: usize) -> Result<bool> {
        if !container.has_tag(Kind::DictItems) {
            return Ok(self.get_nested_dict_item(container, item, depth)?.is_some());
        }
        if !item.has_tag(Kind::Tuple) || item.to_block().length != 2 {
            return Ok(false);
        }
        let [key, value] = self.read_fields(item)?;
        self.has_entry(container, key, value, depth)
    }

    fn is_ordered(&mut self, operator: CompareOperator, left: Value, right: Value, depth: usize) -> Result<bool> {
        self.charge(2)?;
        if let (Some(left), Some(right)) = (self.get_number(left), self.get_number(right)) {
            return Ok(operator.accepts(left.compare(right)));
        }
        let ordering = match (left.kind(), right.kind()) {
            (Kind::BigInt, _) | (_, Kind::BigInt) if left.is_number() && right.is_number() => {
                return Ok(operator.accepts(self.compare_big_numbers(left, right)?));
            }
            // UTF-8 byte order is code point order.
            (Kind::Str, Kind::Str) | (Kind::Bytes, Kind::Bytes) => {
                self.charge_bytes(left.to_span().length.min(right.to_span().length))?;
                self.get_bytes(left)?.cmp(self.get_bytes(right)?)
            }
            (Kind::List, Kind::List) | (Kind::Tuple, Kind::Tuple) => {
                let depth = increase_depth(depth)?;
                match self.find_difference(left, right, depth)? {
                    Some((left, right)) => return self.is_ordered(operator, left, right, depth),
                    None => self.get_length(left)?.cmp(&self.get_length(right)?),
                }
            }
            _ if is_set_like(left) && is_set_like(right) => {
                let ordering = self.get_dict_length(left)?.cmp(&self.get_dict_length(right)?);
                let (smaller, larger) = if ordering.is_le() { (left, right) } else { (right, left) };
                return Ok(operator.accepts(Some(ordering)) && self.is_subset(smaller, larger, depth)?);
            }
            _ if let Some((left, right)) = self.unwrap_for_ordering(left, right)? => {
                return self.is_ordered(operator, left, right, depth);
            }
            _ if let Some(ordering) = extension::compare_order(self, left, right)? => ordering,
            _ => {
                let (left, right) = (self.get_type_name(left), self.get_type_name(right));
                let symbol = operator.get_ordering_symbol();
                return Err(exception!(
                    TypeError,
                    "'{symbol}' not supported between instances of '{left}' and '{right}'"
                ));
            }
        };
        Ok(operator.accepts(Some(ordering)))
    }

    /// What a set searches for instead of `item`: for an unhashable set, the equal frozenset.
    #[inline]
    pub(crate) fn freeze_search_key(&self, item: Value) -> Result<Value> {
        let set = self.unwrap_instance(item);
        let is_unhashable_set =
            set.has_tag(Kind::Set) && self.find_special(item, "__hash__")?.is_none_or(|method| method == Value::NONE);
        Ok(if is_unhashable_set { set.with_kind(Kind::FrozenSet) } else { item })
    }

    /// `item in container`.
    pub(crate) fn contains(&mut self, container: Value, item: Value) -> Result<bool> {
        match (container.kind(), item.kind()) {
            (Kind::Dict | Kind::DictKeys, _) => Ok(self.get_dict_item(container, item)?.is_some()),
            (Kind::Set | Kind::FrozenSet, _) => self.has_member(container, self.freeze_search_key(item)?, 0),
            (Kind::DictItems, _) => self.has_member(container, item, 0),
            (Kind::List | Kind::Tuple, _) => Ok(self.find_item(container, item, 0..usize::MAX)?.is_some()),
            (Kind::Str, Kind::Str) | (Kind::Bytes, Kind::Bytes) => {
                self.charge(4 + (container.to_span().length + item.to_span().length) / 4)?;
                Ok(match (self.get_bytes(container)?, self.get_bytes(item)?) {
                    (text, [byte]) => text.contains(byte),
                    (text, part) => memchr::memmem::find(text, part).is_some(),
                })
            }
            _ if self.is_object(container) => self.search_object(container, item),
            (Kind::Iterator | Kind::Generator, _) if self.has_classes() => Err(Fault::NeedsFallback.into()),
            (Kind::Str | Kind::Bytes | Kind::Range, Kind::Instance) if self.unwrap_instance(item) != item => {
                self.contains(container, self.unwrap_instance(item))
            }
            (Kind::Str, _) => {
                let name = self.get_type_name(item);
                Err(exception!(TypeError, "'in <string>' requires string as left operand, not {name}"))
            }
            (Kind::Bytes, Kind::Int | Kind::BigInt | Kind::Bool) => {
                let byte = u8::try_from(self.get_int(item)?);
                let byte = byte.map_err(|_| exception!(ValueError, "byte must be in range(0, 256)"))?;
                self.charge_bytes(container.to_span().length)?;
                Ok(self.get_bytes(container)?.contains(&byte))
            }
            (Kind::Bytes, _) => {
                Err(exception!(TypeError, "a bytes-like object is required, not '{}'", self.get_type_name(item)))
            }
            (Kind::Range, Kind::BigInt) => Ok(false),
            (Kind::Range, Kind::Int | Kind::Bool) => {
                Ok(self.get_range(container)?.find_item(self.get_int(item)?).is_some())
            }
            (Kind::Range | Kind::DictValues | Kind::Iterator | Kind::Generator, _) => {
                self.has_matching_item(container, |heap, candidate| heap.is_same_item(candidate, item, 0))
            }
            _ => Err(exception!(TypeError, "argument of type '{}' is not iterable", self.get_type_name(container))),
        }
    }

    /// The first of `indexes` at which a list or tuple holds `item`.
    pub(crate) fn find_item(
        &mut self,
        sequence: Value,
        item: Value,
        indexes: std::ops::Range<usize>,
    ) -> Result<Option<usize>> {
        let items = self.get_item_block(sequence)?;
        for index in indexes.start..indexes.end.min(items.length) {
            self.charge(1)?;
            if self.is_same_item(self.load(items.offset + index)?, item, 0)? {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// A hash that depends on no offset, because hash indexes are part of the state.
    #[inline]
    pub(crate) fn hash_value(&mut self, value: Value) -> Result<u64> {
        match value.to_small_int() {
            Some(int) => Ok(mix_hash(int as u64)),
            None => self.hash_nested_value(value, 0),
        }
    }

    /// [`Self::hash_value`] of an immediate int or a short str, which needs no gas of its own.
    #[inline(always)]
    pub(super) fn hash_simple_key(&self, key: Value) -> Option<u64> {
        if let Some(int) = key.to_small_int() {
            return Some(mix_hash(int as u64));
        }
        (key.has_tag(Kind::Str) && key.to_span().length <= super::FIELD_NAME_BYTES_MAX).then_some(())?;
        self.try_read_span(key.to_span()).map(XxHash3_64::oneshot)
    }

    pub(crate) fn hash_nested_value(&mut self, value: Value, depth: usize) -> Result<u64> {
        self.charge(2)?;
        let key = match value.kind() {
            Kind::Extension => Some(extension::get_hash_key(self, value)?),
            Kind::BigInt => Some(super::get_int_hash_key(&self.get_big_int(value)?)),
            _ => None,
        };
        match key.or(self.get_number(value)) {
            Some(Number::Int(int)) => return Ok(mix_hash(int as u64)),
            Some(Number::Float(float)) if float as i64 as f64 == float => return Ok(mix_hash(float as i64 as u64)),
            Some(Number::Float(float)) => return Ok(mix_hash(float.to_bits())),
            None => {}
        }
        match value.kind() {
            Kind::Str | Kind::Bytes => {
                self.charge_bytes(value.to_span().length)?;
                Ok(XxHash3_64::oneshot(self.get_bytes(value)?))
            }
            Kind::Tuple => value.to_block().to_range().try_fold(1, |hash: u64, offset| {
                Ok(mix_hash(hash.rotate_left(23) ^ self.hash_nested_value(self.load(offset)?, increase_depth(depth)?)?))
            }),
            Kind::FrozenSet => self.collect_entries(value)?.into_iter().try_fold(2, |hash: u64, (key, _)| {
                Ok(hash.wrapping_add(mix_hash(self.hash_nested_value(key, increase_depth(depth)?)?)))
            }),
            Kind::List | Kind::Dict | Kind::Set | Kind::DictKeys | Kind::DictItems => {
                Err(exception!(TypeError, "unhashable type: '{}'", self.get_type_name(value)))
            }
            Kind::Class | Kind::Instance => self.hash_object(value, depth),
            kind if value.is_reference() => Ok(mix_hash(kind as u64)),
            _ => Ok(mix_hash(value.to_payload().into())),
        }
    }
}
