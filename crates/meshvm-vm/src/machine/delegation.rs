//! Instructions and builtins that continue in the class runtime. `classes/callback.rs` explains why.

use smallvec::SmallVec;

use super::instruction::{execute_instruction, read_operand};
use super::{Flow, Interpreter};
use crate::Host;
use crate::bytecode::{BinaryOperator, CompareOperator, Instruction, Operand, UnaryOperator};
use crate::classes::{Call, Hook};
use crate::fault::{Fault, Result, new_corruption_error};
use crate::heap::Heap;
use crate::module::Module;
use crate::objects::ExceptionClass;
use crate::registry::Builtin;
use crate::signature::Keywords;
use crate::value::{Block, Kind, Value};

/// The cost of leaving an instruction through a fault.
const DELEGATION_GAS: usize = 12;

impl Interpreter {
    /// Starts the call that `fault` of the current instruction asks for. Any other fault is returned.
    #[inline(never)]
    pub(super) fn delegate_instruction(&mut self, module: &Module, host: &mut dyn Host, fault: Fault) -> Result<Flow> {
        let call = match fault {
            Fault::TailCall(call) => call,
            Fault::PendingCalls(_) | Fault::NeedsFallback if let Some(call) = self.find_replacement(module) => call,
            Fault::PendingCalls(calls) => {
                let replies = self.heap.new_list(&[])?;
                self.build_reply_call(replies, &calls, Value::NONE)?
            }
            fault => return Err(fault.into()),
        };
        self.heap.charge(DELEGATION_GAS)?;
        let frame = self.get_frame();
        let result_register = module.functions[frame.function].find_result_register(frame.address);
        self.get_frame_mut().result_register = result_register.ok_or_else(new_corruption_error)?;
        if matches!(call.callee.kind(), Kind::Function | Kind::Closure) {
            return self.call_value(module, host, call.callee, &call.arguments, &[]);
        }
        // Another callee may need to be repeated, and so needs a call instruction of its own.
        let arguments: Vec<_> =
            [self.heap.check_special_method(call.callee)?, Value::NONE].into_iter().chain(call.arguments).collect();
        self.call_value(module, host, module.symbols.runtime.get_hook(Hook::CallResult), &arguments, &[])
    }

    /// The hook that does all the work of the current instruction, if it has one.
    fn find_replacement(&self, module: &Module) -> Option<Call> {
        use CompareOperator::{In, NotIn};
        let frame = self.get_frame();
        let read = |operand| read_operand(module, &self.stack[frame.base..], operand);
        let build_call =
            |hook, arguments: &[Value]| self.heap.has_classes().then(|| self.heap.build_hook_call(hook, arguments));
        match module.functions[frame.function].code.instructions[frame.address] {
            Instruction::Compare { operator: operator @ (In | NotIn), left, right, .. } => {
                let container = read(right);
                let is_lookup = matches!(
                    container.kind(),
                    Kind::Dict | Kind::DictKeys | Kind::DictItems | Kind::Set | Kind::FrozenSet
                );
                build_call(Hook::Contains, &[container, read(left), Value::from_bool(operator == In)])
                    .filter(|_| !is_lookup)
            }
            Instruction::Compare { operator, left, right, .. } => {
                build_call(Hook::Compare, &[Value::from_usize(operator as usize), read(left), read(right)])
            }
            Instruction::Binary { operator: BinaryOperator::Modulo, left, .. }
                if matches!(read(left).kind(), Kind::Str | Kind::Bytes) =>
            {
                None
            }
            Instruction::Binary { operator, in_place, left, right, .. } => build_call(
                Hook::Binary,
                &[Value::from_usize(operator as usize), Value::from_bool(in_place), read(left), read(right)],
            ),
            Instruction::Unary { operator, source, .. } if operator != UnaryOperator::Not => {
                build_call(Hook::Unary, &[Value::from_usize(operator as usize), read(source)])
            }
            Instruction::Extend { collection, source, reject_duplicates } => build_call(
                Hook::Extend,
                &[read(Operand::Register(collection)), read(source), Value::from_bool(reject_duplicates)],
            ),
            _ => None,
        }
    }

    fn build_reply_call(&mut self, replies: Value, calls: &[Call], generator: Value) -> Result<Call> {
        let mut entries = SmallVec::<[Value; 4]>::new();
        for call in calls {
            let arguments = self.heap.new_tuple(&call.arguments)?;
            entries.push(self.heap.new_tuple(&[call.callee, arguments])?);
        }
        let entries = self.heap.new_tuple(&entries)?;
        Ok(self.heap.build_hook_call(Hook::Reply, &[replies, entries, generator]))
    }

    /// Leaves the `Reply` hook, and executes the instruction that called it again, with the list `replies`.
    pub(super) fn repeat_instruction(&mut self, module: &Module, host: &mut dyn Host, replies: Value) -> Result<Flow> {
        let is_hook = |function| module.symbols.runtime.repeats_caller(function);
        let (frame, items) = match (&self.frames[..], self.heap.try_get_item_block(replies)) {
            (&[.., caller, hook], Some(items)) if is_hook(hook.function) && !is_hook(caller.function) => {
                (caller, items)
            }
            _ => return Err(new_corruption_error()),
        };
        self.frames.pop();
        self.heap.replies.set(items);
        let (function, (globals, registers)) = (&module.functions[frame.function], self.stack.split_at_mut(frame.base));
        let outcome = execute_instruction(&mut self.heap, module, function, globals, registers, frame.address)
            .and_then(|next_address| {
                self.heap.replies.set(items);
                let Some(address) = next_address else { return self.execute_control_instruction(module, host) };
                self.get_frame_mut().address = address;
                Ok(Flow::Continue)
            });
        self.heap.replies.set(Block::default());
        match outcome.map_err(|fault| *fault) {
            Err(Fault::PendingCalls(calls)) => {
                Err(self.build_reply_call(replies, &calls, Value::NONE)?.into_tail_call())
            }
            Err(Fault::PendingGenerator(generator)) => {
                Err(self.build_reply_call(replies, &[], generator)?.into_tail_call())
            }
            outcome => outcome.map_err(Box::new),
        }
    }

