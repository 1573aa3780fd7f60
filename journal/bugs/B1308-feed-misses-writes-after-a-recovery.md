# B1308: a feed lacks the first writes after a recovery

- **Found by:** an independent tester, on processes.
- **Symptom:** A feed without a snapshot lacked 9 to 61 confirmed calls from the time between the recovery and the end of its command.
- **Cause:** A shard dropped its feeds in the new incarnation, and began them again only when a client installed the table.
- **Fix:** From cluster version 5 on, the first leader after the recovery records all changes for a placeholder, and the table's feeds take over its watermark. A recovery always raises the table's version, so that even an empty table is installed.
- **Other options:** Keeping the old feeds fails on a shard that restarts empty. Refusing writes until the installation would stall all shards for up to 10 s after an interrupted command, and imports do not pass shard 0.
- **Other callers of the rule:** A restore already installs the table while the shards refuse other writes.
- **Cost:** After each recovery, the history has the values of all writes until the installation, which takes up to 10 s if the command is interrupted.
- **Test:** `feed_has_the_writes_between_a_recovery_and_the_installation_of_its_table`, and the planted bug `feed-begins-with-its-table`.
