//! Branches, loops and exception handling.

use meshvm_vm::bytecode::{CompareOperator, Instruction, Operand, Register, UnaryOperator};

use super::Generator;
use super::assembler::Label;
use crate::fold::fold_truth;
use crate::ir::{Constant, Expression, ExpressionKind, LoopId, Statement, Target, VariableId};

/// A way to leave a block other than by reaching its end.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Exit {
    Break(LoopId),
    Continue(LoopId),
    Return,
    Raise,
}

pub(super) enum Enclosure {
    Loop {
        id: LoopId,
        break_label: Label,
        continue_label: Label,
    },
    /// A finalizer is emitted once. Every exit from the body stores its one-based index into `exits` in `exit_code`,
    /// and its return value or exception in `payload`; the code after the finalizer resumes that exit.
    Finally {
        finalizer: Label,
        exit_code: Register,
        payload: Register,
        exits: Vec<Exit>,
    },
}

impl Generator<'_> {
    pub(super) fn emit_jump(&mut self, label: Label) {
        self.emit(Instruction::Jump { target: label.0 });
    }

    /// Jumps to `label` if `bool(condition) == expected`.
    pub(super) fn emit_branch(&mut self, condition: &Expression, expected: bool, label: Label) {
        self.generate_scoped(condition.line, |generator| match &condition.kind {
            ExpressionKind::Constant(constant) if let Some(truth) = fold_truth(constant) => {
                if truth == expected {
                    generator.emit_jump(label);
                }
            }
            ExpressionKind::Unary(UnaryOperator::Not, operand) => generator.emit_branch(operand, !expected, label),
            ExpressionKind::Logical { stop_at, operands } => {
                let (last, others) = operands.split_last().expect("a logical operation has operands");
                let end = generator.assembler.create_label();
                for operand in others {
                    generator.emit_branch(operand, *stop_at, if *stop_at == expected { label } else { end });
                }
                generator.emit_branch(last, expected, label);
                generator.assembler.bind_label(end);
            }
            ExpressionKind::Compare(first, links) => {
                let end = generator.assembler.create_label();
                let mut left = generator.emit_operand(first);
                for (index, (operator, operand)) in links.iter().enumerate() {
                    let right = generator.emit_operand(operand);
                    if expected && index + 1 == links.len() {
                        generator.emit_comparison_branch(*operator, [left, right], true, label);
                    } else {
                        generator.emit_comparison_branch(
                            *operator,
                            [left, right],
                            false,
                            if expected { end } else { label },
                        );
                    }
                    left = right;
                }
                generator.assembler.bind_label(end);
            }
            _ => {
                let condition = generator.emit_operand(condition);
                generator.emit(Instruction::JumpIf { condition, expected, target: label.0 });
            }
        });
    }

    fn emit_comparison_branch(
        &mut self,
        operator: CompareOperator,
        operands: [Operand; 2],
        expected: bool,
        label: Label,
    ) {
        self.generate_scoped(self.line, |generator| {
            let ([left, right], destination) = (operands, generator.allocate_register());
            generator.emit(Instruction::Compare { operator, destination, left, right });
            generator.emit(Instruction::JumpIf {
                condition: Operand::Register(destination),
                expected,
                target: label.0,
            });
        });
    }

    pub(super) fn emit_if(&mut self, branches: &[(Expression, Vec<Statement>)], otherwise: &[Statement]) {
        let end = self.assembler.create_label();
        for (index, (condition, body)) in branches.iter().enumerate() {
            let next = self.assembler.create_label();
            self.emit_branch(condition, false, next);
            self.emit_statements(body);
            if index + 1 < branches.len() || !otherwise.is_empty() {
                self.emit_jump(end);
            }
            self.assembler.bind_label(next);
        }
        self.emit_statements(otherwise);
        self.assembler.bind_label(end);
    }

    pub(super) fn emit_while(
        &mut self,
        id: LoopId,
        condition: &Expression,
        body: &[Statement],
        otherwise: &[Statement],
    ) {
        self.emit_loop(id, body, otherwise, |generator, exhausted| generator.emit_branch(condition, false, exhausted));
    }

    pub(super) fn emit_for(
        &mut self,
        id: LoopId,
        target: &Target,
        iterable: &Expression,
        body: &[Statement],
        otherwise: &[Statement],
    ) {
        let iterator = self.allocate_register();
        self.emit_iterator(iterable, iterator);
        self.emit_loop(id, body, otherwise, |generator, exhausted| {
            let destination = generator.find_target_register(target).unwrap_or_else(|| generator.allocate_register());
            generator.emit(Instruction::ForNext { destination, iterator, exit: exhausted.0 });
            generator.emit_target_store(target, Operand::Register(destination));
        });
    }

    /// `emit_header` starts an iteration, or jumps to its label if there is none.
    fn emit_loop(
        &mut self,
        id: LoopId,
        body: &[Statement],
        otherwise: &[Statement],
        emit_header: impl FnOnce(&mut Self, Label),
    ) {
        let [exhausted, break_label] = std::array::from_fn(|_| self.assembler.create_label());
        let continue_label = self.assembler.mark_position();
        self.generate_scoped(self.line, |generator| emit_header(generator, exhausted));
        self.emit_enclosed(Enclosure::Loop { id, break_label, continue_label }, body);
        self.emit_jump(continue_label);
        self.assembler.bind_label(exhausted);
        self.emit_statements(otherwise);
        self.assembler.bind_label(break_label);
    }

    pub(super) fn emit_iterator(&mut self, iterable: &Expression, destination: Register) {
        self.generate_scoped(self.line, |generator| {
            let source = generator.emit_operand(iterable);
            generator.emit(Instruction::GetIterator { destination, source });
        });
    }

    fn emit_enclosed(&mut self, enclosure: Enclosure, body: &[Statement]) -> Enclosure {
        self.enclosures.push(enclosure);
        self.emit_statements(body);
        self.enclosures.pop().expect("enclosures are balanced")
    }

    pub(super) fn emit_break(&mut self, id: LoopId) {
        self.emit_exit(Exit::Break(id), None);
    }

    pub(super) fn emit_continue(&mut self, id: LoopId) {
        self.emit_exit(Exit::Continue(id), None);
    }

    pub(super) fn emit_return(&mut self, value: &Expression) {
        let source = self.emit_operand(value);
        self.emit_exit(Exit::Return, Some(source));
    }

    /// Jumps to the destination of `exit`, or to the innermost finalizer on the way.
    fn emit_exit(&mut self, exit: Exit, value: Option<Operand>) {
        let value = value.unwrap_or_else(|| self.intern_operand(&Constant::None));
        for enclosure in self.enclosures.iter_mut().rev() {
            match *enclosure {
                Enclosure::Loop { id, break_label: label, .. } if exit == Exit::Break(id) => {
                    return self.emit_jump(label);
                }
                Enclosure::Loop { id, continue_label: label, .. } if exit == Exit::Continue(id) => {
                    return self.emit_jump(label);
                }
                Enclosure::Loop { .. } => {}
                Enclosure::Finally { finalizer, exit_code, payload, ref mut exits } => {
                    if !exits.contains(&exit) {
                        exits.push(exit);
                    }
                    let code = exits.iter().take_while(|other| **other != exit).count() + 1;
                    self.emit_move(payload, value);
                    self.emit_exit_code(exit_code, code);
                    return self.emit_jump(finalizer);
                }
            }
        }
        self.emit(Instruction::Return { source: value });
    }

    fn emit_exit_code(&mut self, destination: Register, code: usize) {
        let source = self.intern_operand(&Constant::Int(code as i64));
        self.emit_move(destination, source);
    }

    pub(super) fn emit_try(
        &mut self,
        body: &[Statement],
        exception: VariableId,
        handler: &[Statement],
        otherwise: &[Statement],
    ) {
        let [handler_label, end] = std::array::from_fn(|_| self.assembler.create_label());
        let register = self.allocate_variable(exception);
        let start = self.assembler.mark_position();
        self.assembler.add_edge(handler_label);
        self.emit_statements(body);
        self.assembler.add_handler(start, handler_label, register);
        self.emit_statements(otherwise);
        self.emit_jump(end);
        self.assembler.bind_label(handler_label);
        self.mark_bound(exception);
        self.emit_statements(handler);
        self.assembler.bind_label(end);
    }

    pub(super) fn emit_finally(&mut self, body: &[Statement], finalizer_body: &[Statement]) {
        let [handler_label, finalizer, end] = std::array::from_fn(|_| self.assembler.create_label());
        let (exit_code, payload) = (self.allocate_register(), self.allocate_register());
        let start = self.assembler.mark_position();
        self.assembler.add_edge(handler_label);
        let enclosure = Enclosure::Finally { finalizer, exit_code, payload, exits: vec![Exit::Raise] };
        let Enclosure::Finally { exits, .. } = self.emit_enclosed(enclosure, body) else {
            unreachable!("enclosures are balanced")
        };
        self.assembler.add_handler(start, handler_label, payload);
        // Without a value, `payload` would be live, and so kept across hops, from the start of the function.
        self.emit_exit_code(payload, 0);
        self.emit_exit_code(exit_code, 0);
        self.emit_jump(finalizer);
        self.assembler.bind_label(handler_label);
        self.emit_exit_code(exit_code, 1);

        self.assembler.bind_label(finalizer);
        self.emit_statements(finalizer_body);
        self.emit(Instruction::JumpIf { condition: Operand::Register(exit_code), expected: false, target: end.0 });
        for (index, exit) in exits.iter().enumerate() {
            let next = self.assembler.create_label();
            if index + 1 < exits.len() {
                let code = self.intern_operand(&Constant::Int(index as i64 + 1));
                self.emit_comparison_branch(CompareOperator::Equal, [Operand::Register(exit_code), code], false, next);
            }
            match exit {
                Exit::Raise => self.emit(Instruction::Reraise { exception: payload }),
                _ => self.emit_exit(*exit, Some(Operand::Register(payload))),
            }
            self.assembler.bind_label(next);
        }
        self.assembler.bind_label(end);
    }
}
