//! The generic execution of one instruction, which defines its semantics.

use smallvec::SmallVec;

use super::GLOBALS_START;
use super::attribute::{find_instance_method, find_method, get_attribute};
use super::native_call::try_call_native;
use crate::builtins::{combine_sets, extend_list};
use crate::bytecode::{
    BinaryOperator, Collection, CompareOperator, ConstantIndex, Instruction, Operand, Register, Window,
};
use crate::classes::{Hook, SubscriptOperation, apply_subscript, involves_object, set_attribute};
use crate::fault::{Fault, Result, exception, new_corruption_error};
use crate::heap::Heap;
use crate::module::{Function, Module};
use crate::objects::ExceptionClass;
use crate::operators::{apply_binary, apply_unary};
use crate::value::{Kind, Value};
use crate::{library, subscript};

/// The cost of leaving the inner loop, besides the unit that it has charged.
const GENERIC_GAS: usize = 2;

/// Executes the instruction at `address`, and returns the next address. Returns `None`, without an effect, if the
/// instruction needs more than its own frame: see `Interpreter::execute_control_instruction`.
#[inline(never)]
pub(super) fn execute_instruction(
    heap: &mut Heap,
    module: &Module,
    function: &Function,
    globals: &mut [Value],
    registers: &mut [Value],
    address: usize,
) -> Result<Option<usize>> {
    heap.charge(GENERIC_GAS)?;
    let read_register = |register: Register| registers[usize::from(register)];
    let read = |operand| read_operand(module, registers, operand);
    let read_window = |window: Window| &registers[window.to_range()];
    let get_name = |name: ConstantIndex| module.constants[usize::from(name)];
    let mut next_address = address + 1;
    let assignment: Option<(Register, Value)> = match function.code.instructions[address] {
        Instruction::Move { destination, source } => Some((destination, read(source))),
        Instruction::Clear { register } => Some((register, Value::UNBOUND)),
        Instruction::CheckBound { register, name } => {
            read_register(register).to_option().ok_or_else(|| new_unbound_error(heap, get_name(name), false))?;
            None
        }
        Instruction::LoadGlobal { destination, global } => {
            let (value, name) =
                (globals[GLOBALS_START + usize::from(global)], &module.global_names[usize::from(global)]);
            Some((destination, value.to_option().ok_or_else(|| exception!(NameError, "name '{name}' is not defined"))?))
        }
        Instruction::StoreGlobal { global, source } => {
            globals[GLOBALS_START + usize::from(global)] = read(source);
            None
        }
        Instruction::MakeCell { register } => {
            Some((register, heap.new_object(Kind::Cell, &[read_register(register)])?))
        }
        Instruction::LoadCell { destination, cell, name } => {
            let [value] = heap.read_fields(expect_kind(read_register(cell), Kind::Cell)?)?;
            let capture_index = usize::from(cell).wrapping_sub(function.signature.get_slot_count());
            let is_captured = capture_index < function.code.capture_count.into();
            Some((destination, value.to_option().ok_or_else(|| new_unbound_error(heap, get_name(name), is_captured))?))
        }
        Instruction::StoreCell { cell, source } => {
            heap.store_field(expect_kind(read_register(cell), Kind::Cell)?, 0, read(source)).map(|()| None)?
        }
        Instruction::MakeFunction { destination, function, values } => {
            let mut fields = SmallVec::<[Value; 8]>::from_slice(&[Value::from_usize(function.into())]);
            fields.extend_from_slice(read_window(values));
            Some((destination, heap.new_object(Kind::Closure, &fields)?))
        }
        Instruction::Unary { operator, destination, source } => {
            Some((destination, apply_unary(heap, operator, read(source))?))
        }
        Instruction::Binary { operator, in_place, destination, left, right } => {
            Some((destination, apply_binary(heap, operator, in_place, read(left), read(right))?))
        }
        Instruction::Compare { operator, destination, left, right } => {
            // Library code, at line 0, uses `is` on timezones only as a shortcut for `==`.
            if matches!(operator, CompareOperator::Is | CompareOperator::IsNot) && function.code.lines[address] != 0 {
                library::extension::check_identity(heap, read(left), read(right))?;
            }
            Some((destination, Value::from_bool(heap.compare(operator, read(left), read(right))?)))
        }
        Instruction::Build { collection, destination, items } => {
            Some((destination, build_collection(heap, collection, read_window(items))?))
        }
        Instruction::Append { collection, item } => {
            match read_register(collection) {
                set if set.has_tag(Kind::Set) => heap.add_set_item(set, read(item))?,
                list => heap.append_item(expect_kind(list, Kind::List)?, read(item))?,
            }
            None
        }
        Instruction::Extend { collection, source, reject_duplicates } => {
            extend_collection(heap, read_register(collection), read(source), reject_duplicates).map(|()| None)?
        }
        Instruction::Unpack { targets, source, starred } => {
            let source = read(source);
            subscript::unpack(heap, source, starred.map(usize::from), &mut registers[targets.to_range()])
                .map(|()| None)?
        }
        Instruction::GetItem { destination, object, key } if involves_object(heap, read(object), read(key)) => {
            Some((destination, apply_subscript(heap, SubscriptOperation::Get, [read(object), read(key), Value::NONE])?))
        }
        Instruction::SetItem { object, key, source } if involves_object(heap, read_register(object), read(key)) => {
            apply_subscript(heap, SubscriptOperation::Set, [read_register(object), read(key), read(source)])
                .map(|_| None)?
        }
        Instruction::DeleteItem { object, key } if involves_object(heap, read_register(object), read(key)) => {
            apply_subscript(heap, SubscriptOperation::Delete, [read_register(object), read(key), Value::NONE])
                .map(|_| None)?
        }
        Instruction::GetSlice { object, start, stop, step, .. } if heap.is_object(read(object)) => {
            return Err(delegate_slice(
                heap,
                SubscriptOperation::Get,
                read(object),
                [start, stop, step].map(read),
                Value::NONE,
            ));
        }
        Instruction::SetSlice { object, start, stop, step, source } if heap.is_object(read_register(object)) => {
            return Err(delegate_slice(
                heap,
                SubscriptOperation::Set,
                read_register(object),
                [start, stop, step].map(read),
                read(source),
            ));
        }
        Instruction::DeleteSlice { object, start, stop, step } if heap.is_object(read_register(object)) => {
            return Err(delegate_slice(
                heap,
                SubscriptOperation::Delete,
                read_register(object),
                [start, stop, step].map(read),
                Value::NONE,
            ));
        }
        Instruction::GetItem { destination, object, key } => {
            Some((destination, subscript::get_item(heap, read(object), read(key))?))
        }
        Instruction::SetItem { object, key, source } => {
            subscript::set_item(heap, read_register(object), read(key), read(source)).map(|()| None)?
        }
        Instruction::DeleteItem { object, key } => {
            subscript::delete_item(heap, read_register(object), read(key)).map(|()| None)?
        }
        Instruction::GetSlice { destination, object, start, stop, step } => {
            Some((destination, subscript::get_slice(heap, read(object), [read(start), read(stop), read(step)])?))
        }
        Instruction::SetSlice { object, start, stop, step, source } => {
            subscript::set_slice(heap, read_register(object), [start, stop, step].map(read), read(source))
                .map(|()| None)?
        }
        Instruction::DeleteSlice { object, start, stop, step } => {
            subscript::delete_slice(heap, read_register(object), [start, stop, step].map(read)).map(|()| None)?
        }
        Instruction::GetAttribute { destination, object, name } => {
            Some((destination, get_attribute(heap, module, read(object), name)?))
        }
        Instruction::CheckAttribute { object, name } => match find_method(heap, module, read(object), name) {
            Err(fault) if !matches!(*fault, Fault::TailCall(_)) => return Err(fault),
            _ => None,
        },
        Instruction::SetAttribute { object, name, source }
            if heap.try_set_attribute(read(object), get_name(name), read(source))?.is_some() =>
        {
            None
        }
        Instruction::SetAttribute { object, name, source } => {
            set_attribute(heap, read(object), get_name(name), Some(read(source))).map(|()| None)?
        }
        Instruction::DeleteAttribute { object, name } => {
            set_attribute(heap, read(object), get_name(name), None).map(|()| None)?
        }
        Instruction::Receive { destination } => Some((destination, Value::NONE)),
        Instruction::Format { destination, source, conversion, specification } => {
            let specification = expect_kind(read(specification), Kind::Str)?;
            Some((destination, library::format_field(heap, read(source), conversion, specification)?))
        }
        Instruction::Concatenate { destination, parts } => {
            heap.charge(2 * usize::from(parts.count))?;
            read_window(parts).iter().try_for_each(|part| expect_kind(*part, Kind::Str).map(drop))?;
            Some((destination, heap.concatenate_text(Kind::Str, read_window(parts))?))
        }
        Instruction::Jump { target } => {
            next_address = target as usize;
            None
        }
        Instruction::JumpIf { condition, expected, target } => {
            if heap.is_truthy(read(condition))? == expected {
                next_address = target as usize;
            }
            None
        }
        Instruction::GetIterator { destination, source } => Some((destination, heap.get_iterator(read(source))?)),
        Instruction::ForNext { destination, iterator, exit } => {
            let iterator = read_register(iterator);
            if heap.is_pending_generator(iterator)? {
                return Ok(None);
            }
            let item = heap.advance_iterator(iterator)?;
            if item.is_none() {
                next_address = exit as usize;
            }
            item.map(|item| (destination, item))
        }
        Instruction::Call { destination, callee, arguments, keywords: None } if read(callee).has_tag(Kind::Builtin) => {
            let builtin = module.registry.get_builtin(read(callee)).ok_or_else(new_corruption_error)?;
            let Some(result) = try_call_native(heap, module, builtin, None, read_window(arguments))? else {
                return Ok(None);
            };
            Some((destination, result))
        }
        Instruction::CallMethod { destination, receiver, name, arguments, keywords: None } => {
            let receiver = read(receiver);
            let Some(method) = find_instance_method(heap, module, receiver, name) else { return Ok(None) };
            let Some(result) = try_call_native(heap, module, method, Some(receiver), read_window(arguments))? else {
                return Ok(None);
            };
            Some((destination, result))
        }
        Instruction::Call { .. }
        | Instruction::CallMethod { .. }
        | Instruction::CallStarred { .. }
        | Instruction::Return { .. }
        | Instruction::Yield { .. } => return Ok(None),
        Instruction::Raise { source: exception } => {
            return Err(Fault::Raised(instantiate_exception(heap, read(exception))?).into());
        }
        Instruction::Reraise { exception } => {
            return Err(Fault::Raised(expect_kind(read_register(exception), Kind::Exception)?).into());
        }
        Instruction::MatchException { destination, exception, classes } => {
            Some((destination, Value::from_bool(matches_exception(heap, read_register(exception), read(classes))?)))
        }
    };
    if let Some((destination, value)) = assignment {
        registers[usize::from(destination)] = value;
    }
    Ok(Some(next_address))
}

