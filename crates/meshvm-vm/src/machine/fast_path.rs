//! The inner loop of the interpreter, which executes [`Operation`](crate::module::specialize::Operation)s.

use super::attribute::find_instance_method;
use super::instruction::{build_collection, execute_instruction};
use super::native_call::try_call_native;
use super::{FRAME_HEADER_LENGTH, Frame, GLOBALS_START, Interpreter, WINDOW_LENGTH};
use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::limits::CALL_DEPTH_MAX;
use crate::module::Module;
use crate::module::specialize::{COLLECTIONS, IF_EQUAL, IF_GREATER, IF_LESS, Opcode};
use crate::objects::{FIELD_SEARCH_GAS, IteratorMode, are_bytes_equal};
use crate::subscript::resolve_index;
use crate::value::{Kind, Value, copy_values};

/// The longest strs that are compared for the cost of one instruction.
const FREE_COMPARISON_BYTES_MAX: usize = 64;

/// The number of slots that a call clears without a loop.
const SMALL_FRAME_LENGTH: usize = 16;

pub(super) enum Exit {
    /// The current instruction is paid for, and changes the call stack or needs the host.
    Control,
    HeapFull,
    SliceEnd,
}

/// Applies `on_ints` to the doubled values of two immediate ints, or `on_floats` to other immediate numbers.
#[inline(always)]
fn compute(
    left: Value,
    right: Value,
    on_ints: impl FnOnce(i64, i64) -> Option<i64>,
    on_floats: impl FnOnce(f64, f64) -> Option<f64>,
) -> Option<Value> {
    match left.to_doubled_ints(right) {
        Some((left, right)) => on_ints(left, right).map(Value::from_doubled_int),
        None => Value::from_immediate_float(on_floats(to_exact_float(left)?, to_exact_float(right)?)?),
    }
}

#[inline(always)]
fn compute_ints(left: Value, right: Value, on_ints: impl FnOnce(i64, i64) -> Option<i64>) -> Option<Value> {
    left.to_doubled_ints(right).and_then(|(left, right)| on_ints(left, right)).map(Value::from_doubled_int)
}

/// The value of an immediate float, which is never NaN, or of an int that converts without rounding.
#[inline(always)]
fn to_exact_float(value: Value) -> Option<f64> {
    let convert_int = || value.to_small_int().filter(|int| int.unsigned_abs() < 1 << 53).map(|int| int as f64);
    value.to_immediate_float().or_else(convert_int)
}

#[inline(always)]
fn get_ordering_bit<T: PartialOrd>((left, right): (T, T)) -> u8 {
    if left < right {
        IF_LESS
    } else if left > right {
        IF_GREATER
    } else {
        IF_EQUAL
    }
}

#[inline(always)]
fn test_equality(heap: &Heap, left: Value, right: Value) -> Option<bool> {
    if left.to_doubled_ints(right).is_some() {
        return Some(left == right);
    }
    if !left.has_tag(Kind::Str) || !right.has_tag(Kind::Str) {
        return None;
    }
    let (left, right) = (left.to_span(), right.to_span());
    if left.length != right.length {
        return Some(false);
    }
    (left.length <= FREE_COMPARISON_BYTES_MAX).then_some(())?;
    Some(are_bytes_equal(heap.try_read_span(left)?, heap.try_read_span(right)?))
}

#[inline(always)]
fn test_truth(heap: &Heap, value: Value) -> Option<bool> {
    match value {
        Value::TRUE => Some(true),
        Value::FALSE | Value::NONE | Value::ZERO => Some(false),
        _ if value.to_small_int().is_some() => Some(true),
        _ if value.has_tag(Kind::Str) => Some(value.to_span().length != 0),
        _ => heap.try_get_item_block(value).map(|items| items.length != 0),
    }
}

/// The heap offset of `sequence[index]`.
#[inline(always)]
fn locate_item(heap: &Heap, sequence: Value, index: Value) -> Option<usize> {
    let items = heap.try_get_item_block(sequence)?;
    Some(items.offset + resolve_index(index.to_small_int()?, items.length)?)
}

/// The function index and the closure values of a bytecode function.
#[inline(always)]
pub(super) fn get_callee(heap: &Heap, callee: Value) -> Option<(usize, &[Value])> {
    if callee.has_tag(Kind::Function) {
        return Some((callee.to_payload() as usize, &[]));
    }
    let fields = heap.words.get(callee.to_block().to_range()).filter(|_| callee.has_tag(Kind::Closure))?;
    fields.split_first().map(|(index, values)| (index.to_usize(), values))
}

