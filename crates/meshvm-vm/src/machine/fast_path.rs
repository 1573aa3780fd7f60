//! The inner loop of the interpreter, which executes [`Operation`](crate::module::specialize::Operation)s.

use std::hint::{black_box, cold_path};

use super::attribute::find_instance_method;
use super::frames::{SMALL_CALL_SLOT_COUNT, fill_frame, fill_small_frame};
use super::instruction::{build_collection, execute_instruction};
use super::native_call::try_call_native;
use super::shortcuts::{
    add, compute, compute_ints, get_callee, get_character, get_length, get_substring, locate_item, multiply, read_pair,
    subtract, test_equality, test_less, test_text_equality, test_truth, to_exact_float,
};
use super::{FRAME_HEADER_LENGTH, Frame, GLOBALS_START, Interpreter, WINDOW_LENGTH};
use crate::fault::{Result, new_corruption_error};
use crate::limits::CALL_DEPTH_MAX;
use crate::module::specialize::{COLLECTIONS, Opcode};
use crate::module::{Module, SMALL_REGISTER_COUNT_MAX};
use crate::value::{Kind, Value, copy_values};

/// In all but the last two cases, the current instruction is paid for.
pub(super) enum Exit {
    /// The instruction changes the call stack or needs the host.
    Control,
    /// The instruction is a `ForNext` of this pending generator.
    Resume(Value),
    Yield(Value),
    HeapFull,
    SliceEnd,
}

