//! Undoing the decoding of the rows of a large request, in a state that would otherwise exceed its limit.
//!
//! The storage of a *collapsed* list or dict is a tuple of its words, in which a `Document` stands for a run of consecutive
//! values of the input, followed by the capacity and the hint. The next access expands it to the same words again.
//!
//! A scalar does not refer to its encoding. So the storage of a large container of the input has a spare last word with a
//! *hint*: an int that locates the container's encoding. Only the scalars that still equal it are collapsed.

use meshvm_document::{Item, Reader};

use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::objects::{get_used_entry_words, is_dict_or_view};
use crate::value::{Block, Kind, SPAN_LIMIT, Span, Value};

const STORAGE_FIELD: usize = 1;
pub(super) const HINTED_WORDS_MIN: usize = 64;

pub(super) fn encode_hint(document: Span) -> Value {
    Value::from_usize(document.offset * SPAN_LIMIT + document.length)
}

/// Whether the bytes of the input between `first` and `second` are the encodings of `words`: nothing, or one str.
fn is_continuation(first: Span, words: &[Value], second: Span) -> bool {
    let end = first.offset + first.length;
    match *words {
        [] => end == second.offset,
        [text] if text.has_tag(Kind::Str) => {
            let Span { offset, length, is_in_input, .. } = text.to_span();
            // With the shortest header, the str cannot be a slice of a longer one.
            let header_bytes = if length < 32 { 1 } else { 2 };
            is_in_input && offset == end + header_bytes && offset + length == second.offset
        }
        _ => false,
    }
}

impl Heap {
    /// The encoding of `value`, if it is a list or dict of the input that has not been decoded.
    fn find_input_encoding(&self, value: Value) -> Option<Span> {
        match (value.kind(), self.words.get(value.to_block().to_range())?) {
            (Kind::List, &[_, encoding]) | (Kind::Dict, &[_, encoding, Value::ZERO]) => {
                Some(encoding.to_span()).filter(|span| encoding.has_tag(Kind::Document) && span.is_in_input)
            }
            _ => None,
        }
    }

    fn count_used_words(&self, container: Value) -> Result<usize> {
        let [counts] = self.read_fields(container)?;
        Ok(if container.has_tag(Kind::List) { counts.to_usize() } else { get_used_entry_words(counts) })
    }

    /// The last word of the storage of the decoded `container`, if that is spare, and otherwise zero.
    fn read_hint(&self, container: Value) -> Result<Value> {
        let Block { offset, length } = self.read_fields::<2>(container)?[STORAGE_FIELD].to_block();
        if length > self.count_used_words(container)? { self.load(offset + length - 1) } else { Ok(Value::ZERO) }
    }

    /// The storage words of the containers that `roots` reach, and that can be collapsed only while there is an input.
    pub(crate) fn count_hinted_words(&self, roots: &[Value]) -> Result<usize> {
        let mut word_count = 0;
        for object in self.list_reachable_objects(roots, self.patches.shared_length)? {
            if (object.has_tag(Kind::List) || is_dict_or_view(object))
                && let [_, storage] = self.read_fields(object)?
                && storage.has_tag(Kind::Storage)
                && self.read_hint(object)?.to_small_int().is_some_and(|hint| hint > 0)
            {
                word_count += storage.to_block().length;
            }
        }
        Ok(word_count)
    }

    /// The encodings of the last `count` children of the container that `hint` locates.
    fn locate_children(&self, hint: Value, count: usize) -> Option<Vec<Span>> {
        let hint = usize::try_from(hint.to_small_int()?).ok().filter(|hint| *hint > 0)?;
        let document =
            Span { offset: hint / SPAN_LIMIT, length: hint % SPAN_LIMIT, is_in_input: true, is_known_ascii: false };
        (document.offset + document.length <= self.input.len()).then_some(())?;
        let mut reader = Reader::new(self.try_read_span(document)?);
        let child_count = match reader.read_item().ok()? {
            Item::Array(length) => length,
            Item::Map(length) => 2 * length,
            _ => return None,
        };
        let children = (0..child_count).map(|_| {
            let start = reader.offset();
            reader.skip_value().ok()?;
            Some(Span { offset: document.offset + start, length: reader.offset() - start, ..document })
        });
        let mut children: Vec<_> = children.collect::<Option<_>>()?;
        children.drain(..child_count.checked_sub(count)?);
        Some(children)
    }

