# B1406: a backup of format version 4 has the content of version 5

- **Found by:** an independent tester, with processes of two releases.
- **Symptom:** After the activation, `backup DIR` of the previous client had operations and states of VM version 2 under the label 4. So had that of the new client beside `cluster upgrade`. The previous release failed in the middle of the restore, or failed the programs, whose retry repeated their writes.
- **Cause:** The shards chose the content by their cluster version, and the client chose the label by itself, before the cut.
- **Fix:** The request for a page of jobs names the format. A shard of version 5 refuses `ReadJobs`, and advises an upgrade of the client. The new client then continues with `ReadVersion5Jobs`, and labels the backup after its last page. Independently, a restore into a cluster of version 4 refuses a state of VM version 2 before it writes.
- **Other options:** A shard could omit the operations for the previous client, but its backups would then fail whenever a program runs, and lack the ids silently. A label that is fixed at the cut would fail each backup that an activation overlaps.
- **Other callers of the rule:** `backup URL` took its label from a map that could be older than those of its tasks. It now reads the map from shard 0. Exports of records have no versioned content.
- **Cost:** The previous client cannot write a local backup after the activation. A restore into a cluster of version 4 reads the files of jobs once more.
- **Test:** `shard_of_version_5_returns_no_jobs_for_a_backup_of_format_version_4`, `backup_has_the_format_of_its_content_and_version_4_refuses_its_programs`.
