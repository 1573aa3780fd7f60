# B294: a scan that found a record empty or missing was no reread

- **Found by:** the independent test of the fixes to the VM and to execution. It is a remainder of
  [B252](B252-refilled-dict-false-conflict.md).
- **Symptom:** A program took the items of a queue, later saw with `scan` that the queue was empty or missing, and got
  `ConflictError` when it put the items back. With `get` it completed, and so it does in 0.2.0.
- **Cause:** Only `get` recorded such a reread. It also missed a record whose value is `None`.
- **Fix:** `scan` rereads each empty or `None` record that it returns, and the stop keeps its key range. `put` accepts an indirect
  copy of a missing record in such a range.
- **Test:** `scan_rereads_the_empty_and_missing_records_of_its_range`.
- **Cost:** After such a scan, an indirect copy overwrites an emptied or deleted record, as in 0.2.0. From its second hop on, a
  program with `put` passes over the result of each scan once more. Beyond 256 scans in a stop, the last range is widened.
- **Remainder:** A missing record was reread only for a `put` in the stop of the scan, because an origin held only a hash of its key.
  In a program with `put` and `scan` it now holds the key too, and a scan rereads each such key of its range that it does not return.
  Ranges in the state were rejected: they grow with every scan, and do not show whether the scan preceded the read.
  Test: `scan_in_an_earlier_stop_rereads_a_missing_record`.
- **Cost of the keys:** Each record that such a program carries over a hop takes its key's length more, rounded up to 8 bytes. A state
  at its limit drops the keys first (`keys_of_origins_do_not_count_against_the_state_limit`). For those origins, and for those that
  0.2.0 has created, the scan counts only within its stop.
