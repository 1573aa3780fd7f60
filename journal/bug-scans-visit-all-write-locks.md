# B226 and B227: each scan visits every write lock in its range

- **Found by:** the independent test of the fixes to locks.
- **Symptom:** An atomic program that scanned over its own 100,000 deletions (B226), or 5,000 scans that waited for one
  atomic insert of 100,000 records (B227), caused elections without end.
- **Cause:** `AccessIndex::find_conflicts` collects one set for each lock, without gas.
- **Fix:** Open, and not attempted. Since an inline slice has a time limit, neither script causes an election, but the job
  of B227 had not ended after 40 s. The program of B226 now exceeds the size limit of a transaction.
- **Test:** `scan_finds_the_owner_of_many_write_locks_once` is expected to fail.
