# B207: `import` and `scan` succeed on the cluster that has replaced theirs

**Found by** the independent test of the fixes of restore.

**Symptom.** An import reported a record that the cluster lacked, and a scan exited with 0 after 715 of 2,000 rows.

**Cause.** Requests for records have no catalog fence ([B44](B044-job-number-after-restore.md)), because records must not depend on
the metadata shard.

**Fix.** An import, a scan or an export without a cut asks a data shard for the [id of the founding](B206-directory-returns-after-restore.md),
and names it in every request. The first fix checked the catalog at the start and the end instead. It detected nothing while the
metadata shard was unavailable, and let batches reach the new cluster.

**Tests.** `import_and_scan_fail_if_their_cluster_is_replaced` and `import_and_scan_detect_a_replacement_without_the_metadata_shard`.

**Cost.** One round trip before the first request, and nine bytes per request.
