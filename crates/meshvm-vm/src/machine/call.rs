//! Calls and returns.

use smallvec::SmallVec;

use super::attribute::find_method;
use super::instruction::{expect_kind, read_operand};
use super::native_call::bind_native_arguments;
use super::shortcuts::get_callee;
use super::{FRAME_HEADER_LENGTH, Flow, Frame, Interpreter, WINDOW_LENGTH};
use crate::Host;
use crate::bytecode::{Instruction, ParameterDefault, Register};
use crate::classes::Hook;
use crate::fault::{Fault, Result, exception, new_corruption_error, unsupported};
use crate::limits::CALL_DEPTH_MAX;
use crate::module::Module;
use crate::module::specialize::Opcode;
use crate::native::NATIVE_PARAMETER_COUNT_MAX;
use crate::registry::{Builtin, Implementation};
use crate::signature::Keywords;
use crate::value::{Block, Kind, Value};

/// The cost of leaving the inner loop.
const CONTROL_GAS: usize = 4;
pub(super) const DICT_TYPE: Value = crate::native::get_builtin_value("dict");

type ArgumentList = SmallVec<[Value; NATIVE_PARAMETER_COUNT_MAX]>;

impl Interpreter {
    /// Executes an instruction that changes the call stack or needs the host.
    #[inline(always)]
    pub(super) fn execute_control_instruction(&mut self, module: &Module, host: &mut dyn Host) -> Result<Flow> {
        self.heap.charge(CONTROL_GAS)?;
        let frame = self.get_frame();
        let (heap, registers) = (&mut self.heap, &self.stack[frame.base..]);
        let read = |operand| read_operand(module, registers, operand);
        let mut arguments = ArgumentList::new();
        let (destination, callee, window, keyword_names) =
            match module.functions[frame.function].code.instructions[frame.address] {
                Instruction::Call { destination, callee, arguments, keywords } => {
                    (destination, read(callee), arguments, keywords)
                }
                Instruction::CallMethod { destination, receiver, name, arguments: window, keywords } => {
                    let callee = match find_method(heap, module, read(receiver), name) {
                        Ok((callee, receiver)) => {
                            arguments.extend(receiver);
                            callee
                        }
                        Err(fault) => {
                            let Fault::TailCall(lookup) = *fault else { return Err(fault) };
                            arguments.extend([lookup.callee, heap.new_tuple(&lookup.arguments)?]);
                            module.symbols.runtime.get_hook(Hook::CallResult)
                        }
                    };
                    (destination, callee, window, keywords)
                }
                Instruction::CallStarred { destination, callee, positional, keywords } => {
                    let (callee, read_register) = (read(callee), |register: Register| registers[usize::from(register)]);
                    let positional = heap.collect_items(expect_kind(read_register(positional), Kind::List)?)?;
                    let source = keywords.map(|dict| expect_kind(read_register(dict), Kind::Dict)).transpose()?;
                    let keywords = source.map(|dict| heap.collect_entries(dict)).transpose()?.unwrap_or_default();
                    self.get_frame_mut().result_register = destination.into();
                    // `dict(**record)` is a plain copy, which keeps the ETags.
                    if let Some(dict) = source.filter(|_| callee == DICT_TYPE && positional.is_empty())
                        && keywords.iter().all(|(key, _)| key.has_tag(Kind::Str))
                    {
                        return Ok(self.complete_call(dict));
                    }
                    if let Some(dict) = source.filter(|dict| self.heap.vm_version >= 2 && self.heap.has_etags(*dict)) {
                        return self.call_with_copied_keywords(module, host, callee, &positional, (dict, &keywords));
                    }
                    return self.call_value(module, host, callee, &positional, &keywords);
                }
                Instruction::ForNext { iterator, .. } => {
                    return self.resume_generator(module, registers[usize::from(iterator)]).map(|()| Flow::Continue);
                }
                Instruction::Yield { source } => return self.yield_item(module, read(source)).map(|()| Flow::Continue),
                Instruction::Return { source } => {
                    let result = read(source);
                    match module.functions[frame.function].operations[frame.address].opcode {
                        Opcode::ReturnCopy => self.merge_parameter_etags(module, result)?,
                        Opcode::ReturnObserved => self.merge_updated_etags()?,
                        _ => {}
                    }
                    return self.return_from_function(module, result);
                }
                instruction => unreachable!("{instruction:?} is executed within its frame"),
            };
        for argument in &registers[window.to_range()] {
            arguments.push(*argument);
        }
        self.get_frame_mut().result_register = destination.into();
        let Some(names) = keyword_names else { return self.call_value(module, host, callee, &arguments, &[]) };
        let names = self.heap.read(module.constants[usize::from(names)].to_block())?;
        let (positional, values) = arguments.split_at(arguments.len() - names.len());
        let keywords: SmallVec<[_; 4]> = names.iter().copied().zip(values.iter().copied()).collect();
        self.call_value(module, host, callee, positional, &keywords)
    }

