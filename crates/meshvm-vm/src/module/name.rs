//! The names of functions and exception classes in bytecode, such as `package/rates.py:Rate.apply`.

use crate::heap::Heap;
use crate::limits::QUALIFIED_NAME_BYTES_MAX;
use crate::registry::REGISTRY;
use crate::value::{Kind, Value};

#[derive(Clone, Copy)]
pub(crate) struct QualifiedName<'a> {
    /// The path of the imported module; `None` for the main file and the library.
    pub file: Option<&'a str>,
    /// The `__qualname__`.
    pub path: &'a str,
}

impl<'a> QualifiedName<'a> {
    /// This is not charged, so it keeps only the end of a name that exceeds the compiler's limit.
    pub(crate) fn parse(name: &'a str) -> Self {
        let name = &name[name.ceil_char_boundary(name.len().saturating_sub(2 * QUALIFIED_NAME_BYTES_MAX))..];
        name.rsplit_once(':').map_or(Self { file: None, path: name }, |(file, path)| Self { file: Some(file), path })
    }

    /// The `__name__`.
    pub(crate) fn get_name(self) -> &'a str {
        self.path.rsplit('.').next().unwrap_or(self.path)
    }

    /// The value of `attribute`, if that is one of the three that name a function.
    pub(crate) fn select_part(self, attribute: &[u8]) -> Option<String> {
        match attribute {
            b"__name__" => Some(self.get_name().to_owned()),
            b"__qualname__" => Some(self.path.to_owned()),
            b"__module__" => Some(self.file?.trim_end_matches(".py").trim_end_matches("/__init__").replace('/', ".")),
            _ => None,
        }
    }
}

impl Heap {
    /// The name of a function, a builtin or an exception class.
    pub(crate) fn find_qualified_name(&self, value: Value) -> Option<&str> {
        let get_function_name = |index: usize| self.symbols.function_names.get(index).map(String::as_str);
        match value.kind() {
            Kind::ExceptionClass => Some(self.get_class_definition(value).0),
            Kind::Builtin => REGISTRY.get_builtin(value).map(|builtin| builtin.name),
            Kind::Function => get_function_name(value.to_payload() as usize),
            Kind::Closure => get_function_name(self.try_read_fields::<1>(value)?[0].to_usize()),
            _ => None,
        }
    }
}