#[inline]
pub(super) fn read_operand(module: &Module, registers: &[Value], operand: Operand) -> Value {
    match operand {
        Operand::Register(register) => registers[usize::from(register)],
        Operand::Constant(index) => module.constants[usize::from(index)],
    }
}

/// Checks an operand whose kind the compiler guarantees.
pub(super) fn expect_kind(value: Value, kind: Kind) -> Result<Value> {
    if value.has_tag(kind) { Ok(value) } else { Err(new_corruption_error()) }
}

#[cold]
fn new_unbound_error(heap: &Heap, name: Value, is_captured: bool) -> Box<Fault> {
    const PROBLEM: &str = "where it is not associated with a value";
    match heap.get_str(name) {
        Ok(name) if is_captured => {
            exception!(NameError, "cannot access free variable '{name}' {PROBLEM} in enclosing scope")
        }
        Ok(name) => exception!(UnboundLocalError, "cannot access local variable '{name}' {PROBLEM}"),
        Err(fault) => fault,
    }
}

#[cold]
fn delegate_slice(
    heap: &Heap,
    operation: SubscriptOperation,
    object: Value,
    [start, stop, step]: [Value; 3],
    value: Value,
) -> Box<Fault> {
    heap.build_hook_call(Hook::Slice, &[object, Value::from_usize(operation as usize), start, stop, step, value])
        .into_tail_call()
}

