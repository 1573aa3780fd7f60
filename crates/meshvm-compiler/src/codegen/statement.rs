//! Statements and assignment targets. `control` has the statements that jump.

use meshvm_vm::bytecode::{BinaryOperator, Collection, Instruction, Operand, Register};

use super::{Generator, list_registers};
use crate::ir::{Expression, ExpressionKind, Index, Item, Statement, StatementKind, Subscript, Target};

/// The evaluated index of a subscript.
#[derive(Clone, Copy)]
pub(super) enum IndexOperands {
    Key(Operand),
    Slice([Operand; 3]),
}

impl IndexOperands {
    pub(super) fn build_load(self, object: Operand, destination: Register) -> Instruction {
        match self {
            Self::Key(key) => Instruction::GetItem { destination, object, key },
            Self::Slice([start, stop, step]) => Instruction::GetSlice { destination, object, start, stop, step },
        }
    }

    fn build_store(self, object: Register, source: Operand) -> Instruction {
        match self {
            Self::Key(key) => Instruction::SetItem { object, key, source },
            Self::Slice([start, stop, step]) => Instruction::SetSlice { object, start, stop, step, source },
        }
    }

    fn build_deletion(self, object: Register) -> Instruction {
        match self {
            Self::Key(key) => Instruction::DeleteItem { object, key },
            Self::Slice([start, stop, step]) => Instruction::DeleteSlice { object, start, stop, step },
        }
    }
}

