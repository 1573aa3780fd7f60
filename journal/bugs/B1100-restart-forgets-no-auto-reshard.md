# B1100: A restart forgets `--no-auto-reshard`

- **Found by:** reading, before resharding was released.
- **Symptom:** A node that restarted with its stored settings allowed automatic reshards again.
- **Cause:** The setting was a `bool`. A start without it gave `false`, which replaced the stored `true`.
- **Fix:** It is optional, like all other settings.
- **Test:** `setting_that_is_not_given_is_null`, which covers every setting.
