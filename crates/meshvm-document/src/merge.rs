use std::collections::BTreeMap;

use crate::{DocumentError, read_map, write_map_header, write_str};

/// Appends the map `document` updated with the map `fields`, in the order that Python's `dict.update` gives.
pub fn merge_maps(document: &[u8], fields: &[u8], output: &mut Vec<u8>) -> Result<(), DocumentError> {
    let mut entries: Vec<_> = read_map(document)?.collect::<Result<_, _>>()?;
    let fields: Vec<_> = read_map(fields)?.collect::<Result<_, _>>()?;
    let mut unused_fields = BTreeMap::from_iter(fields.iter().copied());
    for (key, value) in &mut entries {
        *value = unused_fields.remove(key).unwrap_or(value);
    }
    entries.extend(fields.into_iter().filter(|(key, _)| unused_fields.contains_key(key)));
    write_map_header(entries.len(), output);
    for (key, value) in entries {
        write_str(key, output);
        output.extend_from_slice(value);
    }
    Ok(())
}