    /// Collapses the decoded `container`. Only an item that `is_unshared` can lose its identity.
    pub(crate) fn collapse_runs(&mut self, container: Value, is_unshared: impl Fn(Value) -> bool) -> Result<()> {
        let Block { offset, length } = self.read_fields::<2>(container)?[STORAGE_FIELD].to_block();
        let used_block = Block { offset, length: self.count_used_words(container)? };
        let (mut words, mut run_index) = (Vec::<Value>::new(), None);
        let words_per_item = if container.has_tag(Kind::List) { 1 } else { 2 };
        let hint = self.read_hint(container)?;
        let children = self.locate_children(hint, length - 1).unwrap_or_default();
        self.charge(children.len())?;
        for (index, &word) in self.read(used_block)?.iter().enumerate() {
            let scalar = children.get(index).copied().filter(|child| self.is_decoded_scalar(word, *child));
            let Some(mut run) = scalar.or(self.find_input_encoding(word).filter(|_| is_unshared(word))) else {
                words.push(word);
                continue;
            };
            if let Some(index) = run_index
                && let previous = Value::to_span(words[index])
                && words.len() - index <= words_per_item
                && is_continuation(previous, &words[index + 1..], run)
            {
                run = Span { length: run.offset + run.length - previous.offset, ..previous };
                words.truncate(index);
            }
            run_index = Some(words.len());
            words.push(Value::from_span(Kind::Document, run));
        }
        words.extend([Value::from_usize(if children.is_empty() { used_block.length } else { length }), hint]);
        if words.len() >= used_block.length || offset < self.patches.shared_length {
            return Ok(());
        }
        let block = Block { offset, length: words.len() };
        self.modify(block)?.copy_from_slice(&words);
        self.store_field(container, STORAGE_FIELD, Value::from_block(Kind::Tuple, block))
    }

    /// Returns the new storage of `container`, or `None` if it is not collapsed.
    pub(super) fn expand_runs(&mut self, container: Value) -> Result<Option<Block>> {
        let [_, collapsed] = self.read_fields(container)?;
        if !collapsed.has_tag(Kind::Tuple) {
            return Ok(None);
        }
        let [.., capacity, hint] = *self.read(collapsed.to_block())? else { return Err(new_corruption_error()) };
        let used_count = self.count_used_words(container)?;
        let storage = self.allocate(capacity.to_usize().max(used_count))?;
        if storage.length > used_count {
            self.words[storage.offset + storage.length - 1] = hint;
        }
        self.charge(3 * storage.length)?;
        let mut free_offsets = Block { length: used_count, ..storage }.to_range();
        for offset in collapsed.to_block().to_range().take(used_count) {
            let word = self.load(offset)?;
            if word.has_tag(Kind::Document) {
                self.decode_run(word.to_span(), &mut free_offsets)?;
            } else if let Some(destination) = free_offsets.next() {
                self.words[destination] = word;
            }
        }
        self.store_field(container, STORAGE_FIELD, Value::from_block(Kind::Storage, storage))?;
        Ok(Some(storage))
    }

    /// Decodes the values of `run` into the next of `free_offsets`.
    fn decode_run(&mut self, mut run: Span, free_offsets: &mut std::ops::Range<usize>) -> Result<()> {
        // In an image before format version 3, a run can include items that the list has lost since.
        while run.length > 0
            && let Some(destination) = free_offsets.next()
        {
            let mut reader = Reader::new(self.try_read_span(run).ok_or_else(new_corruption_error)?);
            self.charge(reader.skip_value().map_err(|_| new_corruption_error())?.item_count)?;
            let length = reader.offset();
            self.words[destination] = self.decode_document(Span { length, ..run })?;
            run = Span { offset: run.offset + length, length: run.length - length, ..run };
        }
        Ok(())
    }
}
