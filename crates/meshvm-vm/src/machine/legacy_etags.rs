//! Converts the heap of an image before format version 3, in which a value could also have *indirect* ETags.
//!
//! Those followed the ETags that are still used, and were tuples or had the ASCII flag. An ETag could be followed by its
//! key, and have the appendable flag. A list without a field for ETags referred to a second list with its storage.

use crate::fault::Result;
use crate::heap::Heap;
use crate::objects::{ETag, is_dict_or_view};
use crate::value::{Kind, Span, Value};

const STORAGE_FIELD: usize = 1;

pub(super) fn remove_indirect_etags(heap: &mut Heap, roots: &[Value]) -> Result<()> {
    for object in heap.list_reachable_objects(roots, 0)? {
        if !object.has_tag(Kind::List) && !is_dict_or_view(object) {
            continue;
        }
        match *heap.read(object.to_block())? {
            [_, inner_list] if inner_list.has_tag(Kind::List) => {
                let [_, storage] = heap.read_fields(inner_list)?;
                heap.store_field(object, STORAGE_FIELD, storage)?;
            }
            [_, _, metadata] => {
                let previous = heap.unpack_etags(metadata)?;
                let is_direct = |etag: &&Value| etag.has_tag(Kind::ETag) && !etag.to_span().is_known_ascii;
                let remove_key =
                    |etag: &Value| Value::from_span(Kind::ETag, Span { length: size_of::<ETag>(), ..etag.to_span() });
                let etags: Vec<_> = previous.iter().filter(is_direct).map(remove_key).collect();
                if etags[..] != previous[..] || has_more_fields(metadata, etags.len()) {
                    heap.set_etags(object, &etags)?;
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// Whether `metadata` has fields after its index and `etag_count` ETags.
fn has_more_fields(metadata: Value, etag_count: usize) -> bool {
    metadata.has_tag(Kind::Storage) && metadata.to_block().length > 1 + etag_count
}
