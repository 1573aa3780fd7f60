# B1541: An undo gives a feed changes for records that keep their values

- **Found by:** an independent tester.
- **Symptom:** An undo that reverted no record gave changes, among them the deletion of a key that had never existed.
- **Cause:** An undo writes such a record again, so that the history shows which writes it has cancelled. A feed reported every write of an undo.
- **Fix:** From version 5 on, the history has such a revert without its value, and a feed omits that. No type has changed.
- **Test:** `test_undo_gives_no_change_for_a_record_that_keeps_its_value`.
