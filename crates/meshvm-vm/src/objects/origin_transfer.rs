//! Passing origins on to the values that receive the items of a dict or list.

use rustc_hash::FxHashSet;

use super::origin::{DIRECT_COUNT_MAX, Origins, is_direct, is_reduced, mark_direct, mark_indirect};
use super::origin_trie::Precedence;
use crate::fault::Result;
use crate::heap::Heap;
use crate::value::{Kind, Value};

/// A value keeps one origin per item, but the limit is within these bounds. An origin takes about 46 bytes of the state.
const ORIGIN_LIMIT_MIN: usize = 1 << 12;
const ORIGIN_LIMIT_MAX: usize = 1 << 16;
const FREE_MERGE_COUNT_MAX: usize = 16;
/// Per stop. At the default limit of hops, these merges take less than half of the default gas.
const MERGED_COUNT_MAX: usize = 4096;

/// How a target receives the items of a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Transfer {
    /// Entries overwrite those of the target, and direct origins stay direct.
    DirectEntries,
    /// Entries overwrite those of the target.
    Entries,
    /// Items are added to those of the target.
    AddedItems,
    /// The target has no other items afterwards.
    AllItems,
}

impl Heap {
    /// The builtin value that supplies the items of `iterable`. An exhausted iterator no longer refers to it.
    pub(crate) fn get_item_source(&self, iterable: Value) -> Value {
        self.unwrap_instance(self.find_iterated_container(iterable).unwrap_or(iterable))
    }

    /// The origins, all indirect, that a list of the items of `iterable` has. The keys of a dict are no copy of it.
    pub(crate) fn get_item_origins(&self, iterable: Value) -> Result<Origins> {
        let container = self.get_item_source(iterable);
        if container.has_tag(Kind::Dict) || !self.symbols.can_put {
            return Ok(Origins::new());
        }
        Ok(self.get_origins(container)?.into_iter().map(mark_indirect).collect())
    }

    /// Adds the origins of `source` to those of `target`.
    pub(crate) fn add_origins(&mut self, target: Value, source: Value, transfer: Transfer) -> Result<()> {
        self.transfer_origins(target, target, source, transfer)
    }

