//! The search for a member along the method resolution order, and its cache.

use std::cell::Cell;

use either::Either;

use super::OBJECT_TYPE;
use super::slots::SLOT;
use crate::fault::{Result, new_corruption_error, unsupported};
use crate::heap::Heap;
use crate::native::get_builtin_value;
use crate::objects::ExceptionClass;
use crate::registry::get_attributes;
use crate::value::{Kind, Value};

const SET_COUNT: usize = 128;

#[derive(Clone, Copy, Debug)]
pub(super) enum Member {
    /// From the body of a class.
    Defined(Value),
    /// From a builtin type: a native builtin, or a function of the class runtime.
    Builtin(Value),
}

/// The class, the class after which the search starts or `None`, and the name. `shortcuts.rs` has further kinds.
type Query = [Value; 3];

#[derive(Clone, Copy, Debug)]
struct CacheEntry {
    generation: u64,
    query: Query,
    member: Option<Member>,
}

/// Two entries, the newer first, so that two frequent queries with the same hash do not evict each other.
type CacheSet = [Cell<CacheEntry>; 2];

/// A miss costs gas, so the content must depend only on what the current stop has done.
#[derive(Debug, Default)]
pub(crate) struct MemberCache {
    sets: std::cell::OnceCell<Box<[CacheSet; SET_COUNT]>>,
    generation: u64,
}

impl MemberCache {
    /// Due whenever a class changes or an object moves.
    pub(crate) fn invalidate(&mut self) {
        self.generation += 1;
    }

    #[inline(always)]
    pub(super) fn get_or_search(
        &self,
        query: Query,
        search: impl FnOnce() -> Result<Option<Member>>,
    ) -> Result<Option<Member>> {
        const UNUSED: CacheEntry = CacheEntry { generation: u64::MAX, query: [Value::UNBOUND; 3], member: None };
        let (class, start, name) = (query[0].to_payload(), query[1].to_payload(), query[2].to_payload());
        let hash = (class.wrapping_add(start).wrapping_mul(0x85eb_ca6b) ^ name).wrapping_mul(0x9e37_79b9);
        let sets = self.sets.get_or_init(|| Box::new([const { [const { Cell::new(UNUSED) }; 2] }; SET_COUNT]));
        let [newer, older] = &sets[(hash >> (u32::BITS - SET_COUNT.ilog2())) as usize];
        let is_hit = |CacheEntry { generation, query: other, .. }| {
            other[2] == query[2] && other[0] == query[0] && other[1] == query[1] && generation == self.generation
        };
        if is_hit(newer.get()) {
            return Ok(newer.get().member);
        } else if is_hit(older.get()) {
            return Ok(older.get().member);
        }
        std::hint::cold_path();
        search().inspect(|&member| older.set(newer.replace(CacheEntry { generation: self.generation, query, member })))
    }
}

impl Heap {
    /// `class.__mro__`, for any type.
    pub(super) fn iterate_resolution_order(&self, class: Value) -> Result<impl Iterator<Item = Value>> {
        if class.has_tag(Kind::Class) {
            let ancestors = self.read(self.read_class(class)?.ancestors.to_block())?;
            self.charge(ancestors.len())?;
            return Ok(Either::Left([class].into_iter().chain(ancestors.iter().copied())));
        }
        let (int_type, date_type) = (get_builtin_value("int"), get_builtin_value("datetime.date"));
        Ok(Either::Right(std::iter::successors(Some(class), move |&class| match class {
            OBJECT_TYPE => None,
            _ if class.has_tag(Kind::ExceptionClass) && class != ExceptionClass::BaseException.to_value() => {
                Some(self.get_class_definition(class).1)
            }
            _ if class == get_builtin_value("bool") => Some(int_type),
            _ if crate::library::is_derived_type(class, date_type) => Some(date_type),
            _ => Some(OBJECT_TYPE),
        })))
    }

    /// `issubclass(class, ancestor)`.
    pub(crate) fn inherits_from(&self, class: Value, ancestor: Value) -> Result<bool> {
        Ok(self.iterate_resolution_order(class)?.any(|candidate| candidate == ancestor))
    }

    /// The index of `name` in the list of the members of `class`.
    pub(super) fn find_own_member(&self, class: Value, name: &[u8]) -> Result<Option<(usize, Value)>> {
        let members = self.try_get_item_block(self.read_class(class)?.members).ok_or_else(new_corruption_error)?;
        self.charge(2 + members.length / 2 * (1 + name.len() / 32))?;
        let mut entries = self.read(members)?.as_chunks().0.iter().enumerate();
        Ok(entries
            .find(|(_, [key, _])| self.try_read_span(key.to_span()) == Some(name))
            .map(|(index, [_, value])| (2 * index, *value)))
    }

