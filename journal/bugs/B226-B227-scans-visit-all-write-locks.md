# B226 and B227: each scan visited every write lock in its range

- **Found by:** the independent test of the fixes to locks.
- **Symptom:** An atomic program that scanned over its own 100,000 deletions (B226), or 5,000 scans that waited for one
  atomic insert of 100,000 records (B227), stalled their job and caused elections.
- **Cause:** `AccessIndex` collected one set of owners for each lock or claim in the range, without gas.
- **Fix:** The index also orders adds and writes by owner. A search by key and a search by owner, youngest first, take turns, and
  the first to end has the answer. Each caller says how many owners it needs. So a scan costs the lesser of the locks in its
  range and the owners that it must test, also if the keys of many owners alternate.
- **Not built:** Merging adjacent locks of one owner does not help when keys alternate. An interval tree from each lock to its owner's
  next one has a better bound, but needs four more keys per lock, also where nothing scans.
- **Test:** `scan_finds_each_owner_of_many_interleaved_write_locks_once`, `scan_visits_only_the_youngest_of_many_owners`, and
  `scan_over_many_locks_finds_the_youngest_owners` against a plain set. On three debug nodes, with 5,000 plain scans behind 100,000 locks:

  | Holders | Before | After |
  |---|---|---|
  | 1 | 275 scans had reached the lock after 26 s; 10 elections | all after 0.6 s; none |
  | 20, with alternating keys | 63 after 26 s; 10 elections | all after 0.4 s; none |

- **Cost:** One more tree entry of 72 bytes, and a copy of a longer key, for each indexed add or write.