    /// Like [`Self::add_origins`]. `base` has the items that `target` has without those of `source`.
    fn transfer_origins(&mut self, target: Value, base: Value, source: Value, transfer: Transfer) -> Result<()> {
        let source_origins = self.get_origins(source)?;
        if source_origins.is_empty() || !self.symbols.can_put {
            return Ok(());
        }
        let convert = |origin| if transfer == Transfer::DirectEntries { origin } else { mark_indirect(origin) };
        let (origins, added) =
            (self.get_origins(target)?, source_origins.iter().copied().map(convert).collect::<Origins>());
        if origins.is_empty() {
            return self.set_origins(target, &added);
        }
        let overwrites = matches!(transfer, Transfer::DirectEntries | Transfer::Entries);
        let (mut direct, mut added_tries) = (Origins::new(), Origins::new());
        for origin in origins.iter().copied().filter(|origin| is_direct(*origin)) {
            let duplicate = self.find_origin(&source_origins, self.read_location_hash(origin)?)?;
            let Some((_, other)) = duplicate.filter(|_| transfer != Transfer::AddedItems) else {
                direct.push(origin);
                continue;
            };
            let is_earlier = self.is_from_earlier_stop(origin);
            let is_current_part = is_direct(other) && is_reduced(other) && !self.is_from_earlier_stop(other);
            if overwrites && is_earlier && is_current_part && self.may_keep_entry(base, source)? {
                // The entries that the source has lost stay those of the target.
                direct.push(origin);
            } else if is_direct(convert(other)) || !self.is_from_earlier_stop(other) {
                // An indirect copy may lack entries, so it cannot make those of the target current.
                direct.push(if overwrites && is_earlier && !is_direct(other) { origin } else { mark_direct(other) });
            } else if !overwrites {
                // Otherwise, the indirect origin of the source takes over.
                direct.extend(is_earlier.then_some(origin));
            } else if self.is_written_back(other)?
                || (is_earlier && self.read_origin(origin)? == self.read_origin(other)?)
                || !self.may_share_key(base, source)?
            {
                direct.push(origin);
            } else {
                // Either of two versions from earlier stops can be the outdated one.
                direct.extend([mark_direct(other)].into_iter().chain(is_earlier.then_some(origin)));
            }
        }
        direct.dedup();
        added_tries.extend(direct.drain(direct.len().min(DIRECT_COUNT_MAX)..).map(mark_indirect));
        let retained = direct.clone();
        for origin in added {
            let becomes_direct = is_direct(origin)
                || (overwrites
                    && self.is_older_than_duplicate(origin, &origins)?
                    && !self.is_written_back(origin)?
                    && self.may_share_key(base, source)?);
            if !becomes_direct {
                added_tries.push(origin);
            } else if self.find_origin(&retained, self.read_location_hash(origin)?)?.is_none() {
                added_tries.extend(direct.drain(direct.len().min(DIRECT_COUNT_MAX - 1)..).map(mark_indirect));
                direct.push(mark_direct(origin));
            }
        }
        let tries = origins.into_iter().filter(|origin| !is_direct(*origin)).collect();
        let precedence = match transfer {
            // A sum with the current dict has reread it, whereas a list may have received only a slice.
            Transfer::AddedItems if self.get_item_source(target).has_tag(Kind::Dict) => Precedence::CurrentStop,
            Transfer::AddedItems => Precedence::EarlierStop,
            _ => Precedence::Source,
        };
        let item_counts = [self.count_stored_items(target)?, self.count_stored_items(source)?];
        direct.extend(self.merge_indirect_origins(tries, added_tries, precedence, item_counts)?);
        self.set_origins(target, &direct)
    }

    /// Returns one trie. Beyond the limit for the items of the target and the source, returns the largest trie and one added origin.
    fn merge_indirect_origins(
        &mut self,
        tries: Origins,
        added_tries: Origins,
        precedence: Precedence,
        [target_count, source_count]: [usize; 2],
    ) -> Result<Origins> {
        if added_tries.is_empty() {
            return Ok(tries);
        }
        let (mut merged, mut largest) = (Value::ZERO, Value::ZERO);
        for &trie in tries.iter().chain(&added_tries) {
            merged = self.merge_within_limit(merged, trie, precedence, source_count)?;
            if self.count_origins(trie)? > self.count_origins(largest)? {
                largest = trie;
            }
        }
        if self.count_origins(merged)? <= (target_count + source_count).clamp(ORIGIN_LIMIT_MIN, ORIGIN_LIMIT_MAX) {
            return Ok(Origins::from_slice(&[merged]));
        }
        // If the source has a trie, its newest origins precede that.
        let mut singles = added_tries.iter().filter(|trie| !trie.has_tag(Kind::Tuple));
        let has_trie = added_tries.iter().any(|trie| trie.has_tag(Kind::Tuple));
        let last = match if has_trie { singles.next() } else { singles.next_back() } {
            Some(&origin) => self.search_trie(merged, self.read_location_hash(origin)?)?,
            None => None,
        };
        match last {
            Some(last) if self.search_trie(largest, self.read_location_hash(last)?)?.is_none() => {
                Ok(Origins::from_slice(&[largest, last]))
            }
            _ => Ok(Origins::from_slice(&[self.merge_tries(
                largest,
                last.unwrap_or(Value::ZERO),
                Precedence::Source,
            )?])),
        }
    }

