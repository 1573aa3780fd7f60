//! How native code gets the result of a special method, which is bytecode and may hop.
//!
//! Native frames cannot be part of a state. So the native code fails with `Fault::PendingCalls` before it has had an
//! effect, the `Reply` hook makes the calls and appends their results to a list, and the instruction runs again. It asks
//! for the same calls in the same order, and now finds their results. Operations that would ask once for each item of a
//! container go to a replacement in the class runtime instead, so that their time stays linear.

use std::cell::Cell;

use smallvec::SmallVec;

use super::Hook;
use crate::fault::{Fault, Result, unsupported};
use crate::heap::Heap;
use crate::value::{Block, Value};

#[derive(Debug)]
pub(crate) struct Call {
    pub callee: Value,
    pub arguments: SmallVec<[Value; 4]>,
}

impl Call {
    pub(crate) fn new(callee: Value, arguments: &[Value]) -> Self {
        Self { callee, arguments: SmallVec::from_slice(arguments) }
    }

    /// The fault that makes the result of this call the result of the current instruction.
    pub(crate) fn into_tail_call(self) -> Box<Fault> {
        Fault::TailCall(self).into()
    }
}

/// The replies that the repeated instruction has not taken yet: the first argument and the result of each call.
pub(crate) type Replies = Cell<Block>;

impl Heap {
    pub(crate) fn build_hook_call(&self, hook: Hook, arguments: &[Value]) -> Call {
        Call::new(self.symbols.runtime.get_hook(hook), arguments)
    }

    /// The result of `call`, if an earlier execution of this instruction has asked for it.
    pub(crate) fn take_reply(&self, call: &Call) -> Result<Option<Value>> {
        let replies = self.replies.get();
        let &[subject, result, ..] = self.read(replies)? else { return Ok(None) };
        if call
            .arguments
            .first()
            .is_some_and(|first| *first != subject && (self.is_object(*first) || self.is_object(subject)))
        {
            return Err(unsupported!("a special method changed a container while an operation on it was in progress"));
        }
        self.replies.set(Block { offset: replies.offset + 2, length: replies.length - 2 });
        Ok(Some(result))
    }

    fn call_back(&self, call: Call) -> Result<Value> {
        self.take_reply(&call)?.ok_or_else(|| Fault::PendingCalls(vec![call]).into())
    }

    pub(crate) fn call_hook(&self, hook: Hook, arguments: &[Value]) -> Result<Value> {
        self.call_back(self.build_hook_call(hook, arguments))
    }

    /// Completes `result`, which may be a tail call, for native code that has more to do.
    pub(crate) fn resolve_tail_call(&self, result: Result<Value>) -> Result<Value> {
        result.or_else(|fault| if let Fault::TailCall(call) = *fault { self.call_back(call) } else { Err(fault) })
    }
}
