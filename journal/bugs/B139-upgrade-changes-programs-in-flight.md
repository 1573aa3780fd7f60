# B139: an upgrade changes the semantics and gas of programs in flight

- **Found by:** the project (K9).
- **Symptom:** A program that writes back a stale list completes under 0.1.0. If it is in flight during the upgrade, it ends with
  `ConflictError`. A program that is close to its gas budget can likewise end on the other side of it.
- **Cause:** A job stores its bytecode and its Python library, but each stop runs in the VM of the node's release.

A fix exists in principle, but each does more harm. None was built.

| Option | Why not |
|---|---|
| Link the VM of every release, and select one per job | Those programs would keep the bugs that the upgrade removes: corrupted states (B1), lost items (B2) and lost updates (B3). Keeping their results means keeping those bugs. |
| Refuse to migrate while programs are in flight | An upgrade must keep programs in flight. A cluster whose programs are stalled by a bug could never install its fix. |
| End those programs with an error | Plain programs would stop with a part of their writes applied, including all that the upgrade does not affect. |

No stop is lost or repeated; the format fixtures check that. To have one release compute a whole job, let it finish first.

**Second reading.** An independent reader found that the brief's promise holds for its faults, but not across an upgrade, and that equal gas
needs the earlier VM. The reader named a partial fix: select the rules of `ConflictError` by the revision of a program's compiler. It is not
built, because a job with calls keeps its bytecode for ever, and would keep the lost updates of B3.

**Resolution:** a contract in the manual's page on deployment. `program_in_flight_continues_under_the_rules_of_the_new_release` tests it, with an archive of its own,
because the programs of the format fixtures return the same values in every release.

## Fix for upgrades from cluster version 4

Each program now keeps the VM version of its first stop ([the decision](../decisions/vm-version-per-program.md)). The objection above, that a job with calls would keep its bugs, does not apply to a choice per program.
Programs of the three releases before version 4 continue under VM version 1, as they did in that release.

Tests: `program_keeps_the_vm_version_that_was_active_at_its_start`, `released_version_keeps_its_results_and_gas` and `tree_of_version_1_has_the_result_and_the_gas_of_its_release`.
