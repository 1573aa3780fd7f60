//! Generators. A running generator is an ordinary frame, and a suspended one keeps its registers in the heap.
//!
//! The instruction of the frame below decides what a `Yield` does: `ForNext` takes the item, `In` tests it, `+=` and
//! `|=` add it, and any other instruction is waiting for all items, which are buffered in the generator. Unpacking stops at
//! the first excess item. In a state of 0.2.0, `|=` and unpacking may have buffered more, and then wait for all items.

use super::instruction::{expect_kind, read_operand};
use super::{Frame, Interpreter};
use crate::bytecode::{BinaryOperator, CompareOperator, Instruction};
use crate::fault::{Fault, Result, exception, new_corruption_error, unsupported};
use crate::heap::Heap;
use crate::module::Module;
use crate::native::Native;
use crate::objects::{GENERATOR_FINISHED, GENERATOR_HEADER_LENGTH, GENERATOR_RUNNING};
use crate::value::{Block, Kind, Value};

const STATUS_FIELD: usize = 1;
/// While the generator is suspended, this holds `None`, `(value,)` for `send`, or the exception of `throw`.
const BUFFER_FIELD: usize = 2;
/// The status of a prelude generator that an exception ended. The CPython iterator that it replaces would continue.
const GENERATOR_FAILED: Value = Value::FALSE;

/// What `send`, `throw`, `close` and `yield from` are built on.
pub(crate) const NATIVES: &[Native] = &[
    // 0 before the first item, a positive int at a `yield`, `True` while running, and `None` or `False` at the end.
    Native::new("_native.get_generator_status", "generator, /", |heap, &[generator, ..]| {
        Ok(heap.read_fields::<2>(expect_kind(generator, Kind::Generator)?)?[STATUS_FIELD])
    }),
    Native::new("_native.discard_generator", "generator, /", |heap, &[generator, ..]| {
        heap.store_field(expect_kind(generator, Kind::Generator)?, STATUS_FIELD, GENERATOR_FINISHED)
            .map(|()| Value::NONE)
    }),
    Native::new("_native.set_generator_message", "generator, message, /", |heap, &[generator, message, ..]| {
        heap.store_field(expect_kind(generator, Kind::Generator)?, BUFFER_FIELD, message).map(|()| Value::NONE)
    }),
    // Valid once the generator has returned.
    Native::new("_native.get_return_value", "iterator, /", |heap, &[iterator, ..]| {
        locate_return_value(iterator).map_or(Ok(Value::NONE), |offset| heap.load(offset))
    }),
];

/// The return value replaces the first register.
fn locate_return_value(generator: Value) -> Option<usize> {
    generator.to_block().to_range().nth(GENERATOR_HEADER_LENGTH).filter(|_| generator.has_tag(Kind::Generator))
}

pub(super) fn new_generator(heap: &mut Heap, function: usize, registers: &[Value]) -> Result<Value> {
    let block = heap.allocate(GENERATOR_HEADER_LENGTH + registers.len())?;
    let (header, saved_registers) = heap.modify(block)?.split_at_mut(GENERATOR_HEADER_LENGTH);
    header.copy_from_slice(&[Value::from_usize(function), Value::ZERO, Value::NONE]);
    saved_registers.copy_from_slice(registers);
    Ok(Value::from_block(Kind::Generator, block))
}

fn get_saved_registers(generator: Value, register_count: usize) -> Block {
    Block { offset: generator.to_block().offset + GENERATOR_HEADER_LENGTH, length: register_count }
}

impl Interpreter {
    #[inline(always)]
    pub(super) fn resume_generator(&mut self, module: &Module, generator: Value) -> Result<()> {
        let [index, status, message] = self.heap.read_fields(generator)?;
        if status == GENERATOR_RUNNING {
            let is_in_library =
                module.functions.get(index.to_usize()).is_some_and(|function| function.code.lines[0] == 0);
            return Err(if is_in_library {
                unsupported!("an iterator of the library cannot be advanced by a function that it calls")
            } else {
                exception!(ValueError, "generator already executing")
            });
        }
        if status == GENERATOR_FAILED {
            return Err(unsupported!(
                "map, filter, zip, enumerate and the iterators of itertools cannot continue after an exception"
            ));
        }
        let (index, address) = (index.to_usize(), status.to_usize());
        let function = module
            .functions
            .get(index)
            .filter(|function| function.code.is_generator && address < function.operations.len());
        let register_count = function.ok_or_else(new_corruption_error)?.register_count;
        let base = self.prepare_frame(module, self.get_stack_length(module), index)?;
        let saved_registers = self.heap.modify(get_saved_registers(generator, register_count))?;
        self.stack[base..base + register_count].copy_from_slice(saved_registers);
        saved_registers.fill(Value::ZERO);
        self.stack[base - 1] = generator;
        self.heap.store_field(generator, STATUS_FIELD, GENERATOR_RUNNING)?;
        self.frames.push(Frame { function: index, address, base, result_register: 0 });
        if message == Value::NONE { Ok(()) } else { self.deliver_message(module, generator, message) }
    }

