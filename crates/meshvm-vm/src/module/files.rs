//! Which file each global belongs to, and which functions a function names. Each file is named by the index of its top level.

use rustc_hash::FxHashMap;

use super::operands::get_operands;
use super::{Function, Module, QualifiedName};
use crate::bytecode::Instruction;
use crate::value::{Kind, Value};

/// Empty unless the module can call `map_parallel`.
#[derive(Debug, Default)]
pub(crate) struct Files {
    /// For each file, the global that tells whether its top level has begun. The main file and an empty one have none.
    pub flags: Vec<Option<usize>>,
    /// For each global, the file that has all its assignments. The library counts as the main file.
    pub owners: Vec<Option<usize>>,
    /// The index of the library's `map_parallel`.
    pub fork_caller: Option<usize>,
}

pub(super) fn get_assigned_global(instruction: &Instruction) -> Option<usize> {
    match *instruction {
        Instruction::StoreGlobal { global, .. } => Some(global.into()),
        _ => None,
    }
}

impl Files {
    pub(super) fn new(functions: &[Function], top_level_count: usize, global_count: usize) -> Self {
        let get_path = |index: usize| QualifiedName::parse(&functions[index].code.name).file;
        let top_levels: FxHashMap<_, _> = (0..top_level_count).map(|index| (get_path(index), index)).collect();
        let mut owners = vec![None; global_count];
        for (index, function) in functions.iter().enumerate() {
            let file = top_levels.get(&get_path(index)).copied();
            for global in function.code.instructions.iter().filter_map(get_assigned_global) {
                owners[global] = Some(file.filter(|_| owners[global].is_none_or(|owner| owner == file)));
            }
        }
        // The first global that the top level of an imported file assigns is its flag.
        let find_flag = |index: usize| {
            functions[index].code.instructions.iter().find_map(get_assigned_global).filter(|_| index > 0)
        };
        let is_fork_caller =
            |function: &Function| function.code.name == "map_parallel" && function.code.is_in_library();
        Self {
            flags: (0..top_level_count).map(find_flag).collect(),
            owners: owners.into_iter().map(Option::flatten).collect(),
            fork_caller: functions.iter().position(is_fork_caller),
        }
    }

    pub(crate) fn list_own_globals(&self, top_level: usize) -> Vec<usize> {
        (0..self.owners.len()).filter(|global| self.owners[*global] == Some(top_level)).collect()
    }
}

impl Function {
    /// The globals that the function reads or assigns, with repetitions.
    pub(crate) fn iter_globals(&self) -> impl Iterator<Item = usize> {
        self.code.instructions.iter().filter_map(|instruction| match *instruction {
            Instruction::LoadGlobal { global, .. } => Some(global.into()),
            _ => get_assigned_global(instruction),
        })
    }
}

impl Module {
    /// The indexes of the functions that `function` creates, or has among its constants and defaults.
    pub(crate) fn list_referenced_functions(&self, function: &Function) -> Vec<usize> {
        let (mut indexes, mut values) = (Vec::new(), function.defaults.to_vec());
        for instruction in &function.code.instructions {
            if let Instruction::MakeFunction { function, .. } = *instruction {
                indexes.push(function.into());
            }
            values.extend(get_operands(*instruction).constants.iter().map(|index| self.constants[usize::from(*index)]));
        }
        let mut visited_tuples = rustc_hash::FxHashSet::<Value>::default();
        while let Some(value) = values.pop() {
            match value.kind() {
                Kind::Function => indexes.push(value.to_payload() as usize),
                Kind::Tuple if visited_tuples.insert(value) => {
                    values.extend(&self.shared_words[value.to_block().to_range()])
                }
                _ => {}
            }
        }
        indexes
    }
}
