# B550: the client restarted its timeout when the text of a refusal changed

- **Symptom:** Found by reading. A node that alternates between two reasons, such as a slow disk and a full checkpoint quota, kept
  a request waiting without a limit.
- **Cause:** A changing text stood for progress, such as the keys that a purge has deleted.
- **Fix:** `RequestError::Busy` has the field `progress`, which only the refusals that follow some work set. A change in the state
  of an unconfirmed shard no longer counts.
- **Test:** `only_progress_restarts_the_timeout_of_a_busy_request`.
