# Undoing jobs in reverse order

**Problem.** A record has 100, one job writes 200 and the next 300. Undoing the second and then the first left 200 and a conflict (B489),
because the plan of the first saw two later writes: the job and its undo.

| Option | Why not |
|---|---|
| Compare the value with the job's last write | An import of an equal value, or two writes that cancel by chance, would be overwritten. The manual promises a conflict. |
| Ask the catalog which later jobs are undone | An undo with conflicts reverts only some records, and a deleted job leaves only its keys in the history. |
| Keep a copy of the plan for each later job, and return to it at that job's undo | The plan of a record would grow with the later jobs, by up to one record each. It also fails for deleted jobs. |
| Record the position in the history to which a revert returns | A restore renumbers positions. |
| **Record the number of writes that a revert takes back** | Chosen. Only this option was built. |

**Design.** The number is part of the author of the revert, so purges, backups and restores keep it without code of their own. The plan
counts the later writes in two numbers: the leading `add`s, and the rest. A revert subtracts from them. At zero, the record is the job's again, and the
check of its hash still applies.

- A revert that restores a value takes back the last writes, so it always counts. One that subtracts amounts counts only if the plan has a
  write other than `add` beneath them. Otherwise its `add`s may precede the job's own, and it is one more `add`, which is no conflict.
- A job that writes an equal value changes nothing, but is a conflict for earlier jobs. So its undo writes that value once more, to record the
  cancellation, and does not count the record. This costs one write per such record.
- Plans are derived from the history, so those of earlier formats are ignored and built again. Their reverts have no number, and stay later writes.

**Checks.** Two property tests run 20,000 seeded histories each: reverse order restores every earlier value, and no order of undos loses
the effect of another write. The simulator's `--undo` mode and `meshvm chaos` undo pipelines of 2 to 4 stages around an import.