impl Interpreter {
    /// Executes operations until the remaining gas is down to `slice_end` or another [`Exit`] occurs.
    #[inline(never)]
    pub(super) fn run_fast_paths(&mut self, module: &Module, slice_end: u64) -> Result<Exit> {
        let Self { heap, stack, frames, collection_threshold, .. } = self;
        let mut slice_gas = heap.gas_remaining.get() as i64 - slice_end as i64;
        let mut frame = *frames.last().ok_or_else(new_corruption_error)?;
        let mut address = frame.address;
        let exit = 'frames: loop {
            let function = &module.functions[frame.function];
            let operations = function.operations.as_slice();
            let (globals, window) = stack.split_at_mut(frame.base);
            let registers: &mut [Value; WINDOW_LENGTH] = window.first_chunk_mut().ok_or_else(new_corruption_error)?;
            /// Calls a heap method that charges gas, and may fail or allocate. `check_heap!` has to follow.
            macro_rules! call_heap {
                ($call:expr) => {{
                    heap.gas_remaining.set(slice_end.wrapping_add_signed(slice_gas));
                    let result = $call;
                    slice_gas = heap.gas_remaining.get() as i64 - slice_end as i64;
                    match result {
                        Ok(value) => value,
                        Err(fault) => break 'frames Err(fault),
                    }
                }};
            }
            macro_rules! check_heap {
                () => {
                    if heap.words.len() > *collection_threshold {
                        break 'frames Ok(Exit::HeapFull);
                    }
                };
            }
            'operations: loop {
                if slice_gas <= 0 {
                    break 'frames Ok(Exit::SliceEnd);
                }
                slice_gas -= 1;
                let operation = &operations[address];
                macro_rules! left {
                    () => {
                        registers[usize::from(operation.left)]
                    };
                }
                macro_rules! right {
                    () => {
                        if operation.constant == Value::UNBOUND {
                            registers[usize::from(operation.right)]
                        } else {
                            operation.constant
                        }
                    };
                }
                /// Unwraps an option, or leaves the instruction to the generic path.
                macro_rules! require {
                    ($option:expr) => {
                        match $option {
                            Some(value) => value,
                            None => break 'operations,
                        }
                    };
                }
                macro_rules! assign {
                    ($option:expr) => {{
                        registers[usize::from(operation.destination)] = require!($option);
                        address += 1;
                    }};
                }
                macro_rules! branch {
                    ($condition:expr) => {
                        address = usize::from(if $condition { operation.target } else { operation.next })
                    };
                }
                /// Enters `callee` with the array `receivers` before the arguments of the operation.
                macro_rules! call_function {
                    ($callee:expr, $receivers:expr) => {{
                        let receivers: &[Value] = &$receivers;
                        let (callee_index, captures) = require!(get_callee(heap, $callee));
                        let (callee, argument_count) =
                            (require!(module.functions.get(callee_index)), usize::from(operation.target));
                        let is_plain = callee.plain_argument_count == receivers.len() + argument_count
                            && callee.closure_length == captures.len();
                        require!((is_plain && frames.len() < CALL_DEPTH_MAX).then_some(()));
                        let base = frame.base + function.register_count + FRAME_HEADER_LENGTH;
                        if stack.len() < base + WINDOW_LENGTH {
                            stack.resize(base + WINDOW_LENGTH, Value::UNBOUND);
                        }
                        let (caller_slots, slots) = stack[frame.base..].split_at_mut(function.register_count);
                        if callee.register_count <= SMALL_FRAME_LENGTH - FRAME_HEADER_LENGTH {
                            slots[..SMALL_FRAME_LENGTH].fill(Value::UNBOUND);
                        } else {
                            call_heap!(heap.charge(callee.register_count / 4));
                            slots[..FRAME_HEADER_LENGTH + callee.register_count].fill(Value::UNBOUND);
                        }
                        copy_values(&mut slots[FRAME_HEADER_LENGTH..], receivers);
                        let slots = &mut slots[FRAME_HEADER_LENGTH + receivers.len()..];
                        copy_values(slots, &caller_slots[operation.left.into()..][..argument_count]);
                        copy_values(&mut slots[argument_count..], captures);
                        let depth = frames.len();
                        let caller = &mut frames[depth - 1];
                        (caller.address, caller.result_register) = (address, operation.destination.into());
                        (frame, address) = (Frame { function: callee_index, address: 0, base, result_register: 0 }, 0);
                        frames.push(frame);
                        continue 'frames;
                    }};
                }
                match operation.opcode {
                    Opcode::Generic => break 'operations,
                    Opcode::Move => assign!(Some(right!())),
                    Opcode::LoadGlobal => assign!(globals[GLOBALS_START + usize::from(operation.target)].to_option()),
                    Opcode::StoreGlobal => {
                        globals[GLOBALS_START + usize::from(operation.target)] = right!();
                        address += 1;
                    }
                    Opcode::LoadCell => {
                        let cell = require!(left!().has_tag(Kind::Cell).then_some(left!()));
                        assign!(heap.try_read_fields(cell).and_then(|[value]| value.to_option()));
                    }
                    Opcode::CheckBound => {
                        require!(left!().to_option());
                        address += 1;
                    }
                    Opcode::CheckKind => {
                        require!((left!().kind() == operation.constant.kind()).then_some(()));
                        address += 1;
                    }
                    Opcode::Negate => assign!(compute(left!(), Value::ZERO, |a, _| a.checked_neg(), |a, _| Some(-a))),
                    Opcode::Add => assign!(compute(left!(), right!(), i64::checked_add, |a, b| Some(a + b))),
                    Opcode::Subtract => assign!(compute(left!(), right!(), i64::checked_sub, |a, b| Some(a - b))),
                    Opcode::SubtractFrom => assign!(compute(right!(), left!(), i64::checked_sub, |a, b| Some(a - b))),
                    Opcode::Multiply => {
                        assign!(compute(left!(), right!(), |a, b| a.checked_mul(b >> 1), |a, b| Some(a * b)))
                    }
                    Opcode::Divide => {
                        // A division by zero yields an infinity or NaN, neither of which is immediate.
                        let quotient = require!(to_exact_float(left!())) / require!(to_exact_float(right!()));
                        assign!(Value::from_immediate_float(quotient));
                    }
                    Opcode::FloorDivide => {
                        assign!(compute_ints(left!(), right!(), |a, b| (b > 0).then(|| a.div_euclid(b) * 2)))
                    }
                    Opcode::Modulo => assign!(compute_ints(left!(), right!(), |a, b| (b > 0).then(|| a.rem_euclid(b)))),
                    Opcode::ShiftLeft => assign!(compute_ints(left!(), right!(), |a, b| {
                        (0..124).contains(&b).then(|| a.checked_mul(1 << (b / 2)))?
                    })),
                    Opcode::ShiftRight => {
                        assign!(compute_ints(left!(), right!(), |a, b| (0..128)
                            .contains(&b)
                            .then(|| a >> (b / 2) & !1)));
                    }
                    Opcode::And => assign!(compute_ints(left!(), right!(), |a, b| Some(a & b))),
                    Opcode::Or => assign!(compute_ints(left!(), right!(), |a, b| Some(a | b))),
                    Opcode::Xor => assign!(compute_ints(left!(), right!(), |a, b| Some(a ^ b))),
                    Opcode::Jump => address = operation.target.into(),
                    Opcode::Branch => branch!(require!(test_truth(heap, right!()))),
                    Opcode::BranchOnOrder => {
                        let ordering_bit = match left!().to_doubled_ints(right!()) {
                            Some(ints) => get_ordering_bit(ints),
                            None => get_ordering_bit(require!(to_exact_float(left!()).zip(to_exact_float(right!())))),
                        };
                        branch!(ordering_bit & operation.destination != 0);
                    }
                    Opcode::BranchOnEqual => branch!(require!(test_equality(heap, left!(), right!()))),
                    Opcode::BranchOnSingleton => branch!(left!() == operation.constant),
                    Opcode::BranchOnMember => {
                        require!(
                            matches!(left!().kind(), Kind::Dict | Kind::Set | Kind::List | Kind::Tuple).then_some(())
                        );
                        branch!(call_heap!(heap.contains(left!(), right!())));
                        check_heap!();
                    }
                    Opcode::ForNext => {
                        let Some(item) = heap.try_advance_iterator(left!()) else {
                            require!(heap.try_finish_iterator(left!()));
                            address = operation.target.into();
                            continue;
                        };
                        registers[usize::from(operation.destination)] = item;
                        address = operation.next.into();
                    }
                    Opcode::GetIterator => {
                        require!(matches!(right!().kind(), Kind::List | Kind::Tuple).then_some(()));
                        assign!(Some(call_heap!(heap.new_iterator(
                            IteratorMode::Sequence,
                            right!(),
                            Value::ZERO,
                            Value::ZERO
                        ))));
                        check_heap!();
                    }
                    Opcode::Build => {
                        let items = &registers[operation.left.into()..][..operation.target.into()];
                        assign!(Some(call_heap!(build_collection(
                            heap,
                            COLLECTIONS[usize::from(operation.next)],
                            items
                        ))));
                        check_heap!();
                    }
                    Opcode::Unpack => {
                        let items = heap
                            .try_get_item_block(left!())
                            .filter(|items| items.length == usize::from(operation.target));
                        let items = require!(items.and_then(|items| heap.words.get(items.to_range())));
                        for (index, item) in items.iter().enumerate() {
                            registers[usize::from(operation.destination.wrapping_add(index as u8))] = *item;
                        }
                        address += 1;
                    }
                    Opcode::GetItem
                        if left!().has_tag(Kind::Dict)
                            && let Some(field) = heap.find_field(left!(), right!())
                            && slice_gas >= FIELD_SEARCH_GAS as i64 =>
                    {
                        slice_gas -= FIELD_SEARCH_GAS as i64;
                        assign!(field.to_option());
                    }
                    Opcode::GetItem if left!().has_tag(Kind::Dict) => {
                        assign!(call_heap!(heap.get_dict_item(left!(), right!())));
                        check_heap!();
                    }
                    Opcode::GetItem => {
                        assign!(locate_item(heap, left!(), right!()).and_then(|offset| heap.words.get(offset)).copied())
                    }
                    Opcode::SetItem | Opcode::SetItemToConstant => {
                        let (object, register) = (left!(), registers[usize::from(operation.destination)]);
                        let (key, value) = if operation.opcode == Opcode::SetItem {
                            (right!(), register)
                        } else {
                            (register, operation.constant)
                        };
                        if object.has_tag(Kind::Dict) {
                            call_heap!(heap.set_dict_item(object, key, value));
                        } else {
                            let offset =
                                require!(locate_item(heap, object, key).filter(|_| object.has_tag(Kind::List)));
                            require!(heap.store(offset, value).ok());
                        }
                        address += 1;
                        check_heap!();
                    }
                    Opcode::GetOrDefault => {
                        require!(left!().has_tag(Kind::Dict).then_some(()));
                        let has_default = operation.target == 2;
                        let default = if has_default {
                            registers[usize::from(operation.right.wrapping_add(1))]
                        } else {
                            Value::NONE
                        };
                        assign!(call_heap!(heap.get_dict_item(left!(), right!())).or(Some(default)));
                        check_heap!();
                    }
                    Opcode::Append => {
                        require!(heap.try_append_item(left!(), right!()));
                        address += 1;
                    }
                    Opcode::CallAppend => assign!(heap.try_append_item(left!(), right!()).map(|()| Value::NONE)),
                    Opcode::Length if left!().has_tag(Kind::Str) && left!().to_span().is_known_ascii => {
                        assign!(Some(Value::from_usize(left!().to_span().length)));
                    }
                    Opcode::Length => {
                        assign!(heap.try_get_item_block(left!()).map(|items| Value::from_usize(items.length)))
                    }
                    Opcode::Call => call_function!(right!(), []),
                    Opcode::CallMethod if !registers[usize::from(operation.right)].has_tag(Kind::Instance) => {
                        let receiver = registers[usize::from(operation.right)];
                        require!((!heap.is_object(receiver)).then_some(()));
                        let method = require!(find_instance_method(heap, module, receiver, operation.next));
                        let arguments = &registers[operation.left.into()..][..operation.target.into()];
                        let Some(result) = call_heap!(try_call_native(heap, module, method, Some(receiver), arguments))
                        else {
                            break 'frames Ok(Exit::Control);
                        };
                        assign!(Some(result));
                        check_heap!();
                    }
                    Opcode::CallMethod => {
                        let receiver = registers[usize::from(operation.right)];
                        let method = require!(call_heap!(heap.try_find_method(receiver, operation.constant)));
                        call_function!(method, [receiver])
                    }
                    Opcode::GetAttribute => {
                        assign!(call_heap!(heap.try_get_attribute(left!(), operation.constant)));
                        check_heap!();
                    }
                    Opcode::SetAttribute => {
                        let value = registers[usize::from(operation.destination)];
                        require!(call_heap!(heap.try_set_attribute(left!(), operation.constant, value)));
                        address += 1;
                        check_heap!();
                    }
                    Opcode::CallNative => {
                        let builtin = require!(module.builtins[usize::from(operation.next)]);
                        let arguments = &registers[operation.left.into()..][..operation.target.into()];
                        let Some(result) = call_heap!(try_call_native(heap, module, builtin, None, arguments)) else {
                            break 'frames Ok(Exit::Control);
                        };
                        assign!(Some(result));
                        check_heap!();
                    }
                    Opcode::Control => break 'frames Ok(Exit::Control),
                    Opcode::Return => {
                        let result = right!();
                        frame = *require!(frames.get(frames.len().wrapping_sub(2)));
                        frames.pop();
                        globals[frame.base + frame.result_register] = result;
                        address = frame.address + 1;
                        continue 'frames;
                    }
                }
            }
            match call_heap!(execute_instruction(heap, module, function, globals, window, address)) {
                Some(next_address) => address = next_address,
                None => break Ok(Exit::Control),
            }
            check_heap!();
        };
        heap.gas_remaining.set(slice_end.wrapping_add_signed(slice_gas));
        self.get_frame_mut().address = address;
        exit
    }
}
