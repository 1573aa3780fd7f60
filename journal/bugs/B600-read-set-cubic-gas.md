# B600: the read set made ordinary loops quadratic and cubic

- **Symptom:** A program that returns to a partition and scans from its last key, as the reader of a log does, ran out of gas before 400 visits.
  Paged scans, sliding windows and new keys at each visit cost 14 to 500 times the gas of 027f131 after 1,000 or 2,000 visits. No release has it.
- **Cause:** Scans were kept in layers of disjoint ranges. Each scan that overlapped all others added a layer, each insertion searched every layer,
  and each stop inserted all scans of its partition again. Each write also changed the digest of every scan that covered it.
- **Fix:** A stop decodes earlier entries into plain vectors, searches them from the last one, and builds an index only after 16 searches.
  The index of scans has disjoint segments, each with the last scan that covers it. A stop's writes are added to the digests once, at the hop,
  with a Fenwick tree (`read_set/own_writes.rs`). The encoding is unchanged.
- **Not built:** Merging adjacent pages, which would widen both the conflicts and the check. A limit on the layers, which would refuse lone programs.
- **Remainder:** A stop still pays for each earlier read of its partition, up to the limit of the read set. A write that all earlier scans
  cover changes all their digests, which costs about 120 gas for each.
- **Tests:** `returning_to_a_partition_costs_little_for_each_earlier_read` and `writing_among_many_overlapping_ranges_takes_linear_gas`.
  `long_stops_lose_no_update_and_have_no_false_conflict` and `each_of_many_writes_is_checked_against_the_last_read_of_its_key` reach the indexes.

| Gas in millions | 027f131 | Layers | Now |
|---|---|---|---|
| Appending to a log and scanning from the last key, 200 visits | 0.2 | 306 | 3.1 |
| The same, 1,000 visits | 1.0 | over 2,000 | 73 |
| A sliding window of 50 records, 1,000 visits | 1.0 | 506 | 5.5 |
| 20,000 overlapping scans and writes in one stop | 5.8 | over 2,000 | 9.7 |
| Rewriting one page at each of 2,000 visits | 3.9 | 88 | 18 |
| The same, 9,900 visits | 19 | not measured | 324 |
| Five new keys at each of 2,000 visits | 3.5 | 49 | 20 |
| One scan of 9,900 records, then one `put` without a `get` per visit | 5.1 | not measured | 1,578 |

The last row validates the whole range in each stop, as the rule requires. The manual gives the remedy.