    /// Calls `callee` for the current instruction, whose `result_register` is set.
    pub(super) fn call_value(
        &mut self,
        module: &Module,
        host: &mut dyn Host,
        callee: Value,
        positional: &[Value],
        keywords: &Keywords,
    ) -> Result<Flow> {
        self.heap.charge(positional.len() / 2)?;
        let get_builtin = |value| module.registry.get_builtin(value).ok_or_else(new_corruption_error);
        match callee.kind() {
            Kind::Builtin => self.call_builtin(module, host, get_builtin(callee)?, positional, keywords),
            Kind::Function => {
                self.call_function(module, callee.to_payload() as usize, Block::default(), positional, keywords)
            }
            Kind::Closure => {
                let ([index], fields) = (self.heap.read_fields(callee)?, callee.to_block());
                let values = Block { offset: fields.offset + 1, length: fields.length.saturating_sub(1) };
                self.call_function(module, index.to_usize(), values, positional, keywords)
            }
            Kind::BoundMethod => {
                let [method, receiver] = self.heap.read_fields(callee)?;
                let arguments: ArgumentList = [receiver].iter().chain(positional).copied().collect();
                if method.has_tag(Kind::BoundMethod) {
                    return Err(unsupported!("a bound method cannot be bound again"));
                }
                self.call_value(module, host, method, &arguments, keywords)
            }
            _ if let Some(method) = self.heap.find_special(callee, "__call__")? => {
                if !matches!(method.kind(), Kind::Function | Kind::Closure) {
                    return Err(unsupported!("__call__ must be a function"));
                }
                let arguments: ArgumentList = [callee].iter().chain(positional).copied().collect();
                self.call_value(module, host, method, &arguments, keywords)
            }
            Kind::Class => self.call_class(module, host, callee, positional, keywords),
            Kind::ExceptionClass if keywords.is_empty() => {
                let exception = self.heap.new_exception(callee, positional)?;
                Ok(self.complete_call(exception))
            }
            Kind::ExceptionClass => Err(crate::omissions::refuse_exception_keywords(&self.heap, callee)),
            _ => Err(exception!(TypeError, "'{}' object is not callable", self.heap.get_type_name(callee))),
        }
    }

    fn call_class(
        &mut self,
        module: &Module,
        host: &mut dyn Host,
        class: Value,
        positional: &[Value],
        keywords: &Keywords,
    ) -> Result<Flow> {
        let is_initializer = |method: &Value| {
            get_callee(&self.heap, *method)
                .and_then(|(index, _)| module.functions.get(index))
                .is_some_and(|function| function.code.is_initializer())
        };
        let mut arguments: ArgumentList = [class].iter().chain(positional).copied().collect();
        let Some(initializer) = self.heap.find_plain_initializer(class)?.filter(is_initializer) else {
            return self.call_value(
                module,
                host,
                module.symbols.runtime.get_hook(Hook::Construct),
                &arguments,
                keywords,
            );
        };
        arguments[0] = self.heap.new_instance(class, None)?;
        let flow = self.call_value(module, host, initializer, &arguments, keywords)?;
        let base = self.get_frame().base;
        self.stack[base - 1] = arguments[0];
        Ok(flow)
    }

    #[inline]
    fn call_builtin(
        &mut self,
        module: &Module,
        host: &mut dyn Host,
        builtin: &Builtin,
        positional: &[Value],
        keywords: &Keywords,
    ) -> Result<Flow> {
        match (builtin.implementation, positional) {
            (Implementation::RepeatInstruction, &[replies]) => self.repeat_instruction(module, host, replies),
            _ if self.heap.has_classes() => self.call_builtin_with_objects(module, host, builtin, positional, keywords),
            _ => self
                .call_native(module, host, builtin, positional, keywords)
                .or_else(|fault| self.call_fallback(module, builtin, positional, keywords, *fault)),
        }
    }

    #[inline]
    pub(super) fn call_native(
        &mut self,
        module: &Module,
        host: &mut dyn Host,
        builtin: &Builtin,
        positional: &[Value],
        keywords: &Keywords,
    ) -> Result<Flow> {
        let heap = &mut self.heap;
        let arguments = bind_native_arguments(heap, module, builtin, positional, keywords)?;
        let result = match builtin.implementation {
            Implementation::Function(function) | Implementation::Property(function) => function(heap, &arguments),
            Implementation::StopFunction(function) => {
                let start = heap.words.len();
                let result = if module.entry_caller.is_some() && heap.vm_version >= 2 {
                    self.call_observed_function(module, host, (builtin.name, function), &arguments)
                } else {
                    function(heap, &mut self.stop, host, &arguments)
                };
                self.postpone_collection(start);
                result
            }
            Implementation::Hop => return Ok(Flow::Hop { partition: heap.unwrap_instance(arguments[0]) }),
            Implementation::Children(native) => return self.call_child_native(module, native, &arguments),
            Implementation::RepeatInstruction => Err(new_corruption_error()),
            Implementation::Abstract => Err(unsupported!("cannot create '{}' instances in meshvm", builtin.name)),
        };
        Ok(self.complete_call(result?))
    }

