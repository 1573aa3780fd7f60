//! How a child finds the function that its parent has passed, although it has none of the parent's objects.

use serde::{Deserialize, Serialize};

use crate::fault::{Result, exception, new_corruption_error};
use crate::machine::{Flow, GLOBALS_START, Interpreter};
use crate::module::{Module, QualifiedName};
use crate::native::Arguments;
use crate::value::{Kind, Value};

/// The name of the function that runs the top level of a file.
const TOP_LEVEL_NAME: &str = "<module>";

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
    definition: usize,
    /// If the statement has decorators or computed defaults, the global that it assigns.
    global: Option<usize>,
}

fn get_name(module: &Module, function: usize) -> QualifiedName<'_> {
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
            (ChildNative::GetInitializer, Some(entry)) => self.find_initializer(module, entry)?,
            (ChildNative::GetInitializer, None) => Value::NONE,
            (ChildNative::GetEntry, Some(entry)) => self.load_entry(module, entry)?.to_option().ok_or_else(|| {
                let name = get_name(module, entry.definition).path;
                exception!(NameError, "the top level of a child has not defined the function '{name}'")
            })?,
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

    /// Returns the function that imports the file of `entry`, or `None`. The parent may have imported that file within a
    /// function.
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

    /// Raises `TypeError` unless a `def` statement at the top level of a file has created `function`.
    pub(super) fn find_entry(&self, module: &Module, function: Value) -> Result<ChildEntry> {
        let name = self.heap.find_qualified_name(function).map(QualifiedName::parse);
        if function.has_tag(Kind::Function) && name.is_some_and(|name| !name.path.contains(['.', '<'])) {
            return Ok(ChildEntry { definition: function.to_payload() as usize, global: None });
        }
        self.heap.charge(module.global_names.len())?;
        for (global, global_name) in module.global_names.iter().enumerate() {
            // A child would not see a later assignment.
            let initial = module.snapshot.as_ref().and_then(|snapshot| snapshot.stack.get(GLOBALS_START + global));
            if self.stack[GLOBALS_START + global] != function
                || initial.is_some_and(|initial| ![function, Value::UNBOUND].contains(initial))
            {
                continue;
            }
            self.heap.charge(8 * module.functions.len())?;
            let definitions = (0..module.functions.len()).filter(|&index| get_name(module, index).path == global_name);
            // Several files can have that name.
            let is_in_same_file = |&index: &usize| name.is_some_and(|name| name.file == get_name(module, index).file);
            if let Some(definition) = definitions.max_by_key(is_in_same_file) {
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
