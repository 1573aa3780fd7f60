# B50: the repeat of an interrupted run started a second job after an upgrade

Found by the independent test of backup, restore and upgrade. The new release compiled the unchanged program differently and
inferred another type for a CSV column. The repeat took the job of 0.1.0 for unrelated, and applied writes twice.

**Cause.** A job of format version 1 has no file name, so an equal code hash or one equal input stood in for it. A job of
0.2.0 without a file name, or with a renamed file, would have been missed likewise once the compiler or the hash changed.

**Fix.** `ProgramIdentity` has a `hash_version`. A migration indexes every unreleased job with an older one as a candidate
for all programs. If it shares an id with a run, the client compiles its stored source and compares that. A job without a
source may have any program, so the run resumes it or is refused. The same recompilation decides equivalence when the stored
module differs, so a repeat, retry or call with unchanged source continues a job of 0.2.0 under any compiler.

**Test.** `job_of_format_version_1_refuses_its_ids_with_other_code_and_other_inputs`,
`source_that_another_compiler_has_compiled_is_the_same_code`. `jobs_of_format_version_2_are_recognized_by_their_code` guards
the migration.

**Cost.** An interrupted job of 0.1.0 refuses unnamed runs of any program that share its ids, until it is completed or
deleted. Each unnamed run compares its ids with every unreleased job of an earlier release.
