//! The conversion of a module's constants into values.

use super::LoadError;
use crate::bytecode::Constant;
use crate::heap::Heap;
use crate::objects::ExceptionClass;
use crate::value::{Kind, Value};
use crate::{library, registry};

pub(super) struct ConstantPool {
    pub values: Vec<Value>,
    pub words: Vec<Value>,
    pub exception_classes: Vec<(String, Value)>,
}

pub(super) fn build_constants(constants: &[Constant]) -> Result<ConstantPool, LoadError> {
    // The two zeros are the box of `Value::FLOAT_ZERO`.
    let mut heap = Heap { words: vec![Value::ZERO; 2], gas_remaining: u64::MAX.into(), ..Heap::default() };
    let (mut values, mut exception_classes) = (Vec::<Value>::new(), Vec::new());
    for (index, constant) in constants.iter().enumerate() {
        let new_error = |reason| LoadError::InvalidConstant { index, reason };
        let get_earlier =
            |item: &u16| values.get(usize::from(*item)).copied().ok_or(new_error("it refers to a later constant"));
        let library_constant = if let Constant::Builtin(name) = constant { library::get_constant(name) } else { None };
        let value = match library_constant.as_ref().unwrap_or(constant) {
            Constant::None => Ok(Value::NONE),
            Constant::Bool(value) => Ok(Value::from_bool(*value)),
            Constant::Int(value) => heap.new_int(*value),
            Constant::BigInt(bytes) => heap.new_big_int(&num_bigint::BigInt::from_signed_bytes_le(bytes)),
            Constant::Float(value) => heap.new_float(*value),
            Constant::Str(text) => heap.new_str(text),
            Constant::Bytes(content) => heap.new_bytes(content),
            Constant::Tuple(items) => heap.new_tuple(&items.iter().map(get_earlier).collect::<Result<Vec<_>, _>>()?),
            Constant::Function(index) => Ok(Value::from_payload(Kind::Function, (*index).into())),
            Constant::Builtin(name) if let Some(construct) = library::find_object_constant(name) => {
                construct(&mut heap)
            }
            Constant::Builtin(name) => {
                Ok(registry::find_builtin(name).ok_or_else(|| LoadError::UnknownBuiltin { name: name.clone() })?)
            }
            Constant::ExceptionClass { name, base } => {
                let base = Some(get_earlier(base)?).filter(|base| base.has_tag(Kind::ExceptionClass));
                exception_classes.push((name.clone(), base.ok_or(new_error("its base is not an exception class"))?));
                Ok(ExceptionClass::get_module_class(exception_classes.len() - 1))
            }
        };
        values.push(value.map_err(|_| new_error("it exceeds the memory limit"))?);
    }
    Ok(ConstantPool { values, words: heap.words, exception_classes })
}
