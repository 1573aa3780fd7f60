//! The constructor and methods of `dict`.

use std::ops::ControlFlow;

use crate::fault::{Fault, Result, exception, unsupported};
use crate::heap::Heap;
use crate::native::{Arguments, Native};
use crate::objects::ExceptionClass;
use crate::value::{Kind, Value};

pub(super) const NATIVES: &[Native] = &[
    Native::new("dict", "iterable=, /, **kwargs", |heap, &[source, keywords, ..]| {
        if source == Value::UNBOUND {
            return Ok(keywords);
        }
        let dict = heap.new_table(Kind::Dict, 0)?;
        update_from_arguments(heap, dict, source, keywords).map(|()| dict)
    }),
    Native::new("dict.clear", "self, /", clear_table),
    Native::new("dict.copy", "self, /", |heap, &[dict, ..]| heap.copy_table(Kind::Dict, dict)),
    Native::new("dict.fromkeys", "iterable, value=, /", |heap, &[keys, value, ..]| {
        let (keys, dict) = (heap.collect_items(keys)?, heap.new_table(Kind::Dict, 0)?);
        keys.into_iter().try_for_each(|key| heap.set_dict_item(dict, key, or_none(value))).map(|()| dict)
    }),
    Native::new("dict.get", "self, key, default=, /", |heap, &[dict, key, default, ..]| {
        Ok(heap.get_dict_item(dict, key)?.unwrap_or(or_none(default)))
    }),
    Native::new("dict.items", "self, /", |_, &[dict, ..]| Ok(dict.with_kind(Kind::DictItems))),
    Native::new("dict.keys", "self, /", |_, &[dict, ..]| Ok(dict.with_kind(Kind::DictKeys))),
    Native::new("dict.values", "self, /", |_, &[dict, ..]| Ok(dict.with_kind(Kind::DictValues))),
    Native::new("dict.pop", "self, key, default=, /", |heap, &[dict, key, default, ..]| {
        // An empty dict does not hash the key.
        let value = if heap.get_dict_length(dict)? == 0 { None } else { heap.remove_dict_item(dict, key)? };
        let value = value.or(default.to_option());
        value.ok_or_else(|| heap.raise(ExceptionClass::KeyError, &[key]))
    }),
    Native::new("dict.popitem", "self, /", |heap, &[dict, ..]| {
        let entry = heap.pop_last_entry(dict)?.ok_or_else(|| exception!(KeyError, "popitem(): dictionary is empty"))?;
        heap.new_tuple(&[entry.0, entry.1])
    }),
    Native::new("dict.setdefault", "self, key, default=, /", |heap, &[dict, key, default, ..]| {
        let existing = heap.get_dict_item(dict, key)?;
        existing.map_or_else(|| heap.set_dict_item(dict, key, or_none(default)).map(|()| or_none(default)), Ok)
    }),
    Native::new("dict.update", "self, other=, /, **kwargs", |heap, &[dict, source, keywords, ..]| {
        update_from_arguments(heap, dict, source, keywords).map(|()| Value::NONE)
    }),
];

fn or_none(value: Value) -> Value {
    value.to_option().unwrap_or(Value::NONE)
}

pub(super) fn clear_table(heap: &mut Heap, &[table, ..]: &Arguments) -> Result<Value> {
    let empty = heap.new_table(table.kind(), 0)?;
    heap.move_table(empty, table).map(|()| Value::NONE)
}

fn update_from_arguments(heap: &mut Heap, dict: Value, source: Value, keywords: Value) -> Result<()> {
    if source != Value::UNBOUND {
        update_dict(heap, dict, source)?;
    }
    update_dict(heap, dict, keywords)
}

/// `dict.update(source)`, where `source` is a dict or an iterable of pairs.
pub(crate) fn update_dict(heap: &mut Heap, dict: Value, source: Value) -> Result<()> {
    let source = match heap.unwrap_instance(source) {
        value if !heap.is_object(value) && !heap.has_any_special(source, &["__iter__", "__getitem__"])? => value,
        _ => return Err(Fault::NeedsFallback.into()),
    };
    if source.has_tag(Kind::DictItems) {
        heap.remove_replaced_etags(dict, source)?;
    } else if source.has_tag(Kind::Dict) {
        heap.merge_etags(dict, source)?;
        return heap
            .collect_entries(source)?
            .into_iter()
            .try_for_each(|(key, value)| heap.set_dict_item(dict, key, value));
    }
    let mut index = 0;
    let insert_pair = |heap: &mut Heap, dict, pair: Value| {
        // A special method of a key restarts the update, which could not read this pair again.
        if heap.has_classes() && matches!(pair.kind(), Kind::Iterator | Kind::Generator) {
            return Err(Fault::NeedsFallback.into());
        }
        let items = heap.collect_items(pair).map_err(|fault| match *fault {
            Fault::PendingGenerator(_) => {
                unsupported!("dictionary update sequence element #{index} is a generator; use a tuple")
            }
            Fault::Exception { class: ExceptionClass::TypeError, .. } => {
                exception!(TypeError, "cannot convert dictionary update sequence element #{index} to a sequence")
            }
            _ => fault,
        })?;
        let [key, value] = items[..] else {
            let length = items.len();
            return Err(exception!(
                ValueError,
                "dictionary update sequence element #{index} has length {length}; 2 is required"
            ));
        };
        heap.set_dict_item(dict, key, value)?;
        index += 1;
        Ok(ControlFlow::Continue(dict))
    };
    heap.fold_items(source, dict, insert_pair).map(drop)
}
