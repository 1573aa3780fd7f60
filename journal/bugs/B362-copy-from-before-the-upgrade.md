# B362: A directory that was copied under 0.2.0 was not recognized as a copy

- **Found by:** the independent test of the fixes of replication, in that of [B36](B036-restored-directories.md).
- **Symptom:** A cluster that was started on `cp -a` copies from before its upgrade served 100 of 200 confirmed records.
- **Cause:** A directory without `origin` counted as the original, whatever the times of its log files.
- **Fix:** A log file that was created after its last modification shows a copy there too. A copy that does not preserve those times, as by `cp -r`, still has no sign.
- **Test:** `copied_directories_without_an_origin_need_the_operator`. The tests of the formats now unpack their fixtures without the modification times.
- **Cost:** A directory that was moved under 0.2.0, and still has a log file from before that, can need `cluster accept-disks` at the upgrade.
