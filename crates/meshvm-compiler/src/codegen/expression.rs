//! Expressions and calls.

use meshvm_vm::bytecode::{ConstantIndex, Instruction, Operand, Register, Window};

use super::{Generator, list_registers};
use crate::ir::{Arguments, Constant, Expression, ExpressionKind, FunctionId, Item};

impl Generator<'_> {
    /// Evaluates `expression` to an operand that keeps its value until the next assignment statement.
    pub(super) fn emit_operand(&mut self, expression: &Expression) -> Operand {
        if let ExpressionKind::Variable(id) = expression.kind
            && let Some(register) = self.find_stable_register(id)
        {
            self.generate_scoped(expression.line, |generator| generator.emit_bound_check(id, register));
            return Operand::Register(register);
        }
        self.emit_copy(expression)
    }

    /// Evaluates `expression` to an operand that no assignment changes.
    pub(super) fn emit_copy(&mut self, expression: &Expression) -> Operand {
        if let Some(constant) = expression.as_constant() {
            return self.intern_operand(constant);
        }
        let register = self.allocate_register();
        self.emit_expression(expression, register);
        Operand::Register(register)
    }

    pub(super) fn move_to_register(&mut self, operand: Operand) -> Register {
        if let Operand::Register(register) = operand {
            return register;
        }
        let register = self.allocate_register();
        self.emit_move(register, operand);
        register
    }

    /// Evaluates `expressions` into consecutive registers.
    pub(super) fn emit_window<'e>(&mut self, expressions: impl Iterator<Item = &'e Expression> + Clone) -> Window {
        let registers = expressions.clone().map(|expression| match expression.kind {
            ExpressionKind::Variable(id) => self.find_stable_register(id),
            _ => None,
        });
        let window = Self::find_window(registers).unwrap_or_else(|| self.allocate_window(expressions.clone().count()));
        expressions
            .zip(list_registers(window))
            .for_each(|(expression, register)| self.emit_expression(expression, register));
        window
    }

    /// Evaluates `expression` and then writes `destination`, which may be a variable that the expression reads or that
    /// an exception handler will read.
    pub(super) fn emit_expression(&mut self, expression: &Expression, destination: Register) {
        self.generate_scoped(expression.line, |generator| {
            if let Some(instruction) = generator.emit_operands(expression, destination) {
                generator.emit(instruction);
            }
        });
    }

    /// Emits the code of `expression` up to its final instruction, and returns that if it has one.
    fn emit_operands(&mut self, expression: &Expression, destination: Register) -> Option<Instruction> {
        Some(match &expression.kind {
            ExpressionKind::Constant(constant) => {
                Instruction::Move { destination, source: self.intern_operand(constant) }
            }
            ExpressionKind::Variable(id) => {
                self.emit_load(*id, destination);
                return None;
            }
            ExpressionKind::Assign(id, value) => {
                let source = self.emit_operand(value);
                self.emit_store(*id, source);
                Instruction::Move { destination, source }
            }
            ExpressionKind::Closure { function, computed_defaults } => {
                let values = self.emit_closure_values(*function, computed_defaults);
                Instruction::MakeFunction { destination, function: function.0 as u16, values }
            }
            ExpressionKind::Unary(operator, operand) => {
                Instruction::Unary { operator: *operator, destination, source: self.emit_operand(operand) }
            }
            ExpressionKind::Binary(operator, left, right) => {
                let (left, right) = (self.emit_operand(left), self.emit_operand(right));
                Instruction::Binary { operator: *operator, in_place: false, destination, left, right }
            }
            ExpressionKind::Compare(left, links) if let [(operator, right)] = &links[..] => {
                let (left, right) = (self.emit_operand(left), self.emit_operand(right));
                Instruction::Compare { operator: *operator, destination, left, right }
            }
            ExpressionKind::Compare(first, links) if self.module.defines_comparisons => {
                let (result, end) = (self.allocate_register(), self.assembler.create_label());
                let (source, mut left) = (Operand::Register(result), self.emit_operand(first));
                for (index, (operator, operand)) in links.iter().enumerate() {
                    if index > 0 {
                        self.emit(Instruction::JumpIf { condition: source, expected: false, target: end.0 });
                    }
                    let right = self.emit_operand(operand);
                    self.emit(Instruction::Compare { operator: *operator, destination: result, left, right });
                    left = right;
                }
                self.assembler.bind_label(end);
                Instruction::Move { destination, source }
            }
            ExpressionKind::Compare(..) => {
                let [if_true, if_false] = [true, false].map(|value| Constant::Bool(value).at_line(self.line));
                self.emit_conditional(expression, &if_true, &if_false, destination);
                return None;
            }
            ExpressionKind::Conditional { condition, if_true, if_false } => {
                self.emit_conditional(condition, if_true, if_false, destination);
                return None;
            }
            ExpressionKind::Logical { stop_at, operands } => {
                let (result, end) = (self.allocate_register(), self.assembler.create_label());
                let source = Operand::Register(result);
                for (index, operand) in operands.iter().enumerate() {
                    if index > 0 {
                        self.emit(Instruction::JumpIf { condition: source, expected: *stop_at, target: end.0 });
                    }
                    self.emit_expression(operand, result);
                }
                self.assembler.bind_label(end);
                Instruction::Move { destination, source }
            }
            ExpressionKind::Collection(collection, items) => self.emit_collection(*collection, items, destination),
            ExpressionKind::Subscript(subscript) => {
                let object = self.emit_operand(&subscript.object);
                self.emit_index(&subscript.index).build_load(object, destination)
            }
            ExpressionKind::Attribute(object, name) => {
                let object = self.emit_operand(object);
                Instruction::GetAttribute { destination, object, name: self.pool.intern_name(name) }
            }
            ExpressionKind::Format { value, conversion, specification } => {
                let (source, specification) = (self.emit_operand(value), self.emit_operand(specification));
                Instruction::Format { destination, source, conversion: *conversion, specification }
            }
            ExpressionKind::Concatenate(parts) => {
                Instruction::Concatenate { destination, parts: self.emit_window(parts.iter()) }
            }
            ExpressionKind::Iterator(iterable) => {
                self.emit_iterator(iterable, destination);
                return None;
            }
            ExpressionKind::Call(callee, arguments) => {
                let callee = self.emit_operand(callee);
                let (arguments, keywords) = self.emit_arguments(arguments);
                Instruction::Call { destination, callee, arguments, keywords }
            }
            ExpressionKind::CallMethod(receiver, text, arguments) => {
                let (receiver, name) = (self.emit_operand(receiver), self.pool.intern_name(text));
                // CPython looks the method up before it evaluates the arguments.
                if !arguments.values.iter().all(|value| self.is_inert(value)) {
                    if !meshvm_vm::is_attribute(text) {
                        let method = self.allocate_register();
                        self.emit(Instruction::GetAttribute { destination: method, object: receiver, name });
                        let (arguments, keywords) = self.emit_arguments(arguments);
                        return Some(Instruction::Call {
                            destination,
                            callee: Operand::Register(method),
                            arguments,
                            keywords,
                        });
                    }
                    self.emit(Instruction::CheckAttribute { object: receiver, name });
                }
                let (arguments, keywords) = self.emit_arguments(arguments);
                Instruction::CallMethod { destination, receiver, name, arguments, keywords }
            }
            ExpressionKind::CallStarred { callee, positional, keywords } => {
                self.emit_starred_call(callee, positional, keywords, destination)
            }
            ExpressionKind::MatchException(exception, classes) => {
                let classes = self.emit_operand(classes);
                Instruction::MatchException { destination, exception: self.registers[exception], classes }
            }
            ExpressionKind::Block { locals, body, result } => {
                self.emit_scope(locals, |generator| {
                    generator.emit_statements(body);
                    generator.emit_load(*result, destination);
                });
                return None;
            }
            ExpressionKind::Yield(item) => {
                let source = self.emit_operand(item);
                self.emit(Instruction::Yield { source });
                Instruction::Receive { destination }
            }
        })
    }

    /// Whether evaluating `expression` has no effect and cannot raise.
    pub(super) fn is_inert(&self, expression: &Expression) -> bool {
        use meshvm_vm::bytecode::Collection::{List, Tuple};
        match &expression.kind {
            ExpressionKind::Constant(_) => true,
            ExpressionKind::Variable(id) => self.find_register(*id).is_some_and(|index| self.assembler.is_bound(index)),
            ExpressionKind::Collection(collection, items) => {
                let is_inert_item = |item: &Item| item.as_single().is_some_and(|value| self.is_inert(value));
                items.is_empty() || (matches!(collection, List | Tuple) && items.iter().all(is_inert_item))
            }
            _ => false,
        }
    }

    fn emit_conditional(
        &mut self,
        condition: &Expression,
        if_true: &Expression,
        if_false: &Expression,
        destination: Register,
    ) {
        let [otherwise, end] = std::array::from_fn(|_| self.assembler.create_label());
        self.emit_branch(condition, false, otherwise);
        self.emit_expression(if_true, destination);
        self.emit_jump(end);
        self.assembler.bind_label(otherwise);
        self.emit_expression(if_false, destination);
        self.assembler.bind_label(end);
    }

    fn emit_closure_values(&mut self, function: FunctionId, computed_defaults: &[Expression]) -> Window {
        let captures = &self.module.functions[function.0].captures;
        let window = self.allocate_window(computed_defaults.len() + captures.len());
        let mut registers = list_registers(window);
        for (default, register) in computed_defaults.iter().zip(&mut registers) {
            self.emit_expression(default, register);
        }
        for (variable, register) in captures.iter().zip(registers) {
            self.emit_move(register, Operand::Register(self.registers[variable]));
        }
        window
    }

    fn emit_arguments(&mut self, arguments: &Arguments) -> (Window, Option<ConstantIndex>) {
        let keywords = &arguments.keywords[..];
        let names = (!keywords.is_empty()).then(|| self.pool.intern_constant(&Constant::Tuple(keywords.into())));
        (self.emit_window(arguments.values.iter()), names)
    }
}
