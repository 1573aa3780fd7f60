//! The attribute operations on instances that need no special method, for the inner loop of the interpreter. Each
//! returns `None`, without an effect, in any other case.

use super::lookup::Member;
use super::slots::SLOT;
use crate::fault::Result;
use crate::heap::Heap;
use crate::value::{Kind, Value};

/// Marks the cached answers to whether an assignment only changes the instance's dict.
const ASSIGNMENT_QUERY: Value = Value::TRUE;
/// Marks the cached members that are bound to an instance.
const METHOD_QUERY: Value = Value::FALSE;

impl Heap {
    /// The class and the attributes of `value`, if that is an instance.
    #[inline(always)]
    fn split_instance(&self, value: Value) -> Option<(Value, Value)> {
        let [class, _, attributes] = self.try_read_fields(value).filter(|_| value.has_tag(Kind::Instance))?;
        attributes.has_tag(Kind::Dict).then_some((class, attributes))
    }

    #[inline(never)]
    pub(crate) fn try_get_attribute(&mut self, instance: Value, name: Value) -> Result<Option<Value>> {
        let Some((class, attributes)) = self.split_instance(instance) else { return Ok(None) };
        match self.find_member(class, Value::NONE, name)? {
            Some(Member::Defined(member)) if member.has_tag(Kind::Instance) || member == SLOT => Ok(None),
            _ if let Some(Some(offset)) = self.locate_field(attributes, name) => {
                self.charge(2).and_then(|()| self.load(offset)).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// The function that `instance.name(..)` calls with `instance` as its first argument.
    #[inline(never)]
    pub(crate) fn try_find_method(&mut self, instance: Value, name: Value) -> Result<Option<Value>> {
        let Some((class, attributes)) = self.split_instance(instance) else { return Ok(None) };
        let member = self.members.get_or_search([class, METHOD_QUERY, name], || self.search_method(class, name))?;
        let Some(Member::Defined(method)) = member else { return Ok(None) };
        self.charge(2)?;
        Ok((self.locate_field(attributes, name) == Some(None)).then_some(method))
    }

    #[cold]
    fn search_method(&self, class: Value, name: Value) -> Result<Option<Member>> {
        let is_method =
            |member: &Member| matches!(member, Member::Defined(value) if self.symbols.runtime.is_method(*value));
        let is_static = self.get_bytes(name)? == b"__new__";
        Ok(self.find_member(class, Value::NONE, name)?.filter(|member| is_method(member) && !is_static))
    }

    #[inline(never)]
    pub(crate) fn try_set_attribute(&mut self, instance: Value, name: Value, value: Value) -> Result<Option<()>> {
        let Some((class, attributes)) = self.split_instance(instance) else { return Ok(None) };
        let search = || Ok(self.is_plain_assignment(class, name)?.then_some(Member::Defined(name)));
        let is_plain = self.members.get_or_search([class, ASSIGNMENT_QUERY, name], search)?.is_some();
        is_plain.then(|| self.set_dict_item(attributes, name, value)).transpose()
    }

    #[cold]
    fn is_plain_assignment(&self, class: Value, name: Value) -> Result<bool> {
        Ok(!self.get_bytes(name)?.starts_with(b"__")
            && !matches!(self.find_member(class, Value::NONE, name)?, Some(Member::Defined(member)) if self.is_object(member) || member == SLOT)
            && self.find_defined_member(class, "__setattr__")?.is_none()
            && self.find_defined_member(class, "<slots>")?.is_none_or(|slots| slots == Value::NONE))
    }
}
