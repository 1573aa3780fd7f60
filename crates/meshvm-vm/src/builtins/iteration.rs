//! The builtins that create or consume iterators, and `range`.

use std::ops::ControlFlow;

use crate::bytecode::{BinaryOperator, CompareOperator};
use crate::fault::{Fault, Result, exception, new_big_int_error};
use crate::heap::Heap;
use crate::native::{Arguments, Native};
use crate::objects::{ExceptionClass, IntRange, IteratorMode};
use crate::operators::apply_binary;
use crate::subscript::get_slice;
use crate::value::{Kind, Value};

pub(super) const NATIVES: &[Native] = &[
    Native::new("range", "start, stop=, step=, /", new_range),
    Native::new("range.start", "@property", |heap, &[range, ..]| heap.new_int(heap.get_range(range)?.start)),
    Native::new("range.stop", "@property", |heap, &[range, ..]| heap.new_int(heap.get_range(range)?.stop)),
    Native::new("range.step", "@property", |heap, &[range, ..]| heap.new_int(heap.get_range(range)?.step)),
    Native::new("range.count", "self, value, /", |heap, &[range, item, ..]| {
        Ok(Value::from_usize(heap.contains(range, item)?.into()))
    }),
    Native::new("range.index", "self, value, /", |heap, &[range, item, ..]| {
        if !heap.contains(range, item)? {
            return Err(match item.kind() {
                Kind::Int => exception!(ValueError, "{} is not in range", heap.get_int(item)?),
                _ => exception!(ValueError, "sequence.index(x): x not in sequence"),
            });
        }
        let item = if item.kind() == Kind::Float { heap.get_float(item)? as i64 } else { heap.get_int(item)? };
        let index = heap.get_range(range)?.find_item(item).unwrap_or_default();
        heap.new_int(index.try_into().map_err(|_| new_big_int_error())?)
    }),
    Native::new("iter", "iterable, sentinel=, /", |heap, &[iterable, sentinel, ..]| {
        if sentinel == Value::UNBOUND { heap.get_iterator(iterable) } else { Err(Fault::NeedsFallback.into()) }
    }),
    Native::new("next", "iterator, default=, /", |heap, &[iterator, default, ..]| {
        let item = heap.advance_iterator(iterator)?.or(default.to_option());
        item.ok_or_else(|| heap.raise(ExceptionClass::StopIteration, &[]))
    }),
    Native::new("enumerate", "iterable, start=", new_enumerate),
    Native::new("zip", "*iterables, strict=", new_zip),
    Native::new("reversed", "sequence, /", new_reversed),
    Native::new("any", "iterable, /", |heap, &[iterable, ..]| Ok(Value::from_bool(find_truth(heap, iterable, true)?))),
    Native::new("all", "iterable, /", |heap, &[iterable, ..]| {
        Ok(Value::from_bool(!find_truth(heap, iterable, false)?))
    }),
    Native::new("sum", "iterable, /, start=", compute_sum),
    Native::new("min", "*args, key=, default=", |heap, arguments| {
        find_extreme(heap, "min", CompareOperator::Less, arguments)
    }),
    Native::new("max", "*args, key=, default=", |heap, arguments| {
        find_extreme(heap, "max", CompareOperator::Greater, arguments)
    }),
];

fn new_range(heap: &mut Heap, &[first, second, step, ..]: &Arguments) -> Result<Value> {
    let (start, stop) = if second == Value::UNBOUND { (Value::ZERO, first) } else { (first, second) };
    let range = IntRange { start: heap.get_int(start)?, stop: heap.get_int(stop)?, step: heap.get_int_or(step, 1)? };
    if range.step == 0 {
        return Err(exception!(ValueError, "range() arg 3 must not be zero"));
    }
    heap.new_range(range)
}

fn new_enumerate(heap: &mut Heap, &[iterable, start, ..]: &Arguments) -> Result<Value> {
    heap.require_drained(&[iterable])?;
    let (start, iterator) = (heap.new_int(heap.get_int_or(start, 0)?)?, heap.get_iterator(iterable)?);
    heap.new_iterator(IteratorMode::Enumerate, iterator, start, Value::ZERO)
}