impl Interpreter {
    /// Executes operations until the remaining gas is down to `slice_end` or another [`Exit`] occurs.
    #[inline(never)]
    pub(super) fn run_fast_paths(&mut self, module: &Module, slice_end: u64) -> Result<Exit> {
        let Self { heap, stack, frames, collection_threshold, .. } = self;
        let mut slice_gas = heap.gas_remaining.get() as i64 - slice_end as i64;
        let mut frame = *frames.last().ok_or_else(new_corruption_error)?;
        let mut address = frame.address;
        let mut function = &module.functions[frame.function];
        let exit = 'frames: loop {
            let operations = function.operations.as_slice();
            // The operations after the current one.
            let mut upcoming = operations[address..].iter();
            let (globals, window) = stack.split_at_mut(frame.base);
            let registers: &mut [Value; WINDOW_LENGTH] = window.first_chunk_mut().ok_or_else(new_corruption_error)?;
            macro_rules! get_next_address {
                () => {
                    operations.len() - upcoming.len()
                };
            }
            /// Leaves the loop within the current operation.
            macro_rules! exit {
                ($exit:expr) => {{
                    address = get_next_address!() - 1;
                    break 'frames $exit;
                }};
            }
            /// Calls a heap method that charges gas, and may fail or allocate. `check_heap!` has to follow.
            macro_rules! call_heap {
                ($call:expr) => {{
                    heap.gas_remaining.set(slice_end.wrapping_add_signed(slice_gas));
                    let result = $call;
                    slice_gas = heap.gas_remaining.get() as i64 - slice_end as i64;
                    match result {
                        Ok(value) => value,
                        Err(fault) => exit!(Err(fault)),
                    }
                }};
            }
            macro_rules! charge {
                ($gas:expr) => {
                    if slice_gas >= $gas as i64 {
                        slice_gas -= $gas as i64;
                    } else {
                        cold_path();
                        call_heap!(heap.charge($gas));
                    }
                };
            }
            /// Ends an operation that may have allocated.
            macro_rules! check_heap {
                () => {
                    if heap.words.len() > *collection_threshold {
                        cold_path();
                        address = get_next_address!();
                        break 'frames Ok(Exit::HeapFull);
                    }
                };
            }
            'operations: loop {
                slice_gas -= 1;
                if slice_gas < 0 {
                    cold_path();
                    // Without `black_box`, the loop would keep the previous value in a second register.
                    (slice_gas, address) = (black_box(slice_gas) + 1, get_next_address!());
                    break 'frames Ok(Exit::SliceEnd);
                }
                let operation = upcoming.next().expect("a verified function ends with a terminator");
                macro_rules! register {
                    ($field:ident) => {
                        registers[usize::from(operation.$field)]
                    };
                }
                macro_rules! right {
                    () => {
                        if operation.constant == Value::UNBOUND { register!(right) } else { operation.constant }
                    };
                }
                macro_rules! arguments {
                    () => {
                        &registers[operation.left.into()..][..operation.target.into()]
                    };
                }
                /// Unwraps an option, or leaves the instruction to the generic path.
                macro_rules! require {
                    ($option:expr) => {
                        match $option {
                            Some(value) => value,
                            None => {
                                cold_path();
                                break 'operations;
                            }
                        }
                    };
                }
                // Each of the next four macros ends the operation.
                macro_rules! jump {
                    ($address:expr) => {{
                        upcoming = operations[usize::from($address)..].iter();
                        continue 'operations;
                    }};
                }
                macro_rules! assign {
                    ($option:expr) => {{
                        register!(destination) = require!($option);
                        continue 'operations;
                    }};
                }
                macro_rules! assign_and_check_heap {
                    ($value:expr) => {{
                        register!(destination) = $value;
                        check_heap!();
                        continue 'operations;
                    }};
                }
                macro_rules! branch {
                    ($condition:expr) => {{
                        if $condition {
                            // Without this, the address would depend on the condition, instead of being predicted.
                            black_box(());
                            jump!(operation.target)
                        }
                        jump!(operation.next)
                    }};
                }
                /// `dict.get(key)`, as an option. `check_heap!` has to follow.
                macro_rules! get_dict_item {
                    ($dict:expr, $key:expr) => {
                        match heap.find_field($dict, $key) {
                            Some(field) => {
                                charge!(field.gas());
                                field.value.to_option()
                            }
                            None => call_heap!(heap.get_nested_dict_item($dict, $key, 0)),
                        }
                    };
                }
                macro_rules! call_native {
                    ($builtin:expr, $receiver:expr) => {
                        match call_heap!(try_call_native(heap, module, require!($builtin), $receiver, arguments!())) {
                            Some(result) => assign_and_check_heap!(result),
                            None => exit!(Ok(Exit::Control)),
                        }
                    };
                }
                /// Enters a function. With `is_small`, the arguments are known to match its `small_argument_count`.
                macro_rules! call_function {
                    ($index:expr, $captures:expr, $receiver:expr, $first_argument:expr, $is_small:expr) => {{
                        let (index, captures, receiver): (usize, &[Value], Option<Value>) =
                            ($index, $captures, $receiver);
                        let callee = require!(module.functions.get(index).filter(|_| frames.len() < CALL_DEPTH_MAX));
                        let argument_count = usize::from(operation.target);
                        let given_count = usize::from(receiver.is_some()) + argument_count;
                        let base = frame.base + function.register_count + FRAME_HEADER_LENGTH;
                        if ($is_small || (callee.small_argument_count == given_count && captures.is_empty()))
                            && let Ok(register_count) = u8::try_from(function.register_count)
                            && let Some(slots) = stack[frame.base..].first_chunk_mut()
                        {
                            fill_small_frame(slots, register_count, receiver, $first_argument, operation.target as u8);
                        } else {
                            cold_path();
                            if !callee.plain_argument_counts.contains(&given_count)
                                || callee.closure_length != captures.len()
                            {
                                exit!(Ok(Exit::Control));
                            }
                            // A small call arrives here if the stack must grow, which its gas must not depend on.
                            charge!(callee.register_count.saturating_sub(SMALL_REGISTER_COUNT_MAX) / 4);
                            if stack.len() < base + SMALL_CALL_SLOT_COUNT {
                                stack.resize(base + SMALL_CALL_SLOT_COUNT, Value::UNBOUND);
                            }
                            let (caller_slots, slots) = stack.split_at_mut(base - FRAME_HEADER_LENGTH);
                            let arguments =
                                &caller_slots[frame.base + usize::from($first_argument)..][..argument_count];
                            fill_frame(slots, callee, receiver, arguments, captures);
                        }
                        let depth = frames.len();
                        let caller = &mut frames[depth - 1];
                        (caller.address, caller.result_register) =
                            (get_next_address!() - 1, operation.destination.into());
                        frame = Frame { function: index, address: 0, base, result_register: 0 };
                        frames.push(frame);
                        (function, address) = (callee, 0);
                        continue 'frames;
                    }};
                }
                macro_rules! call_method {
                    ($receiver:expr, $lookup:expr, $first_argument:expr) => {{
                        let method = require!(call_heap!($lookup));
                        let (index, captures) = require!(get_callee(heap, method));
                        call_function!(index, captures, Some($receiver), $first_argument, false)
                    }};
                }
                /// Follows a `ForNext` whose iterator has no shortcut to an item.
                macro_rules! end_iteration {
                    () => {{
                        // The operation may be a copy at the end of the loop.
                        upcoming = operations[operation.next.into()..].iter();
                        if heap.is_pending_generator(register!(left)).unwrap_or(false) {
                            exit!(Ok(Exit::Resume(register!(left))))
                        }
                        require!(heap.try_finish_iterator(register!(left)));
                        jump!(operation.target)
                    }};
                }
                match operation.opcode {
                    Opcode::Generic => break 'operations,
                    Opcode::Move => assign!(Some(register!(right))),
                    Opcode::MoveConstant => assign!(Some(operation.constant)),
                    Opcode::LoadGlobal => assign!(globals[GLOBALS_START + usize::from(operation.target)].to_option()),
                    Opcode::StoreGlobal => {
                        globals[GLOBALS_START + usize::from(operation.target)] = right!();
                        continue 'operations;
                    }
                    Opcode::LoadCell => {
                        let cell = require!(register!(left).has_tag(Kind::Cell).then_some(register!(left)));
                        assign!(heap.try_read_fields(cell).and_then(|[value]| value.to_option()))
                    }
                    Opcode::CheckBound => {
                        require!(register!(left).to_option());
                        continue 'operations;
                    }
                    Opcode::CheckKind => {
                        require!((register!(left).kind() == operation.constant.kind()).then_some(()));
                        continue 'operations;
                    }
                    Opcode::Not => assign!(test_truth(heap, register!(left)).map(|truth| Value::from_bool(!truth))),
                    Opcode::Negate => assign!(compute(register!(left), Value::ZERO, |a, _| a.checked_neg(), |a, _| -a)),
                    Opcode::Absolute => {
                        assign!(compute(register!(left), Value::ZERO, |a, _| a.checked_abs(), |a, _| a.abs()))
                    }
                    Opcode::Minimum | Opcode::Maximum => {
                        let (first, second) = (register!(left), register!(right));
                        let is_minimum = operation.opcode == Opcode::Minimum;
                        let (lesser, greater) = if is_minimum { (second, first) } else { (first, second) };
                        assign!(test_less(heap, lesser, greater).map(|is_less| if is_less { second } else { first }))
                    }
                    Opcode::Add => assign!(add(register!(left), register!(right))),
                    Opcode::AddConstant => assign!(add(register!(left), operation.constant)),
                    Opcode::Subtract => assign!(subtract(register!(left), register!(right))),
                    Opcode::SubtractConstant => assign!(subtract(register!(left), operation.constant)),
                    Opcode::SubtractFrom => assign!(subtract(operation.constant, register!(left))),
                    Opcode::Multiply => assign!(multiply(register!(left), register!(right))),
                    Opcode::MultiplyConstant => assign!(multiply(register!(left), operation.constant)),
                    Opcode::Divide => {
                        // A division by zero yields an infinity or NaN, neither of which is immediate.
                        let quotient = require!(to_exact_float(register!(left))) / require!(to_exact_float(right!()));
                        assign!(Value::from_immediate_float(quotient))
                    }
                    Opcode::FloorDivide => {
                        assign!(compute_ints(register!(left), right!(), |a, b| (b > 0).then(|| a.div_euclid(b) * 2)))
                    }
                    Opcode::Modulo => {
                        assign!(compute_ints(register!(left), right!(), |a, b| (b > 0).then(|| a.rem_euclid(b))))
                    }
                    Opcode::ShiftLeft => assign!(compute_ints(register!(left), right!(), |a, b| {
                        (0..124).contains(&b).then(|| a.checked_mul(1 << (b / 2)))?
                    })),
                    Opcode::ShiftRight => assign!(compute_ints(register!(left), right!(), |a, b| {
                        (0..128).contains(&b).then(|| a >> (b / 2) & !1)
                    })),
                    Opcode::And => assign!(compute_ints(register!(left), right!(), |a, b| Some(a & b))),
                    Opcode::Or => assign!(compute_ints(register!(left), right!(), |a, b| Some(a | b))),
                    Opcode::Xor => assign!(compute_ints(register!(left), right!(), |a, b| Some(a ^ b))),
                    Opcode::Less | Opcode::Greater | Opcode::Equal => {
                        let result = match operation.opcode {
                            Opcode::Less => test_less(heap, register!(left), right!()),
                            Opcode::Greater => test_less(heap, right!(), register!(left)),
                            _ => test_equality(heap, register!(left), right!()),
                        };
                        assign!(result.map(|result| Value::from_bool(result == (operation.target != 0))))
                    }
                    Opcode::Jump => jump!(operation.target),
                    Opcode::Branch => branch!(require!(test_truth(heap, register!(left)))),
                    Opcode::BranchOnLess => branch!(require!(test_less(heap, register!(left), right!()))),
                    Opcode::BranchOnGreater => branch!(require!(test_less(heap, right!(), register!(left)))),
                    Opcode::BranchOnEqual => branch!(require!(test_equality(heap, register!(left), right!()))),
                    Opcode::BranchOnText => {
                        let text =
                            &module.texts[usize::from(u16::from_le_bytes([operation.destination, operation.right]))];
                        branch!(require!(test_text_equality(heap, register!(left), operation.constant, text)))
                    }
                    Opcode::BranchOnSingleton => branch!(register!(left) == operation.constant),
                    Opcode::BranchOnMember | Opcode::BranchOnMemberOfConstant => {
                        let (container, item) = match operation.opcode {
                            Opcode::BranchOnMember => (register!(left), right!()),
                            _ => (operation.constant, register!(left)),
                        };
                        let is_member = match container.kind() {
                            Kind::Dict | Kind::Set | Kind::FrozenSet
                                if let Some(field) = heap.find_field(container, item) =>
                            {
                                charge!(field.gas());
                                field.value != Value::UNBOUND
                            }
                            Kind::Dict | Kind::Set | Kind::List | Kind::Tuple | Kind::Str => {
                                call_heap!(heap.contains(container, item))
                            }
                            _ => break 'operations,
                        };
                        upcoming =
                            operations[usize::from(if is_member { operation.target } else { operation.next })..].iter();
                        check_heap!();
                        continue;
                    }
                    Opcode::ForNext => {
                        let Some(item) = heap.try_advance_iterator(register!(left)) else { end_iteration!() };
                        register!(destination) = item;
                        jump!(operation.next)
                    }
                    Opcode::ForNextPair => {
                        let pair = match heap.try_advance_in_sequence(register!(left)) {
                            Some(item) if let Some(pair) = read_pair(heap, item) => pair,
                            Some(item) => {
                                register!(destination) = item;
                                jump!(operation.next)
                            }
                            None if let Some(pair) = heap.try_advance_to_pair(register!(left)) => {
                                charge!(2);
                                pair
                            }
                            None => end_iteration!(),
                        };
                        [register!(right), registers[usize::from(operation.right.wrapping_add(1))]] = pair;
                        jump!(usize::from(operation.next) + 1)
                    }
                    Opcode::GetIterator => assign_and_check_heap!(call_heap!(heap.get_iterator(right!()))),
                    Opcode::Build => {
                        let collection = COLLECTIONS[usize::from(operation.next)];
                        assign_and_check_heap!(call_heap!(build_collection(heap, collection, arguments!())))
                    }
                    Opcode::Unpack => {
                        let items = heap
                            .try_get_item_block(register!(left))
                            .filter(|items| items.length == usize::from(operation.target));
                        let items = require!(items.and_then(|items| heap.words.get(items.to_range())));
                        copy_values(&mut registers[operation.destination.into()..], items);
                        continue 'operations;
                    }
                    Opcode::GetField => {
                        require!(register!(left).has_tag(Kind::Dict).then_some(()));
                        let name = &module.texts[usize::from(operation.target)];
                        let field = require!(heap.find_named_field(register!(left), operation.constant, name));
                        charge!(field.gas());
                        assign!(field.value.to_option())
                    }
                    Opcode::GetItem => {
                        let (object, key) = (register!(left), right!());
                        if object.has_tag(Kind::Dict) {
                            assign_and_check_heap!(require!(get_dict_item!(object, key)))
                        }
                        match locate_item(heap, object, key) {
                            Some(offset) => assign!(heap.words.get(offset).copied()),
                            None => assign!(get_character(heap, object, key)),
                        }
                    }
                    Opcode::GetSlice => {
                        let stop = usize::from(operation.target);
                        let stop = if operation.next == 0 { registers[stop] } else { module.constants[stop] };
                        charge!(2);
                        assign!(get_substring(heap, register!(left), right!(), stop))
                    }
                    Opcode::SetItem | Opcode::SetItemToConstant => {
                        let (key, value) = match operation.opcode {
                            Opcode::SetItem => (right!(), register!(destination)),
                            _ => (register!(destination), operation.constant),
                        };
                        let object = register!(left);
                        if object.has_tag(Kind::List) {
                            require!(heap.store(require!(locate_item(heap, object, key)), value).ok());
                            continue 'operations;
                        }
                        require!(object.has_tag(Kind::Dict).then_some(()));
                        call_heap!(heap.set_dict_item(object, key, value));
                        check_heap!();
                        continue;
                    }
                    Opcode::GetOrDefault => {
                        require!(register!(left).has_tag(Kind::Dict).then_some(()));
                        assign_and_check_heap!(match get_dict_item!(register!(left), register!(right)) {
                            Some(value) => value,
                            None if operation.target == 2 => registers[usize::from(operation.right.wrapping_add(1))],
                            None => Value::NONE,
                        })
                    }
                    Opcode::Append => {
                        require!(heap.try_append_item(register!(left), right!()));
                        continue 'operations;
                    }
                    Opcode::CallAppend if register!(left).has_tag(Kind::Instance) => {
                        let receiver = register!(left);
                        call_method!(receiver, heap.try_find_method(receiver, operation.constant), operation.right)
                    }
                    Opcode::CallAppend => {
                        require!(register!(left).has_tag(Kind::List).then_some(()));
                        if heap.try_append_item(register!(left), register!(right)).is_none() {
                            call_heap!(heap.append_item(register!(left), register!(right)));
                        }
                        assign_and_check_heap!(Value::NONE)
                    }
                    Opcode::Length => assign!(get_length(heap, register!(left)).map(Value::from_usize)),
                    Opcode::CallSmall => call_function!(operation.next.into(), &[], None, operation.left, true),
                    Opcode::Call if right!().has_tag(Kind::Instance) => {
                        let receiver = right!();
                        call_method!(receiver, heap.find_special(receiver, "__call__"), operation.left)
                    }
                    Opcode::Call => {
                        let (index, captures) = require!(get_callee(heap, right!()));
                        call_function!(index, captures, None, operation.left, false)
                    }
                    Opcode::CallMethod if register!(right).has_tag(Kind::Instance) => {
                        let receiver = register!(right);
                        call_method!(receiver, heap.try_find_method(receiver, operation.constant), operation.left)
                    }
                    Opcode::CallMethod => {
                        let receiver = register!(right);
                        require!((!heap.is_object(receiver)).then_some(()));
                        call_native!(find_instance_method(heap, module, receiver, operation.next), Some(receiver))
                    }
                    Opcode::CallNative => call_native!(module.builtins[usize::from(operation.next)], None),
                    Opcode::GetAttribute => {
                        let attribute = call_heap!(heap.try_get_attribute(register!(left), operation.constant));
                        assign_and_check_heap!(require!(attribute))
                    }
                    Opcode::SetAttribute => {
                        let value = register!(destination);
                        require!(call_heap!(heap.try_set_attribute(register!(left), operation.constant, value)));
                        check_heap!();
                        continue;
                    }
                    Opcode::Control => exit!(Ok(Exit::Control)),
                    Opcode::Yield => exit!(Ok(Exit::Yield(right!()))),
                    Opcode::ReturnCopy
                        if heap.vm_version >= 2 && heap.unwrap_instance(right!()).has_tag(Kind::Dict) =>
                    {
                        exit!(Ok(Exit::Control))
                    }
                    Opcode::ReturnObserved if heap.vm_version >= 2 => exit!(Ok(Exit::Control)),
                    Opcode::Return | Opcode::ReturnCopy | Opcode::ReturnObserved => {
                        let result = right!();
                        frame = *require!(frames.get(frames.len().wrapping_sub(2)));
                        frames.pop();
                        globals[frame.base + frame.result_register] = result;
                        (function, address) = (&module.functions[frame.function], frame.address + 1);
                        continue 'frames;
                    }
                }
            }
            match call_heap!(execute_instruction(heap, module, function, globals, window, get_next_address!() - 1)) {
                Some(next_address) => address = next_address,
                None => exit!(Ok(Exit::Control)),
            }
            if heap.words.len() > *collection_threshold {
                break Ok(Exit::HeapFull);
            }
        };
        heap.gas_remaining.set(slice_end.wrapping_add_signed(slice_gas));
        self.get_frame_mut().address = address;
        exit
    }
}
