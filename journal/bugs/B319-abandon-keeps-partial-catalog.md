# B319: `restore --abandon` keeps a part of the catalog

**Found by** the independent test of the operator's tools.

**Symptom.** `job list` and `job delete --older-than` failed for the whole cluster, with "the job has no id block 0".

**Cause.** The catalog is loaded in key order, and its keys refer to each other. No order makes every prefix valid.

**Fix.** A restore marks an empty catalog as partial until it has loaded all of it, which precedes every load of a data shard.
An abandoned restore deletes a marked catalog, page by page. A repeat does not mark a catalog that has jobs, because the records
may have their writes.

**Test.** `abandoned_restore_keeps_all_of_the_catalog_or_none` in `crates/meshvm/tests/export/restore_repeats.rs`.

**Cost.** Two more requests per restore. A restore that 0.2.0 has begun has no mark, so its partial catalog stays.
