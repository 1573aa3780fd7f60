# B800: A backup includes the cluster's locations and operations

- **Found by:** the simulator, in 24 of the first 50 seeds with a backup, before any release.
- **Symptom:** A restored cluster resumed the backup that had written the restore point, which then excluded further restores of that URL, or deleted its files. The restore
  also replaced the cluster's own locations and operations.
- **Cause:** A backup copies every key of the metadata shard except a list of key spaces, and the spaces of operations were not in that list.
- **Fix:** They are. `backup_has_no_locations_and_no_backups_with_generated_ids` checks it for a backup through the client, which had the same defect.