    /// A merge takes time for each origin of the smaller trie. If those are many more than the `item_count` items that the
    /// operation copies, they count against `MERGED_COUNT_MAX`, beyond which only the larger trie remains.
    fn merge_within_limit(
        &mut self,
        target: Value,
        source: Value,
        precedence: Precedence,
        item_count: usize,
    ) -> Result<Value> {
        let (target_count, source_count) = (self.count_origins(target)?, self.count_origins(source)?);
        let smaller_count = target_count.min(source_count);
        if smaller_count > item_count + FREE_MERGE_COUNT_MAX && target != source {
            if self.rereads.merged_count + smaller_count > MERGED_COUNT_MAX {
                return Ok(if source_count > target_count { source } else { target });
            }
            self.rereads.merged_count += smaller_count;
        }
        self.merge_tries(target, source, precedence)
    }

    /// The str keys of a dict, or of the tuples in a list. `None` for another `container`.
    fn list_entry_keys(&mut self, container: Value) -> Result<Option<Vec<Value>>> {
        let keys: Vec<_> = match container.kind() {
            Kind::Dict | Kind::DictItems => {
                let entries = self.get_entry_block(container)?;
                self.read(entries)?.iter().step_by(2).copied().collect()
            }
            Kind::List if let Some(items) = self.try_get_item_block(container) => {
                let read_key = |item: &Value| {
                    item.has_tag(Kind::Tuple).then(|| self.read(item.to_block()).ok()?.first().copied())?
                };
                self.read(items)?.iter().map(|item| read_key(item).unwrap_or(Value::NONE)).collect()
            }
            _ => return Ok(None),
        };
        self.charge(keys.len())?;
        let keys = keys.into_iter().map(|key| self.unwrap_instance(key)).filter(|key| key.has_tag(Kind::Str));
        keys.map(|key| self.charge_bytes(key.to_span().length).map(|()| Some(key))).collect()
    }

    /// Whether an entry of `source` may overwrite one of `base`.
    fn may_share_key(&mut self, base: Value, source: Value) -> Result<bool> {
        let (base, source) = (self.get_item_source(base), self.get_item_source(source));
        let Some(keys) = self.list_entry_keys(source)? else { return Ok(true) };
        if base.has_tag(Kind::Dict) {
            return keys
                .into_iter()
                .try_fold(false, |found, key| Ok(found || self.get_dict_item(base, key)?.is_some()));
        }
        let Some(base_keys) = self.list_entry_keys(base)? else { return Ok(true) };
        let keys = keys.into_iter().map(|key| self.get_bytes(key)).collect::<Result<FxHashSet<_>>>()?;
        base_keys.into_iter().try_fold(false, |found, key| Ok(found || keys.contains(self.get_bytes(key)?)))
    }

    /// Whether `base` may have an entry that no entry of `source` overwrites.
    fn may_keep_entry(&mut self, base: Value, source: Value) -> Result<bool> {
        let (base, source) = (self.get_item_source(base), self.get_item_source(source));
        let Some((base_keys, keys)) = self.list_entry_keys(base)?.zip(self.list_entry_keys(source)?) else {
            return Ok(true);
        };
        let keys = keys.into_iter().map(|key| self.get_bytes(key)).collect::<Result<FxHashSet<_>>>()?;
        base_keys.into_iter().try_fold(false, |found, key| Ok(found || !keys.contains(self.get_bytes(key)?)))
    }

    /// Whether `trie` is one origin from an earlier stop, and `origins` have one from this stop with its location.
    fn is_older_than_duplicate(&self, trie: Value, origins: &[Value]) -> Result<bool> {
        if !trie.has_tag(Kind::Origin) || !self.is_from_earlier_stop(trie) {
            return Ok(false);
        }
        let duplicate = self.find_origin(origins, self.read_location_hash(trie)?)?;
        Ok(duplicate.is_some_and(|(_, duplicate)| !self.is_from_earlier_stop(duplicate)))
    }

    /// The length of [`Self::get_item_source`], or 1 if that is no builtin container.
    fn count_source_items(&self, iterable: Value) -> Result<usize> {
        Ok(self.get_container_length(self.get_item_source(iterable))?.unwrap_or(1))
    }

