# B55: `backup` does not end while a job keeps writing

**Found by** the independent test of the operator's tools.

**Symptom.** A backup of 10,000 records ran until the writing job was cancelled.

**Cause.** It paged to the current end of the history, and dropped writes after the cut counted toward each page. Results, program
ids and unfinished programs had the same mistake.

**Fix.** The client takes the end of each shard's history once the cut is readable, and every cursor carries it. The other
sections are in commit order, so the first key after the cut skips the rest of its job or section.

**Test.** `backup_does_not_page_through_what_follows_its_cut` in `crates/meshvm/tests/export/history.rs`.

**Cost.** One more round of requests per backup.
