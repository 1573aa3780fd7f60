# One policy for each key space

**Problem.** Five lists stated what happens to stored state: the deny list of `is_catalog_data`, `is_setting`, the prefixes of `purge_job` and of the catalog,
`HOME_SECTIONS`, and `belongs_to_home`. A recovery had no list at all. A new key space got a default from each without anybody choosing it. Operations (B1300 to B1304),
the lists of sweeps (B1307) and feeds (B1308) each fell through one, and 28 of the 99 bugs from B510 on were of this class.

| Option | Verdict |
|---|---|
| A checklist in CONTRIBUTING.md | `JobEntry` had one in its comment, and it did not help. |
| A test that compares the lists with a table | It finds a mismatch, but the policy is then written twice. |
| A trait with four methods for each key space | It would carry out each cell, too. But most cells need their subsystem's types, which the store must not import. |
| **An exhaustive `match` that returns four enums, from which the lists derive** | Chosen |

`store/policy.rs` has the `match`. The sections of a backup, the keys with before-images, the keys and entries that a restore accepts in each scope, what it deletes,
what a recovery deletes, the prefixes of a purge, and the simulator's check for leaks all read it. The cells `Derived`, `Released`, `Fenced` and `Individual` only name
a mechanism elsewhere. Nothing checks those but the tests of that mechanism.

The derived check for leaks covers four key spaces that the list had omitted: `CombinedValue`, `Combines`, `StartDeadline` and `HasStartDeadlines`.