impl Generator<'_> {
    pub(super) fn emit_statements(&mut self, statements: &[Statement]) {
        for statement in statements {
            self.generate_scoped(statement.line, |generator| generator.emit_statement(&statement.kind));
        }
    }

    fn emit_statement(&mut self, statement: &StatementKind) {
        match statement {
            StatementKind::Evaluate(expression) => {
                self.emit_operand(expression);
            }
            StatementKind::Assign { targets, value } => self.emit_assignment(targets, value),
            StatementKind::Augment { target, operator, value } => self.emit_augmentation(target, *operator, value),
            StatementKind::Delete(target) => self.emit_deletion(target),
            StatementKind::Unbind(variable) => self.emit_unbind(*variable),
            StatementKind::Append { collection, item } => self.emit_item(self.registers[collection], item),
            StatementKind::If { branches, otherwise } => self.emit_if(branches, otherwise),
            StatementKind::While { id, condition, body, otherwise } => self.emit_while(*id, condition, body, otherwise),
            StatementKind::For { id, target, iterable, body, otherwise } => {
                self.emit_for(*id, target, iterable, body, otherwise);
            }
            StatementKind::Break(id) => self.emit_break(*id),
            StatementKind::Continue(id) => self.emit_continue(*id),
            StatementKind::Return(value) => self.emit_return(value),
            StatementKind::Yield(value) => {
                let source = self.emit_operand(value);
                self.emit(Instruction::Yield { source });
            }
            StatementKind::Raise(value) => {
                let source = self.emit_operand(value);
                self.emit(Instruction::Raise { source });
            }
            StatementKind::Reraise(variable) => self.emit(Instruction::Reraise { exception: self.registers[variable] }),
            StatementKind::Try { body, exception, handler, otherwise } => {
                self.emit_try(body, *exception, handler, otherwise);
            }
            StatementKind::Finally { body, finalizer } => self.emit_finally(body, finalizer),
            StatementKind::Scope { locals, body } => {
                self.emit_scope(locals, |generator| generator.emit_statements(body))
            }
        }
    }

    fn emit_assignment(&mut self, targets: &[Target], value: &Expression) {
        if let [Target::Unpack { targets, starred: None }] = targets
            && let ExpressionKind::Collection(Collection::Tuple | Collection::List, items) = &value.kind
            && let Some(values) = items.iter().map(Item::as_single).collect::<Option<Vec<_>>>()
            && values.len() == targets.len()
        {
            // `a, b = b, a` needs no tuple.
            let sources: Vec<_> = values.into_iter().map(|value| self.emit_copy(value)).collect();
            targets.iter().zip(sources).for_each(|(target, source)| self.emit_target_store(target, source));
        } else if let [target] = targets {
            match self.find_target_register(target) {
                Some(register) => {
                    self.emit_expression(value, register);
                    self.emit_target_store(target, Operand::Register(register));
                }
                None => {
                    let source = self.emit_operand(value);
                    self.emit_target_store(target, source);
                }
            }
        } else {
            let source = self.emit_copy(value);
            targets.iter().for_each(|target| self.emit_target_store(target, source));
        }
    }

    /// Returns the register that assigning to `target` writes, if that is all it does.
    pub(super) fn find_target_register(&self, target: &Target) -> Option<Register> {
        match target {
            Target::Variable(variable) => self.find_register(*variable),
            _ => None,
        }
    }

    pub(super) fn emit_target_store(&mut self, target: &Target, source: Operand) {
        self.generate_scoped(self.line, |generator| match target {
            Target::Variable(variable) => generator.emit_store(*variable, source),
            Target::Subscript(subscript) => {
                let (object, index) = generator.emit_mutable_subscript(subscript);
                generator.emit(index.build_store(object, source));
            }
            Target::Attribute(object, name) => {
                let (object, name) = (generator.emit_operand(object), generator.pool.intern_name(name));
                generator.emit(Instruction::SetAttribute { object, name, source });
            }
            Target::Unpack { targets, starred } => {
                let window = Self::find_window(targets.iter().map(|target| generator.find_target_register(target)))
                    .unwrap_or_else(|| generator.allocate_window(targets.len()));
                generator.emit(Instruction::Unpack {
                    targets: window,
                    source,
                    starred: starred.map(|index| index as u16),
                });
                for (target, register) in targets.iter().zip(list_registers(window)) {
                    generator.emit_target_store(target, Operand::Register(register));
                }
            }
        });
    }

    fn emit_augmentation(&mut self, target: &Target, operator: BinaryOperator, value: &Expression) {
        let destination = self.find_target_register(target).unwrap_or_else(|| self.allocate_register());
        let updated = Operand::Register(destination);
        let emit_operation = |generator: &mut Self, left| {
            let right = generator.emit_operand(value);
            generator.emit(Instruction::Binary { operator, in_place: true, destination, left, right });
        };
        match target {
            Target::Variable(variable) => {
                let left = self.emit_operand(&variable.read_at(self.line));
                emit_operation(self, left);
                self.emit_store(*variable, updated);
            }
            Target::Subscript(subscript) => {
                let (object, index) = self.emit_mutable_subscript(subscript);
                self.emit(index.build_load(Operand::Register(object), destination));
                emit_operation(self, updated);
                self.emit(index.build_store(object, updated));
            }
            Target::Attribute(object, name) => {
                let (object, name) = (self.emit_operand(object), self.pool.intern_name(name));
                self.emit(Instruction::GetAttribute { destination, object, name });
                emit_operation(self, updated);
                self.emit(Instruction::SetAttribute { object, name, source: updated });
            }
            Target::Unpack { .. } => unreachable!("the parser refuses an augmented assignment to a tuple"),
        }
    }

    fn emit_deletion(&mut self, target: &Target) {
        match target {
            Target::Variable(variable) => {
                self.emit_operand(&variable.read_at(self.line));
                self.emit_unbind(*variable);
            }
            Target::Subscript(subscript) => {
                let (object, index) = self.emit_mutable_subscript(subscript);
                self.emit(index.build_deletion(object));
            }
            Target::Attribute(object, name) => {
                let (object, name) = (self.emit_operand(object), self.pool.intern_name(name));
                self.emit(Instruction::DeleteAttribute { object, name });
            }
            Target::Unpack { .. } => unreachable!("lowering flattens the targets of `del`"),
        }
    }

    fn emit_mutable_subscript(&mut self, subscript: &Subscript) -> (Register, IndexOperands) {
        let object = self.emit_operand(&subscript.object);
        (self.move_to_register(object), self.emit_index(&subscript.index))
    }

    pub(super) fn emit_index(&mut self, index: &Index) -> IndexOperands {
        match index {
            Index::Key(key) => IndexOperands::Key(self.emit_operand(key)),
            Index::Slice(bounds) => IndexOperands::Slice(bounds.each_ref().map(|bound| self.emit_operand(bound))),
        }
    }
}