fn new_zip(heap: &mut Heap, &[strict, iterables, ..]: &Arguments) -> Result<Value> {
    heap.require_drained(heap.read(iterables.to_block())?)?;
    for offset in iterables.to_block().to_range() {
        let iterator = heap.get_iterator(heap.load(offset)?)?;
        heap.store(offset, iterator)?;
    }
    heap.new_iterator(IteratorMode::Zip, iterables, Value::ZERO, Value::from_bool(heap.is_truthy(strict)?))
}

fn new_reversed(heap: &mut Heap, &[sequence, ..]: &Arguments) -> Result<Value> {
    match sequence.kind() {
        Kind::List | Kind::Tuple => {
            let length = Value::from_usize(heap.get_item_block(sequence)?.length);
            heap.new_iterator(IteratorMode::ReversedSequence, sequence, length, Value::ZERO)
        }
        Kind::Str | Kind::Bytes => {
            let step = heap.new_int(-1)?;
            let reversed = get_slice(heap, sequence, [Value::NONE, Value::NONE, step])?;
            heap.get_iterator(reversed)
        }
        Kind::Range => {
            let range = heap.get_range(sequence)?;
            let length = range.get_length();
            heap.new_range_iterator(range.get_item(length.wrapping_sub(1)), length, range.step.wrapping_neg())
        }
        Kind::Dict | Kind::DictKeys | Kind::DictValues | Kind::DictItems => {
            let end = Value::from_usize(heap.get_entry_block(sequence)?.length / 2);
            heap.new_table_iterator(IteratorMode::ReversedTable, sequence, end)
        }
        _ => Err(exception!(TypeError, "'{}' object is not reversible", heap.get_type_name(sequence))),
    }
}

/// Whether the truth value of some item is `expected`.
fn find_truth(heap: &mut Heap, iterable: Value, expected: bool) -> Result<bool> {
    heap.has_matching_item(iterable, |heap, item| Ok(heap.is_truthy(item)? == expected))
}

fn compute_sum(heap: &mut Heap, &[iterable, start, ..]: &Arguments) -> Result<Value> {
    let iterator = heap.get_iterator(iterable)?;
    let total = start.to_option().unwrap_or(Value::ZERO);
    match total.kind() {
        Kind::Str => return Err(exception!(TypeError, "sum() can't sum strings [use ''.join(seq) instead]")),
        Kind::Bytes => return Err(exception!(TypeError, "sum() can't sum bytes [use b''.join(seq) instead]")),
        _ => {}
    }
    heap.fold_items(iterator, total, |heap, total, item| {
        Ok(ControlFlow::Continue(match total.to_doubled_ints(item).and_then(|(total, item)| total.checked_add(item)) {
            Some(doubled) => Value::from_doubled_int(doubled),
            None => apply_binary(heap, BinaryOperator::Add, false, total, item)?,
        }))
    })
}

fn find_extreme(
    heap: &mut Heap,
    name: &str,
    operator: CompareOperator,
    &[key, default, values, ..]: &Arguments,
) -> Result<Value> {
    let iterable = match heap.read(values.to_block())? {
        [] => return Err(exception!(TypeError, "{name} expected at least 1 argument, got 0")),
        [iterable] => *iterable,
        _ if default == Value::UNBOUND => values,
        _ => {
            return Err(exception!(
                TypeError,
                "Cannot specify a default for {name}() with multiple positional arguments"
            ));
        }
    };
    if !key.is_missing_or_none() {
        return Err(Fault::NeedsFallback.into());
    }
    if let [first, second] = *heap.read(values.to_block())? {
        return Ok(if heap.compare(operator, second, first)? { second } else { first });
    }
    let iterator = heap.get_iterator(iterable)?;
    let Some(first) = heap.advance_iterator(iterator)? else {
        return default.to_option().ok_or_else(|| exception!(ValueError, "{name}() arg is an empty sequence"));
    };
    heap.fold_items(iterator, first, |heap, extreme, item| {
        Ok(ControlFlow::Continue(if heap.compare(operator, item, extreme)? { item } else { extreme }))
    })
}