#[inline(never)]
pub(super) fn build_collection(heap: &mut Heap, collection: Collection, items: &[Value]) -> Result<Value> {
    match collection {
        Collection::List => heap.new_list(items),
        Collection::Tuple => heap.new_tuple(items),
        Collection::Set => {
            let set = heap.new_table(Kind::Set, items.len())?;
            items.iter().try_for_each(|item| heap.add_set_item(set, *item)).map(|()| set)
        }
        Collection::Dict => heap.new_dict(items),
    }
}

fn extend_collection(heap: &mut Heap, collection: Value, source: Value, reject_duplicates: bool) -> Result<()> {
    match collection.kind() {
        _ if heap.is_object(source) => {
            // The class runtime may copy the entries one by one.
            heap.merge_dict_etags(collection, source)?;
            Err(Fault::NeedsFallback.into())
        }
        Kind::Set if heap.has_classes() && super::delegation::is_iterator(source) => Err(Fault::NeedsFallback.into()),
        Kind::List => extend_list(heap, collection, source),
        Kind::Set => combine_sets(heap, BinaryOperator::Or, true, collection, &[source]).map(drop),
        _ if !source.has_tag(Kind::Dict) => {
            Err(exception!(TypeError, "'{}' object is not a mapping", heap.get_type_name(source)))
        }
        _ => {
            let dict = expect_kind(collection, Kind::Dict)?;
            heap.merge_etags(dict, source)?;
            for (key, value) in heap.collect_entries(source)? {
                if reject_duplicates && heap.get_dict_item(dict, key)?.is_some() {
                    return Err(exception!(
                        TypeError,
                        "got multiple values for keyword argument '{}'",
                        heap.get_str(key)?
                    ));
                }
                heap.set_dict_item(dict, key, value)?;
            }
            Ok(())
        }
    }
}