    /// Like [`Self::count_source_items`], but counts the items of a `deque`, which are in the lists among its attributes.
    pub(crate) fn count_stored_items(&mut self, iterable: Value) -> Result<usize> {
        let source = self.get_item_source(iterable);
        let Some(attributes) = self.find_origin_holder(source).filter(|_| source.has_tag(Kind::Instance)) else {
            return self.count_source_items(iterable);
        };
        let entries = self.get_entry_block(attributes)?;
        let lists = self.read(entries)?.iter().filter(|field| field.has_tag(Kind::List));
        lists.map(|list| self.count_source_items(*list)).sum()
    }

    /// Adds the origins of `source` to `target`, which has the items of `base` and receives those of `source`.
    pub(crate) fn add_operand_origins(&mut self, target: Value, base: Value, source: Value) -> Result<()> {
        let transfer = if self.count_source_items(base)? == 0 {
            Transfer::AllItems
        } else if self.has_dict_entries(base) && self.has_dict_entries(source) && !self.is_list_record(source)? {
            Transfer::Entries
        } else {
            Transfer::AddedItems
        };
        self.transfer_origins(target, base, source, transfer)
    }

    /// Whether `container` ends with the `items()` of a dict. A list record contains no tuples.
    fn has_dict_entries(&self, container: Value) -> bool {
        let last_item = self.try_get_item_block(container).and_then(|items| self.read(items).ok()?.last());
        container.has_tag(Kind::DictItems) || last_item.is_some_and(|item| item.has_tag(Kind::Tuple))
    }

    /// Whether `list` is a plain copy of a list record. A list of entries with a direct origin starts with a tuple.
    fn is_list_record(&self, list: Value) -> Result<bool> {
        let first_item = self.try_get_item_block(list).and_then(|items| self.read(items).ok()?.first());
        Ok(first_item.is_some_and(|item| !item.has_tag(Kind::Tuple))
            && self.get_origins(list)?.into_iter().any(is_direct))
    }

    /// Follows `dict.clear()`. Only the origin of the record that `dict` is a copy of remains, as an indirect one.
    pub(crate) fn keep_first_origin(&mut self, dict: Value) -> Result<()> {
        let Some(&first) = self.get_origins(dict)?.first() else { return Ok(()) };
        self.set_origins(dict, is_direct(first).then(|| mark_indirect(first)).as_slice())
    }

    /// Adds the origins of the items of `iterable` to `list`, before it receives those items.
    pub(crate) fn add_item_origins(&mut self, list: Value, iterable: Value) -> Result<()> {
        let source = self.get_item_source(iterable);
        if source.has_tag(Kind::Dict) { Ok(()) } else { self.add_operand_origins(list, list, source) }
    }

    /// Returns the new `sequence`, which is `left + right`, with the origins of both. The first direct one stays direct.
    pub(crate) fn inherit_operand_origins(&mut self, sequence: Value, left: Value, right: Value) -> Result<Value> {
        let has_direct_origin = |list| self.get_origins(list).map(|origins| origins.into_iter().any(is_direct));
        let (base, other) =
            if has_direct_origin(right)? && !has_direct_origin(left)? { (right, left) } else { (left, right) };
        let sequence = self.inherit_list_origin(sequence, &self.get_origins(base)?)?;
        self.add_operand_origins(sequence, base, other).map(|()| sequence)
    }

    /// Returns the new sequence `copy`. If it is a list, it gets `origins`.
    pub(crate) fn inherit_list_origin(&mut self, copy: Value, origins: &[Value]) -> Result<Value> {
        if origins.is_empty() || !copy.has_tag(Kind::List) {
            return Ok(copy);
        }
        let [length, storage] = self.read_fields(copy)?;
        let copy = self.new_object(Kind::List, &[length, storage, Value::ZERO])?;
        self.set_origins(copy, origins).map(|()| copy)
    }
}