    /// Calls the fallback of `builtin` if `fault` is a reason for that.
    pub(super) fn call_fallback(
        &mut self,
        module: &Module,
        builtin: &Builtin,
        positional: &[Value],
        keywords: &Keywords,
        fault: Fault,
    ) -> Result<Flow> {
        match (&fault, module.fallbacks.get(&builtin.value)) {
            (Fault::PendingGenerator(_) | Fault::NeedsFallback | Fault::PendingCalls(_), Some(fallback)) => {
                self.call_function(module, *fallback, Block::default(), positional, keywords)
            }
            (Fault::NeedsFallback, None) => {
                Err(unsupported!("{}() cannot call a function in this module", builtin.name))
            }
            _ => Err(fault.into()),
        }
    }

    /// Enters a bytecode function, or creates its generator. `closure` holds the values of `MakeFunction`.
    fn call_function(
        &mut self,
        module: &Module,
        index: usize,
        closure: Block,
        positional: &[Value],
        keywords: &Keywords,
    ) -> Result<Flow> {
        let function = module.functions.get(index).filter(|function| function.closure_length == closure.length);
        let function = function.ok_or_else(new_corruption_error)?;
        let base = self.prepare_frame(module, self.get_stack_length(module), index)?;
        let registers = &mut self.stack[base..base + function.register_count];
        function.signature.bind(&mut self.heap, positional, keywords, registers)?;
        let mut closure_values = self.heap.read(closure)?.iter().copied();
        for ((register, default), parameter) in
            registers.iter_mut().zip(&function.defaults).zip(&function.code.parameters)
        {
            let is_computed = parameter.default == ParameterDefault::Computed;
            let default = if is_computed { closure_values.next().unwrap_or(*default) } else { *default };
            *register = register.to_option().unwrap_or(default);
        }
        let captures = &mut registers[function.signature.get_slot_count()..];
        captures.iter_mut().zip(closure_values).for_each(|(register, value)| *register = value);
        if function.code.is_generator {
            let generator = super::generator::new_generator(&mut self.heap, index, registers)?;
            return Ok(self.complete_call(generator));
        }
        self.frames.push(Frame { function: index, address: 0, base, result_register: 0 });
        Ok(Flow::Continue)
    }

    /// Makes the slots of a frame of the function `index` unbound from `start` on, and returns the frame's base.
    #[inline]
    pub(super) fn prepare_frame(&mut self, module: &Module, start: usize, index: usize) -> Result<usize> {
        if self.frames.len() >= CALL_DEPTH_MAX {
            return Err(exception!(RecursionError, "maximum recursion depth exceeded"));
        }
        let (base, register_count) = (start + FRAME_HEADER_LENGTH, module.functions[index].register_count);
        self.heap.charge(4 + register_count / 4)?;
        let length = base + register_count.max(WINDOW_LENGTH);
        if self.stack.len() < length {
            self.stack.resize(length, Value::UNBOUND);
        }
        self.stack[start..base + register_count].fill(Value::UNBOUND);
        Ok(base)
    }

    /// Ends the call that the current frame is executing.
    #[inline]
    pub(super) fn complete_call(&mut self, result: Value) -> Flow {
        let frame = self.get_frame();
        self.stack[frame.base + frame.result_register] = result;
        self.get_frame_mut().address += 1;
        Flow::Continue
    }

    fn return_from_function(&mut self, module: &Module, result: Value) -> Result<Flow> {
        if self.frames.len() == 1 {
            return Ok(Flow::Finish { result });
        }
        if module.functions[self.get_frame().function].code.is_generator {
            // The instruction that resumed the generator runs again, and finds it finished.
            self.finish_generator(module, Some(result))?;
            self.frames.pop();
            return Ok(Flow::Continue);
        }
        let instance = self.stack[self.get_frame().base - 1].to_option();
        self.frames.pop();
        if instance.is_some() && result != Value::NONE {
            return Err(exception!(
                TypeError,
                "__init__() should return None, not '{}'",
                self.heap.get_type_name(result)
            ));
        }
        Ok(self.complete_call(instance.unwrap_or(result)))
    }
}
