# B1329: the URL `a//b` read the object `a/b`

- **Found by:** independent testers.
- **Symptom:** Another object was imported, with exit status 0.
- **Cause:** Empty segments were dropped for every scheme, but are part of a key in a bucket.
- **Fix:** The URL of a bucket with an empty segment is refused. `object_store` cannot name such a key. Stored URLs have none.
- **Other callers:** Every command parses its URL with `StorageUrl::from_str`.
- **Cost:** A script that joins `directory/` and `/file` gets an error.
- **Test:** `key_with_an_empty_segment_is_refused`.