    #[cold]
    fn search_member(&self, class: Value, start: Value, name: &[u8]) -> Result<Option<Member>> {
        let mut owners = self.iterate_resolution_order(class)?;
        if start != Value::NONE {
            owners.find(|owner| *owner == start);
        }
        let mut searched_classes = smallvec::SmallVec::<[Value; 4]>::new();
        for owner in owners {
            let member = match owner.kind() {
                Kind::Class => self.find_own_member(owner, name)?.map(|(_, value)| Member::Defined(value)),
                Kind::ExceptionClass if owner != ExceptionClass::BaseException.to_value() => {
                    self.charge(1).map(|()| None)?
                }
                Kind::ExceptionClass => self.find_builtin_member(get_builtin_value("BaseException"), name)?,
                _ => self.find_builtin_member(owner, name)?,
            };
            match member {
                Some(Member::Defined(value)) if value != SLOT && self.is_hidden_by_slot(&searched_classes, name)? => {
                    return Ok(None);
                }
                Some(_) => return Ok(member),
                None => searched_classes.extend(Some(owner).filter(|owner| owner.has_tag(Kind::Class))),
            }
        }
        Ok(None)
    }

    fn find_builtin_member(&self, owner: Value, name: &[u8]) -> Result<Option<Member>> {
        self.charge(16 + name.len() / 4)?;
        let native = get_attributes(&String::from_utf8_lossy(name)).iter().find(|(candidate, _)| *candidate == owner);
        Ok(native
            .map(|(_, builtin)| builtin.value)
            .or_else(|| self.symbols.runtime.find_method(owner, name))
            .map(Member::Builtin))
    }

    /// The member of `class` with the str `name`. Unless `start` is `None`, only the classes after it are searched.
    #[inline(always)]
    pub(super) fn find_member(&self, class: Value, start: Value, name: Value) -> Result<Option<Member>> {
        self.members.get_or_search([class, start, name], || self.search_member(class, start, self.get_bytes(name)?))
    }

    /// The builtin type from which the type `class` has the method `name`, unless that checks its receiver.
    pub(super) fn find_unchecked_owner(&self, class: Value, name: Value) -> Result<Option<Value>> {
        let Some(Member::Builtin(method)) = self.find_member(class, Value::NONE, name)? else { return Ok(None) };
        if !method.has_tag(Kind::Function) {
            return Ok(None);
        }
        let owners = self.iterate_resolution_order(class)?.filter_map(|owner| match owner.kind() {
            Kind::Class => None,
            Kind::ExceptionClass => Some(get_builtin_value("BaseException")),
            _ => Some(owner),
        });
        let owner = self.symbols.runtime.find_unchecked_owner(owners, self.get_bytes(name)?);
        let is_exception = owner == Some(get_builtin_value("BaseException"));
        Ok(if is_exception { Some(ExceptionClass::BaseException.to_value()) } else { owner })
    }

    /// The member `name` of `class`, unless it is missing or comes from a builtin type.
    #[inline(always)]
    pub(super) fn find_defined_member(&self, class: Value, name: &'static str) -> Result<Option<Value>> {
        // Inlined, so that the hash of `name` is a constant.
        self.find_hashed_member(class, name, get_builtin_value(name))
    }

    #[inline(never)]
    fn find_hashed_member(&self, class: Value, name: &str, name_hash: Value) -> Result<Option<Value>> {
        let query = [class, Value::NONE, name_hash];
        let member = self.members.get_or_search(query, || self.search_member(class, Value::NONE, name.as_bytes()))?;
        Ok(if let Some(Member::Defined(value)) = member { Some(value) } else { None })
    }

    /// The special method `name` of `value`, if that is an object whose class defines it.
    #[inline(always)]
    pub(crate) fn find_special(&self, value: Value, name: &'static str) -> Result<Option<Value>> {
        self.get_object_class(value).map_or(Ok(None), |class| self.find_defined_member(class, name))
    }

    /// Special methods are called with their receiver as the first argument, without the descriptor protocol.
    pub(crate) fn check_special_method(&self, method: Value) -> Result<Value> {
        match self.find_special(method, "__get__")? {
            Some(_) => Err(unsupported!("a special method must be a function, not a {}", self.get_type_name(method))),
            None => Ok(method),
        }
    }

    pub(crate) fn has_any_special(&self, value: Value, names: &[&'static str]) -> Result<bool> {
        names.iter().try_fold(false, |is_found, name| Ok(is_found || self.find_special(value, name)?.is_some()))
    }
}
