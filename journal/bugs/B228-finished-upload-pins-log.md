# B228: a finished snapshot retained the source's log for 10 s

- **Found by:** the project, when it ran the reproducer of B105 on a release build.
- **Symptom:** The third node's log reached 540 MiB instead of at most 240, and then shrank.
- **Cause:** An upload retained every entry after its snapshot until it expired, although the receiver had acknowledged
  them.
- **Fix:** It retains only the entries that the receiver lacks.
- **Test:** `source_releases_the_log_that_the_receiver_has_acknowledged`.