fn instantiate_exception(heap: &mut Heap, exception: Value) -> Result<Value> {
    match exception.kind() {
        Kind::Exception => Ok(exception),
        Kind::ExceptionClass => heap.new_exception(exception, &[]),
        Kind::Class if is_exception_class(heap, exception) => {
            Err(heap.build_hook_call(Hook::Raise, &[exception]).into_tail_call())
        }
        _ => Err(exception!(TypeError, "exceptions must derive from BaseException")),
    }
}

fn is_exception_class(heap: &Heap, class: Value) -> bool {
    class.has_tag(Kind::ExceptionClass)
        || (class.has_tag(Kind::Class)
            && heap.inherits_from(class, ExceptionClass::BaseException.to_value()).unwrap_or(true))
}

fn matches_exception(heap: &Heap, exception: Value, classes: Value) -> Result<bool> {
    let (class, _) = heap.get_exception_parts(expect_kind(exception, Kind::Exception)?)?;
    let classes =
        if classes.has_tag(Kind::Tuple) { heap.read(classes.to_block())? } else { std::slice::from_ref(&classes) };
    heap.charge(classes.len())?;
    if !classes.iter().all(|class| is_exception_class(heap, *class)) {
        return Err(exception!(TypeError, "catching classes that do not inherit from BaseException is not allowed"));
    }
    classes.iter().try_fold(false, |is_match, ancestor| Ok(is_match || heap.is_subclass(class, *ancestor)?))
}
