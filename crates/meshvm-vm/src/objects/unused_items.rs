//! Copying and formatting a current list without a [reread](super::rereads).
//!
//! A list records its reread when it is decoded. A whole copy must share the decoded items with its source, so both get the
//! storage of a collapsed list (see `document::runs`), whose hint is the origin. The first access to an item of either
//! expands that storage, and records the reread.

use crate::fault::Result;
use crate::heap::Heap;
use crate::value::{Block, Kind, Value};

const STORAGE_FIELD: usize = 1;

impl Heap {
    /// The collapsed storage of `list` and its origin, if `list` has unused items.
    fn find_unused_items(&self, list: Value) -> Option<(Value, Value)> {
        let [_, storage] =
            list.has_tag(Kind::List).then(|| self.try_read_fields(self.find_list_body(list).unwrap_or(list)))??;
        let origin = *storage.has_tag(Kind::Tuple).then(|| self.read(storage.to_block()).ok()?.last())??;
        matches!(origin.kind(), Kind::RecordSource | Kind::Origin).then_some((storage, origin))
    }

    /// Whether `value` is an encoded list whose first use would be a reread.
    fn is_encoded_reread(&mut self, value: Value) -> Result<bool> {
        let is_encoded = value.has_tag(Kind::List)
            && matches!(*self.read(value.to_block())?, [_, encoding, _] if encoding.has_tag(Kind::Document));
        Ok(is_encoded && self.awaits_reread(value)?)
    }

    /// Returns the collapsed storage of `value`, if that is a list whose first use would be a reread.
    #[inline]
    pub(crate) fn defer_reread(&mut self, value: Value) -> Result<Option<Value>> {
        if !value.has_tag(Kind::List) || self.try_get_item_block(value).is_some() {
            return Ok(None);
        }
        if self.is_encoded_reread(value)? {
            let [length] = self.read_fields(value)?;
            let (origin, (storage, item_count)) = (self.get_origins(value)?[0], self.decode_children(value)?);
            let fields = [self.read(Block { length: item_count, ..storage })?, &[length, origin]].concat();
            let collapsed = self.new_tuple(&fields)?;
            self.store_field(value, STORAGE_FIELD, collapsed)?;
            self.rereads.has_unused_items = true;
        }
        Ok(self.find_unused_items(value).map(|(storage, _)| storage))
    }

    /// Gives the empty `list` the items of `source`, if [`Self::defer_reread`] accepts that. Returns whether it did.
    pub(crate) fn try_share_unused_items(&mut self, list: Value, source: Value) -> Result<bool> {
        let Some(storage) = self.defer_reread(source)? else { return Ok(false) };
        let [length] = self.read_fields(source)?;
        self.set_list_storage(list, length.to_usize(), Block::default())?;
        self.store_field(self.find_list_body(list).unwrap_or(list), STORAGE_FIELD, storage).map(|()| true)
    }

    /// Like [`Self::get_item_block`], for a caller that neither changes the items nor passes them to the program.
    pub(crate) fn peek_item_block(&mut self, sequence: Value) -> Result<Block> {
        // Temporary items leave the list encoded, so that it does not count as a copy at a hop.
        if self.is_encoded_reread(sequence)? {
            let (storage, length) = self.decode_children(sequence)?;
            return Ok(Block { length, ..storage });
        }
        match self.find_unused_items(sequence) {
            Some((storage, _)) => {
                Ok(Block { length: storage.to_block().length.saturating_sub(2), ..storage.to_block() })
            }
            None => self.get_item_block(sequence),
        }
    }

    /// Records the reread that [`Self::defer_reread`] has deferred for `list`, if there is one.
    pub(crate) fn record_deferred_reread(&mut self, list: Value) -> Result<()> {
        self.find_unused_items(list).map_or(Ok(()), |(_, origin)| self.record_direct_origins(origin))
    }

    /// Before a hop, counts the unused items that `roots` reach as reread, because a later stop may use them.
    pub(super) fn record_surviving_rereads(&mut self, roots: &[Value]) -> Result<()> {
        if !self.rereads.has_unused_items {
            return Ok(());
        }
        let objects = self.list_reachable_objects(roots, self.patches.shared_length)?;
        for object in objects {
            let Some((_, origin)) = self.find_unused_items(object) else { continue };
            // Any other reread of the record is the later one.
            if !self.rereads.contains(self.read_location_hash(origin)?) {
                self.record_direct_origins(origin)?;
            }
            // The expanded storage has neither the length nor the origin.
            self.run_without_rereads(|heap| heap.decode_list(object))?;
        }
        Ok(())
    }
}
