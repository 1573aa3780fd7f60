//! The tables of constants and globals that all functions share.

use indexmap::IndexSet;
use meshvm_vm::bytecode::{self, ConstantIndex, GlobalIndex};
use rustc_hash::FxHashMap;

use crate::ir::{Constant, VariableId};

#[derive(Default)]
pub(super) struct Pool {
    pub(super) constants: Vec<bytecode::Constant>,
    pub(super) globals: IndexSet<VariableId>,
    constant_indices: FxHashMap<Constant, ConstantIndex>,
}

impl Pool {
    pub(super) fn intern_constant(&mut self, constant: &Constant) -> ConstantIndex {
        if let Some(index) = self.constant_indices.get(constant) {
            return *index;
        }
        let encoded = match constant {
            Constant::None => bytecode::Constant::None,
            Constant::Bool(value) => bytecode::Constant::Bool(*value),
            Constant::Int(value) => bytecode::Constant::Int(*value),
            Constant::BigInt(value) => bytecode::Constant::BigInt(value.to_signed_bytes_le()),
            Constant::Float(bits) => bytecode::Constant::Float(f64::from_bits(*bits)),
            Constant::Str(text) => bytecode::Constant::Str(text.to_string()),
            Constant::Bytes(bytes) => bytecode::Constant::Bytes(bytes.to_vec()),
            Constant::Tuple(items) => {
                bytecode::Constant::Tuple(items.iter().map(|item| self.intern_constant(item)).collect())
            }
            Constant::Builtin(name) => bytecode::Constant::Builtin(name.to_string()),
            Constant::ExceptionClass { name, base } => {
                bytecode::Constant::ExceptionClass { name: name.to_string(), base: self.intern_constant(base) }
            }
            Constant::Function(function) => bytecode::Constant::Function(function.0 as u16),
        };
        let index = self.constants.len() as ConstantIndex;
        self.constants.push(encoded);
        self.constant_indices.insert(constant.clone(), index);
        index
    }

    pub(super) fn intern_name(&mut self, name: &str) -> ConstantIndex {
        self.intern_constant(&Constant::Str(name.into()))
    }

    pub(super) fn intern_global(&mut self, variable: VariableId) -> GlobalIndex {
        self.globals.insert_full(variable).0 as GlobalIndex
    }
}
