# B1523: A restore that fails after it has begun to write deletes its pin

- **Found by:** an independent tester of the fix of [B1520](B1520-clusters-that-share-a-backup-url.md).
- **Symptom:** After an outage of the storage, the cluster had an incomplete restore. Another cluster's prune then deleted the only restore point that could complete it.
- **Cause:** The cleanup of every failed restore deleted its pin.
- **Fix:** A committed restore keeps its pin when it fails. A pin names its cluster, so the next restore that completes there deletes all of that cluster's pins at the URL.
- **Rejected:** One pin per cluster and restore point, which a repeat that fails during its verification would delete.
- **Cost:** After `restore --abandon`, the pin keeps one restore point until the operator deletes it. Each prune names it.
- **Test:** `prune_keeps_the_restore_point_of_an_incomplete_restore_until_its_repeat`.
