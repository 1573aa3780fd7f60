//! Writing the frame of a call whose arguments need no binding.

use super::{FRAME_HEADER_LENGTH, WINDOW_LENGTH};
use crate::module::{Function, SMALL_ARGUMENT_COUNT_MAX, SMALL_REGISTER_COUNT_MAX};
use crate::value::{Value, copy_values};

/// The slots from the caller's first register on that [`fill_small_frame`] takes.
pub(super) const SMALL_CALL_SLOT_COUNT: usize = 2 * WINDOW_LENGTH + FRAME_HEADER_LENGTH;

/// Writes the header and the registers of a frame at the start of `slots`. The number of `arguments`, with the receiver,
/// is among `Function::plain_argument_counts`.
#[inline(never)]
pub(super) fn fill_frame(
    slots: &mut [Value],
    callee: &Function,
    receiver: Option<Value>,
    arguments: &[Value],
    captures: &[Value],
) {
    slots[..FRAME_HEADER_LENGTH + callee.register_count].fill(Value::UNBOUND);
    let (registers, first_index) = (&mut slots[FRAME_HEADER_LENGTH..], usize::from(receiver.is_some()));
    copy_values(registers, receiver.as_slice());
    copy_values(&mut registers[first_index..], arguments);
    copy_values(&mut registers[first_index + arguments.len()..], &callee.defaults[first_index + arguments.len()..]);
    copy_values(&mut registers[callee.defaults.len()..], captures);
}

/// Like [`fill_frame`], for as many arguments as `Function::small_argument_count`. They are the caller's registers from
/// `first_argument` on. Copies of constant length take no branches, and each overwrites the excess of the one before.
#[inline(always)]
pub(super) fn fill_small_frame(
    slots: &mut [Value; SMALL_CALL_SLOT_COUNT],
    caller_register_count: u8,
    receiver: Option<Value>,
    first_argument: u8,
    argument_count: u8,
) {
    let arguments: [Value; SMALL_ARGUMENT_COUNT_MAX] =
        std::array::from_fn(|index| slots[usize::from(first_argument) + index]);
    let (header, registers) = slots[caller_register_count.into()..].split_at_mut(FRAME_HEADER_LENGTH);
    header.fill(Value::UNBOUND);
    let (receivers, registers) = registers.split_at_mut(receiver.iter().len());
    receivers.copy_from_slice(receiver.as_slice());
    registers[..SMALL_ARGUMENT_COUNT_MAX].copy_from_slice(&arguments);
    registers[usize::from(argument_count).min(SMALL_ARGUMENT_COUNT_MAX)..][..SMALL_REGISTER_COUNT_MAX]
        .fill(Value::UNBOUND);
}
