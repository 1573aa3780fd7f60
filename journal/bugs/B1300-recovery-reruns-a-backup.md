# B1300: a recovery runs a finished backup again, which deletes later restore points

- **Found by:** an independent tester, on processes.
- **Symptom:** Shard 0 restarted from a replica that had crashed during a backup. The backup resumed and failed, and its cleanup deleted files that all later restore points shared.
- **Cause:** A recovery left operations unchanged. The cleanup also took the metadata shard's word that the restore point was incomplete.
- **Fix:** The override of shard 0 ends all unfinished operations, and `cluster recover` lists them. Kinds that write to their URL skip their cleanup. Independently, a backup that finds its manifest
  succeeds with it, and its cleanup deletes no manifest and no file that one lists. That also covers disks that go back in time without a recovery.
- **Other options:** An incarnation in `Operation` would change a stored type. Ending operations in `apply_recovery_step` would change the replay of earlier logs, and would end them in a recovery of only data shards. The override
  produces a snapshot, so it needs no new version.
- **Other callers of the rule:** Exports, prunes, imports (B1301), restores and sweeps end in the same way. The client of a sweep treats an ended operation like a lost one.
- **Cost:** The operator repeats the operations that really were running, and deletes their partial files. A failed backup that has written its manifest leaves that restore point.
- **Test:** `recovery_asks_about_lost_ids_and_ends_a_finished_backup_without_changing_a_file`, `backup_neither_replaces_nor_deletes_its_completed_restore_point`, and the simulator's `clients/lost_operations.rs`, with the planted bug `recovery-revives-operations`.
