//! The slots of an object that also has a `__dict__`, which must not show them.
//!
//! Its class has the member `<separate slots>`, and [`SLOT`] as the member of each slot's name. The object has a fifth
//! field, the dict of its slots. An object without a `__dict__` keeps its slots in its attributes instead.

use super::lookup::Member;
use crate::fault::Result;
use crate::heap::Heap;
use crate::native::get_builtin_value;
use crate::value::{Kind, Value};

pub(super) const SLOT: Value = get_builtin_value("_native.SLOT");
const SLOTS_FIELD: usize = 4;

impl Heap {
    /// A new instance or exception with `fields`, the first of which is its class.
    pub(crate) fn new_object_with_slots(&mut self, kind: Kind, fields: &[Value]) -> Result<Value> {
        let may_have_slots = self.symbols.runtime.has_revision_3 && fields[0].has_tag(Kind::Class);
        if !may_have_slots || self.find_defined_member(fields[0], "<separate slots>")?.is_none() {
            return self.new_object(kind, fields);
        }
        let mut all_fields = [Value::UNBOUND; SLOTS_FIELD + 1];
        all_fields[..fields.len()].copy_from_slice(fields);
        all_fields[SLOTS_FIELD] = self.new_table(Kind::Dict, 0)?;
        self.new_object(kind, &all_fields)
    }

    /// The ancestor of `class` that declares the slot `name`, unless a member hides it or the module has no descriptors.
    pub(super) fn find_slot_owner(&mut self, class: Value, name: Value) -> Result<Option<Value>> {
        if self.symbols.runtime.slot_descriptor_getter.is_none()
            || !matches!(self.find_member(class, Value::NONE, name)?, None | Some(Member::Defined(SLOT)))
        {
            return Ok(None);
        }
        let ancestors = self.iterate_resolution_order(class)?.filter(|ancestor| ancestor.has_tag(Kind::Class));
        for ancestor in ancestors.collect::<Vec<_>>() {
            if let Some((_, slots)) = self.find_own_member(ancestor, b"<own slots>")?
                && self.contains(slots, name)?
            {
                return Ok(Some(ancestor));
            }
        }
        Ok(None)
    }

    /// Whether one of `classes` declares the slot `name`. That has no member if no base had one when its class was created.
    pub(super) fn is_hidden_by_slot(&self, classes: &[Value], name: &[u8]) -> Result<bool> {
        let may_be_slot = self.symbols.runtime.slot_descriptor_getter.is_some() && !name.ends_with(b"__");
        for class in classes.iter().filter(|_| may_be_slot && self.vm_version >= 2) {
            let Some((_, slots)) = self.find_own_member(*class, b"<own slots>")? else { continue };
            let slots = self.read(slots.to_block())?;
            self.charge(slots.len())?;
            if slots.iter().any(|slot| self.try_read_span(self.unwrap_instance(*slot).to_span()) == Some(name)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The dict that holds the slots of `object`.
    pub(super) fn open_slots(&mut self, object: Value) -> Result<Option<Value>> {
        let block = object.to_block();
        if matches!(object.kind(), Kind::Instance | Kind::Exception) && block.length > SLOTS_FIELD {
            return self.load(block.offset + SLOTS_FIELD).map(Some);
        }
        self.open_attributes(object)
    }

    /// The value of the slot `name` of `object`, if it is assigned.
    pub(super) fn find_slot(&mut self, object: Value, name: Value) -> Result<Option<Value>> {
        self.open_slots(object)?.map_or(Ok(None), |slots| self.get_dict_item(slots, name))
    }
}
