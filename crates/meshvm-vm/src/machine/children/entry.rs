//! How a child finds the function that its parent has passed, although it has none of the parent's objects.

use serde::{Deserialize, Serialize};

use crate::bytecode::Instruction;
use crate::fault::{Result, exception, new_corruption_error};
use crate::machine::{Flow, GLOBALS_START, Interpreter};
use crate::module::observed::{ENTRY_CALLER_NAME, TOP_LEVEL_NAME};
use crate::module::{Module, QualifiedName};
use crate::native::Arguments;
use crate::value::{Kind, Value};

/// The cost of comparing the name of one function.
const NAME_GAS: usize = 8;
const INSTRUCTIONS_PER_GAS: usize = 4;

/// The natives that `library/_children.py` of the compiler calls.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ChildNative {
    Fork,
    GetInitializer,
    GetEntry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ChildEntry {
    /// The function of the `def` statement.
    pub definition: usize,
    /// If the statement has decorators or computed defaults, the global that it assigns.
    global: Option<usize>,
}

pub(super) fn get_name(module: &Module, function: usize) -> QualifiedName<'_> {
    QualifiedName::parse(module.functions.get(function).map_or("", |function| &function.code.name))
}

impl Interpreter {
    #[cold]
    pub(in crate::machine) fn call_child_native(
        &mut self,
        module: &Module,
        native: ChildNative,
        arguments: &Arguments,
    ) -> Result<Flow> {
        let result = match (native, self.lineage.child.map(|child| child.entry)) {
            (ChildNative::Fork, _) => return self.prepare_fork(module, arguments).map(|()| Flow::Fork),
            (ChildNative::GetInitializer, Some(entry)) if self.heap.vm_version == 1 => {
                self.find_initializer(module, entry)?
            }
            (ChildNative::GetInitializer, _) => self.top_levels.take_pending_import(module),
            (ChildNative::GetEntry, _) if self.top_levels.has_pending_import() => {
                // `call_entry` runs one initializer, so it starts again for each further one.
                self.get_frame_mut().address = 0;
                return Ok(Flow::Continue);
            }
            (ChildNative::GetEntry, Some(entry)) => {
                let function = self.load_entry(module, entry)?.to_option().ok_or_else(|| {
                    let name = get_name(module, entry.definition).path;
                    exception!(NameError, "the top level of a child has not defined the function '{name}'")
                })?;
                self.finish_replay().map(|()| function)?
            }
            (ChildNative::GetEntry, None) => arguments[0],
        };
        Ok(self.complete_call(result))
    }

    fn load_entry(&self, module: &Module, entry: ChildEntry) -> Result<Value> {
        match entry.global {
            Some(global) if global < module.global_names.len() => Ok(self.stack[GLOBALS_START + global]),
            None if entry.definition < module.functions.len() => {
                Ok(Value::from_payload(Kind::Function, entry.definition as u32))
            }
            _ => Err(new_corruption_error()),
        }
    }

    /// For VM version 1, returns the function that imports the file of `entry`, or `None`. The parent may have imported that
    /// file within a function.
    fn find_initializer(&self, module: &Module, entry: ChildEntry) -> Result<Value> {
        let file = get_name(module, entry.definition).file;
        if file.is_none() || (entry.global.is_some() && self.load_entry(module, entry)? != Value::UNBOUND) {
            return Ok(Value::NONE);
        }
        // The top levels are the first functions.
        let mut names = (0..).map(|index| get_name(module, index)).take_while(|name| name.path == TOP_LEVEL_NAME);
        let index = names.position(|name| name.file == file);
        Ok(index.map_or(Value::NONE, |index| Value::from_payload(Kind::Function, index as u32)))
    }

    /// Returns the function of the `def` statement that assigns `global`, unless a child could find another value there.
    fn find_definition(&self, module: &Module, global: usize) -> Result<Option<usize>> {
        let is_store = |instruction: &Instruction| match *instruction {
            Instruction::StoreGlobal { global: index, .. } => index as usize == global,
            _ => false,
        };
        let mut writers = Vec::new();
        for function in &module.functions {
            self.heap.charge(NAME_GAS + function.code.instructions.len() / INSTRUCTIONS_PER_GAS)?;
            if function.code.instructions.iter().any(is_store) {
                writers.push(QualifiedName::parse(&function.code.name));
            }
        }
        // Several files can define that name, and the main file can replace the function of another.
        let top_levels = writers.iter().filter(|writer| writer.path == TOP_LEVEL_NAME);
        let definition = (0..module.functions.len())
            .map(|index| (index, get_name(module, index)))
            .filter(|(_, name)| name.path == module.global_names[global])
            .filter(|(_, name)| top_levels.clone().any(|top_level| top_level.file == name.file))
            .max_by_key(|(_, name)| name.file.is_some());
        let initial = module.snapshot.as_ref().and_then(|snapshot| snapshot.stack.get(GLOBALS_START + global));
        // A child of any VM version runs the top levels of the main file and of the file of its function.
        let has_same_value = |file| {
            initial == Some(&self.stack[GLOBALS_START + global])
                || writers.iter().all(|writer| writer.path == TOP_LEVEL_NAME && [None, file].contains(&writer.file))
        };
        Ok(definition.filter(|(_, name)| has_same_value(name.file)).map(|(index, _)| index))
    }

    /// Whether the top level of any file is running.
    pub(super) fn is_at_top_level(&self, module: &Module) -> Result<bool> {
        self.heap.charge(self.frames.len())?;
        // The first frame is the top level of the main file, which ends with the call of the entry.
        let mut paths = self.frames.iter().skip(1).map(|frame| get_name(module, frame.function).path);
        Ok(paths.next() != Some(ENTRY_CALLER_NAME) || paths.any(|path| path == TOP_LEVEL_NAME))
    }

    /// Raises `TypeError` unless a `def` statement at the top level of a file has created `function`.
    pub(super) fn find_entry(&self, module: &Module, function: Value) -> Result<ChildEntry> {
        let name = self.heap.find_qualified_name(function).map(QualifiedName::parse);
        if function.has_tag(Kind::Function) && name.is_some_and(|name| !name.path.contains(['.', '<'])) {
            return Ok(ChildEntry { definition: function.to_payload() as usize, global: None });
        }
        self.heap.charge(module.global_names.len())?;
        for global in 0..module.global_names.len() {
            if self.stack[GLOBALS_START + global] == function
                && let Some(definition) = self.find_definition(module, global)?
            {
                return Ok(ChildEntry { definition, global: Some(global) });
            }
        }
        let description = match name {
            Some(name) => format!("'{}'", name.path),
            None => format!("a '{}' object", self.heap.get_type_name(function)),
        };
        Err(exception!(
            TypeError,
            "map_parallel() needs a top-level function, not {description}; \
             define it with def at the top level of a file, and pass the values that it needs in each item"
        ))
    }
}