    /// Makes the `yield` at which `generator` has just been resumed evaluate to the item of `message`, or raise it.
    #[cold]
    fn deliver_message(&mut self, module: &Module, generator: Value, message: Value) -> Result<()> {
        self.heap.store_field(generator, BUFFER_FIELD, Value::NONE)?;
        let frame = self.get_frame();
        if message.has_tag(Kind::Exception) {
            self.get_frame_mut().address = frame.address.saturating_sub(1);
            return Err(Fault::Raised(message).into());
        }
        if let Instruction::Receive { destination } = module.functions[frame.function].code.instructions[frame.address]
        {
            let [value] = self.heap.read_fields(message)?;
            self.get_frame_mut().result_register = destination.into();
            self.complete_call(value);
        }
        Ok(())
    }

    #[inline(always)]
    pub(super) fn yield_item(&mut self, module: &Module, item: Value) -> Result<()> {
        let [.., consumer, frame] = self.frames[..] else { return Err(new_corruption_error()) };
        let (destination, result) = match module.functions[consumer.function].code.instructions[consumer.address] {
            Instruction::ForNext { destination, .. } => {
                self.suspend_generator(module)?;
                (destination, item)
            }
            Instruction::Compare { operator, destination, left, .. } => {
                self.suspend_generator(module)?;
                if !self.heap.is_same_item(item, read_operand(module, &self.stack[consumer.base..], left), 0)? {
                    return Ok(());
                }
                (destination, Value::from_bool(operator == CompareOperator::In))
            }
            Instruction::Binary { operator: BinaryOperator::Add, left, .. }
                if let list = read_operand(module, &self.stack[consumer.base..], left)
                    && list.has_tag(Kind::List) =>
            {
                self.suspend_generator(module)?;
                return self.heap.append_item(list, item);
            }
            Instruction::Binary { operator: BinaryOperator::Or, left, right, .. }
                if let [dict, source] =
                    [left, right].map(|operand| read_operand(module, &self.stack[consumer.base..], operand))
                    && dict.has_tag(Kind::Dict)
                    && source == self.stack[frame.base - 1]
                    && !self.heap.read_fields::<3>(source)?[BUFFER_FIELD].has_tag(Kind::List) =>
            {
                self.suspend_generator(module)?;
                let pairs = self.heap.new_tuple(&[item])?;
                return crate::builtins::update_dict(&mut self.heap, dict, pairs);
            }
            _ => {
                let generator = self.stack[frame.base - 1];
                let [_, _, mut buffer] = self.heap.read_fields(generator)?;
                if !buffer.has_tag(Kind::List) {
                    buffer = self.heap.new_list(&[])?;
                    self.heap.store_field(generator, BUFFER_FIELD, buffer)?;
                }
                if let Some(target_count) = self.count_unpacking_targets(module)
                    && self.heap.get_item_block(buffer)?.length == target_count
                {
                    self.heap.store_field(generator, BUFFER_FIELD, Value::NONE)?;
                    self.suspend_generator(module)?;
                    return Err(crate::subscript::new_excess_item_error(target_count));
                }
                self.heap.append_item(buffer, item)?;
                self.get_frame_mut().address += 1;
                return Ok(());
            }
        };
        self.get_frame_mut().result_register = destination.into();
        self.complete_call(result);
        Ok(())
    }

    /// The number of targets, if the current generator runs for an `Unpack` without a starred one.
    fn count_unpacking_targets(&self, module: &Module) -> Option<usize> {
        let mut callers = self.frames.iter().rev().skip(1);
        let consumer = callers.find(|frame| !module.symbols.runtime.repeats_caller(frame.function))?;
        match module.functions[consumer.function].code.instructions[consumer.address] {
            Instruction::Unpack { targets, starred: None, .. } => Some(targets.count.into()),
            _ => None,
        }
    }

    /// Moves the live registers of the current frame, which is at a `Yield`, into its generator.
    #[inline(always)]
    fn suspend_generator(&mut self, module: &Module) -> Result<()> {
        let frame = self.get_frame();
        let (generator, function) = (self.stack[frame.base - 1], &module.functions[frame.function]);
        let saved_registers = self.heap.modify(get_saved_registers(generator, function.register_count))?;
        for (register, (saved, value)) in saved_registers.iter_mut().zip(&self.stack[frame.base..]).enumerate() {
            let is_dead = value.is_reference() && !function.is_live_after(frame.address, register, None);
            *saved = if is_dead { Value::UNBOUND } else { *value };
        }
        self.heap.store_field(generator, STATUS_FIELD, Value::from_usize(frame.address + 1))?;
        self.frames.pop();
        Ok(())
    }

    /// Marks the generator of the current frame as finished. Its buffered items are dropped unless it has a `result`.
    pub(super) fn finish_generator(&mut self, module: &Module, result: Option<Value>) -> Result<()> {
        let (generator, has_returned) = (self.stack[self.get_frame().base - 1], result.is_some());
        if let Some((offset, result)) = locate_return_value(generator).zip(result) {
            self.heap.store(offset, result)?;
        }
        let [_, _, buffer] = self.heap.read_fields(generator)?;
        let items =
            if has_returned && buffer.has_tag(Kind::List) { self.heap.get_iterator(buffer)? } else { Value::NONE };
        self.heap.store_field(generator, BUFFER_FIELD, items)?;
        let frame = self.get_frame();
        let has_failed = !has_returned && module.functions[frame.function].code.lines[frame.address] == 0;
        self.heap.store_field(generator, STATUS_FIELD, if has_failed { GENERATOR_FAILED } else { GENERATOR_FINISHED })
    }
}