    /// Calls `builtin` in a module with classes, where an argument may be or contain an object.
    pub(super) fn call_builtin_with_objects(
        &mut self,
        module: &Module,
        host: &mut dyn Host,
        builtin: &Builtin,
        positional: &[Value],
        keywords: &Keywords,
    ) -> Result<Flow> {
        let mut positional = SmallVec::<[Value; 8]>::from_slice(positional);
        if let (Some(_), Some(receiver)) = (builtin.receiver_type, positional.first_mut()) {
            *receiver = self.heap.unwrap_instance(*receiver);
        }
        let arguments = || positional.iter().chain(keywords.iter().map(|(_, value)| value)).copied();
        let replies = self.heap.replies.get();
        let iterators = save_iterators(&self.heap, arguments().chain(self.heap.read(replies)?.iter().copied()))?;
        let fault = match self.call_native(module, host, builtin, &positional, keywords) {
            Ok(flow) => return Ok(flow),
            Err(fault) => fault,
        };
        let overload = module.symbols.runtime.find_overload(builtin.value);
        let rewind_iterators =
            |heap: &mut Heap| iterators.iter().try_for_each(|(offset, word)| heap.store(*offset, *word));
        match &*fault {
            Fault::PendingCalls(_) | Fault::NeedsFallback => {}
            Fault::Exception { class: ExceptionClass::TypeError, .. }
                if overload.is_some() && arguments().any(|argument| self.heap.is_object(argument)) => {}
            // A builtin that stores an argument accepts any type. One that needs a str also accepts a subclass of it.
            Fault::Exception { class: ExceptionClass::TypeError, message }
                if !message.starts_with("unhashable") && !builtin.name.starts_with('_') =>
            {
                let calls = self.heap.read(replies)?.as_chunks().0.iter();
                let iterated: Vec<_> =
                    calls.filter_map(|&[subject, result]| is_iterator(result).then_some(subject)).collect();
                let unwrapped = arguments()
                    .map(
                        |value| {
                            if iterated.contains(&value) { Ok(value) } else { unwrap_argument(&mut self.heap, value) }
                        },
                    )
                    .collect::<Result<Vec<_>>>()?;
                if arguments().eq(unwrapped.iter().copied()) {
                    return Err(fault);
                }
                rewind_iterators(&mut self.heap)?;
                // A second call of `__iter__` may find no items left.
                if !iterated.is_empty() {
                    self.heap.replies.set(replies);
                }
                let (positional, values) = unwrapped.split_at(positional.len());
                let keywords: Vec<_> = keywords.iter().zip(values).map(|((name, _), value)| (*name, *value)).collect();
                let outcome = self.call_native(module, host, builtin, positional, &keywords);
                if outcome.as_ref().is_err_and(|fault| fault.repeats_operation()) {
                    rewind_iterators(&mut self.heap)?;
                }
                return outcome;
            }
            Fault::PendingGenerator(_) => {
                rewind_iterators(&mut self.heap)?;
                return self.call_fallback(module, builtin, &positional, keywords, *fault);
            }
            _ => return self.call_fallback(module, builtin, &positional, keywords, *fault),
        }
        rewind_iterators(&mut self.heap)?;
        match overload {
            Some(overload) => self.call_value(module, host, overload, &positional, keywords),
            None => self.call_fallback(module, builtin, &positional, keywords, *fault),
        }
    }
}

/// The wrapped value of `argument`, or of each item if it is a tuple.
fn unwrap_argument(heap: &mut Heap, argument: Value) -> Result<Value> {
    let argument = heap.unwrap_instance(argument);
    if !argument.has_tag(Kind::Tuple) {
        return Ok(argument);
    }
    let items = heap.collect_items(argument)?;
    let unwrapped: Vec<_> = items.iter().map(|item| heap.unwrap_instance(*item)).collect();
    if unwrapped == items { Ok(argument) } else { heap.new_tuple(&unwrapped) }
}

/// The offsets and contents of the words that change when the native iterators among `values` advance.
fn save_iterators(heap: &Heap, values: impl Iterator<Item = Value>) -> Result<Vec<(usize, Value)>> {
    let (mut pending, mut words): (Vec<_>, _) = (values.filter(|value| is_iterator(*value)).collect(), Vec::new());
    while let Some(iterator) = pending.pop() {
        let [_, _, third] = heap.read_fields(iterator)?;
        let sources =
            if iterator.has_tag(Kind::Generator) { vec![third] } else { heap.list_inner_iterators(iterator)? };
        heap.charge(8 + sources.len())?;
        heap.check_size(size_of_val(&words[..]) + size_of_val(&pending[..]))?;
        pending.extend(sources.into_iter().filter(|source| is_iterator(*source)));
        if iterator.has_tag(Kind::Iterator) {
            words.extend(iterator.to_block().to_range().zip(heap.read(iterator.to_block())?.iter().copied()));
        }
    }
    Ok(words)
}

#[inline]
pub(super) fn is_iterator(value: Value) -> bool {
    value.has_tag(Kind::Iterator) || value.has_tag(Kind::Generator)
}
