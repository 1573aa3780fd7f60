# B156: `restore` accepts a damaged `backup.json`

**Found by** the independent test of the operator's tools.

**Symptom.** One flipped bit in the incarnation abandoned all restored jobs.

**Cause.** Only the data files had checksums.

**Fix.** The manifest has a checksum of its other members. One of 0.2.0 has none, and is trusted as before.

**Test.** `restore_refuses_a_damaged_manifest` in `crates/meshvm/tests/export/restore.rs`.

**Cost.** None.
