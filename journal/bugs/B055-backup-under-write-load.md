# B55: `backup` does not end while a job keeps writing

**Found by** the independent test of the operator's tools.

**Symptom.** A backup of 10,000 records ran until the writing job was cancelled.

**Cause.** It paged to the current end of the history, and dropped writes after the cut counted toward each page. Results, program
ids and unfinished programs had the same mistake.

**Fix.** The client takes the end of each shard's history once the cut is readable, and every cursor carries it. The other
sections are in commit order, so the first key after the cut skips the rest of its job or section.

**Test.** `backup_does_not_page_through_what_follows_its_cut` in `crates/meshvm/tests/export/history.rs`.

**Cost.** One more round of requests per backup.

**What that missed.** With the reproducer passing, a job that inserts ascending keys still kept a backup running for over 20 s,
because pages of records also walk the keys that follow the cut, and those have no order to skip by. A read that finds only such
keys now continues in the leader's next steps, for up to 0.5 s. One page per step was not enough (one of two runs exceeded
20 s), so a step also reads twice what the previous one has inserted. The test is
`export_passes_several_pages_of_later_inserts_in_one_request`.
