# B1451: the selected replay of imports and its digests broke seven working programs

- **Found by:** an independent tester. Regressions of the first fix of B1445 and B1446 (da79b7cb), never released.
- **Symptom and cause:**

  | Symptom | Cause |
  |---|---|
  | Grandchildren returned 100 instead of 120. | A child that reached `map_parallel` through a method recorded no digest. |
  | Children returned 100 instead of 120. | An imported name counted by its source, which a function had rebound. |
  | Children returned 90 instead of 100. | A replayed import changed a global that it had left unchanged in the parent, and only changed ones were compared. |
  | `UnsupportedError` after `report.WIDTH = 120`. | A global that two files assign had no owner, so its file counted as a plugin. |
  | `UnsupportedError` after `main` had filled a cache. | The digest included the caches within objects of other files. |
  | Children used 110 times the gas. | Each hashed a constant of 500 KB. |
  | The parent exceeded its state limit. | The digest decoded the records that a global held. |

- **Fix:** The recording of imports, the analysis of their accesses and the digests are deleted ([decision](../decisions/imports-of-children.md)).
- **Other callers of the rule:** `meshvm.testing`, whose equivalent is deleted too.
- **Cost:** The two cases that B1316 lists as open.
- **Tests:** `child_runs_an_import_after_the_configuration_that_precedes_it`, `child_gives_the_result_of_a_new_program_or_an_explicit_error` and `test_child_runs_only_its_own_imports_as_on_a_cluster`.
