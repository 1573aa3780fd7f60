//! Access to variables in registers, cells and globals.

use meshvm_vm::bytecode::{GlobalIndex, Instruction, Operand, Register, Window};

use super::Generator;
use crate::ir::{Function, VariableId};

enum Storage {
    Register(Register),
    Cell(Register),
    Global(GlobalIndex),
}

impl Generator<'_> {
    fn find_storage(&mut self, id: VariableId) -> Storage {
        match self.registers.get(&id) {
            Some(&register) if self.module.variables[id.0].needs_cell() => Storage::Cell(register),
            Some(&register) => Storage::Register(register),
            None => {
                assert!(self.module.variables[id.0].owner.is_none(), "local variable {id:?} has no register");
                Storage::Global(self.pool.intern_global(id))
            }
        }
    }

    /// Returns the register that holds the value of `id`, unless that is in a cell or a global.
    pub(super) fn find_register(&self, id: VariableId) -> Option<Register> {
        self.registers.get(&id).copied().filter(|_| !self.module.variables[id.0].needs_cell())
    }

    /// Like `find_register`, for a variable that no expression changes.
    pub(super) fn find_stable_register(&self, id: VariableId) -> Option<Register> {
        self.find_register(id).filter(|_| !self.module.variables[id.0].is_assigned_inline)
    }

    /// Returns the window that `registers` form, if they exist and are consecutive.
    pub(super) fn find_window(mut registers: impl Iterator<Item = Option<Register>>) -> Option<Window> {
        let first = registers.next()??;
        registers.try_fold(Window { first, count: 1 }, |window, register| {
            (register? == first.checked_add(window.count)?)
                .then_some(Window { first, count: window.count.checked_add(1)? })
        })
    }

    pub(super) fn allocate_variable(&mut self, id: VariableId) -> Register {
        let register = self.allocate_register();
        self.registers.insert(id, register);
        self.assembler.set_bound(register, false);
        register
    }

    /// Lays out the frame as the VM expects it: parameters, captures, other variables.
    pub(super) fn emit_prologue(&mut self, function: &Function) {
        let signature = &function.signature;
        let variadic_count =
            usize::from(signature.has_variadic_positional) + usize::from(signature.has_variadic_keyword);
        let (parameters, others) = function.locals.split_at(signature.defaults.len() + variadic_count);
        for &id in parameters.iter().chain(&function.captures) {
            self.allocate_variable(id);
            self.mark_bound(id);
        }
        for &id in others {
            self.allocate_variable(id);
        }
        for &id in &function.locals {
            if let Storage::Cell(register) = self.find_storage(id) {
                self.emit(Instruction::MakeCell { register });
            }
        }
    }

    /// Runs `emit_body` with new variables `locals`.
    pub(super) fn emit_scope(&mut self, locals: &[VariableId], emit_body: impl FnOnce(&mut Self)) {
        let mut optional_clears = Vec::new();
        for &id in locals {
            let register = self.allocate_variable(id);
            let position = self.assembler.emit(Instruction::Clear { register }, self.line);
            match self.find_storage(id) {
                Storage::Cell(_) => self.emit(Instruction::MakeCell { register }),
                _ => optional_clears.extend(position.map(|position| (id, position))),
            }
        }
        emit_body(self);
        for (id, position) in optional_clears {
            if !self.checked_variables.contains(&id) {
                self.assembler.remove_instruction(position);
            }
        }
    }

    /// Records that `id` has a value from here on. A variable that can be deleted is checked at every read instead.
    pub(super) fn mark_bound(&mut self, id: VariableId) {
        if let Some(register) = self.find_register(id) {
            self.assembler.set_bound(register, !self.module.variables[id.0].is_deleted);
        }
    }

    /// Raises `UnboundLocalError` if `id`, which is in `register`, has no value.
    pub(super) fn emit_bound_check(&mut self, id: VariableId, register: Register) {
        if !self.assembler.is_bound(register) {
            let name = self.pool.intern_name(&self.module.variables[id.0].name);
            self.emit(Instruction::CheckBound { register, name });
            self.checked_variables.insert(id);
            self.mark_bound(id);
        }
    }

    pub(super) fn emit_load(&mut self, id: VariableId, destination: Register) {
        match self.find_storage(id) {
            Storage::Register(register) => {
                self.emit_bound_check(id, register);
                self.emit_move(destination, Operand::Register(register));
            }
            Storage::Cell(cell) => {
                let name = self.pool.intern_name(&self.module.variables[id.0].name);
                self.emit(Instruction::LoadCell { destination, cell, name });
            }
            Storage::Global(global) => self.emit(Instruction::LoadGlobal { destination, global }),
        }
    }

    pub(super) fn emit_store(&mut self, id: VariableId, source: Operand) {
        match self.find_storage(id) {
            Storage::Register(register) => self.emit_move(register, source),
            Storage::Cell(cell) => self.emit(Instruction::StoreCell { cell, source }),
            Storage::Global(global) => self.emit(Instruction::StoreGlobal { global, source }),
        }
        self.mark_bound(id);
    }

    pub(super) fn emit_unbind(&mut self, id: VariableId) {
        let register = self.find_register(id).unwrap_or_else(|| self.allocate_register());
        self.emit(Instruction::Clear { register });
        self.emit_store(id, Operand::Register(register));
    }
}
