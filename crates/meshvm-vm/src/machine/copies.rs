//! Passes [ETags](crate::objects::ETag) to the plain copies of a dict that no single native function makes. VM version 1
//! does not.

use super::call::DICT_TYPE;
use super::{Flow, Interpreter};
use crate::Host;
use crate::fault::Result;
use crate::module::{Function, Module};
use crate::native::get_builtin_value;
use crate::signature::Keywords;
use crate::value::{Kind, Value};

const UPDATE_METHOD: Value = get_builtin_value("dict.update");

impl Interpreter {
    /// Calls `callee` with the `keywords` of `**source`. For `dict`, `dict.update` and the `**` parameter of a library
    /// function, those are a plain copy of `source`.
    #[cold]
    pub(super) fn call_with_copied_keywords(
        &mut self,
        module: &Module,
        host: &mut dyn Host,
        callee: Value,
        positional: &[Value],
        (source, keywords): (Value, &Keywords),
    ) -> Result<Flow> {
        let (caller, frame_count) = (self.get_frame(), self.frames.len());
        let [function, receiver] = match callee.kind() {
            Kind::BoundMethod => self.heap.read_fields(callee)?,
            _ => [callee, positional.first().copied().unwrap_or(Value::NONE)],
        };
        let flow = self.call_value(module, host, callee, positional, keywords)?;
        let frame = self.get_frame();
        let Function { signature, code, .. } = &module.functions[frame.function];
        let is_in_library_call = self.frames.len() > frame_count && code.is_in_library();
        let destination = match function {
            UPDATE_METHOD => receiver,
            DICT_TYPE if self.frames.len() == frame_count => self.stack[caller.base + caller.result_register],
            _ if is_in_library_call && signature.has_variadic_keyword => {
                self.stack[frame.base + signature.get_slot_count() - 1]
            }
            _ => return Ok(flow),
        };
        self.heap.merge_dict_etags(destination, source).map(|()| flow)
    }

    /// Precedes the return from the library's `update_dict(target, source, **entries)`, which assigns one key at a time.
    #[cold]
    pub(super) fn merge_updated_etags(&mut self) -> Result<()> {
        let base = self.get_frame().base;
        (1..=2).try_for_each(|index| self.heap.merge_weak_etags(self.stack[base], self.stack[base + index]))
    }

    /// Precedes the return of `result` from a function that [copies parameters](crate::module::observed).
    #[cold]
    pub(super) fn merge_parameter_etags(&mut self, module: &Module, result: Value) -> Result<()> {
        let frame = self.get_frame();
        let parameters = module.functions[frame.function].code.list_copied_parameters();
        parameters.iter().try_for_each(|index| self.heap.merge_dict_etags(result, self.stack[frame.base + index]))
    }
}
