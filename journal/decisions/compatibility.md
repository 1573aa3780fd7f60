# Compatibility: formats, execution and the input's hash

The rejected options on this page were not built, and nothing on it was timed.

## Migration from format version 1

| Option | Outcome |
|---|---|
| Rewrite the log and the store at the start | It needs free space, time that grows with the store, and its own crash recovery. |
| A frozen copy of each version 1 type | A new field deep in the ledger needs a copy of every type around it. |
| **Read in place** | A new checkpoint field names its version; other types only gain variants. The only write is the atomic replacement of `node.json`. |

A version 1 cluster was killed with 4,685 of 5,000 reconciliation programs in flight. The new build was started and killed
eight times, after 2 to 800 ms, and then finished the job, with 0 violations under `workload/check_run.py`.

## The execution fingerprint

An explicit VM version has since [replaced it](rolling-upgrades.md).

The gas of a regex depends on the state count of a library, so two builds of one commit could differ.

| Option | Outcome |
|---|---|
| A version number, raised manually | It misses a dependency that resolves differently. |
| A hash of the executable | It separates builds for different machines, and those that differ only outside the VM. |
| A hash of `Cargo.lock` | Wrong in the very case: `cargo install` without `--locked` ignores that file. |
| Run sample programs at the start | It covers only what the samples reach. |
| **Hash the VM's code and its exact version requirements** | Cargo cannot resolve `=` differently. A test requires each dependency to be pinned or declared neutral. |

The hash is equal for the checkout, for the packaged crate and after adding a comment. It changes with the pin of
`regex-automata`, and with one gas constant. A refactoring of the VM changes it too. Of the transitive dependencies, only
`decnumber-sys` is pinned.

## The input's hash

The token named only the length of the launch input.

| Option | Outcome |
|---|---|
| Hash the input at every hop | It is most of a state, and often it is not there. |
| A Merkle tree, with a proof for each part | Proofs are as large as typical parts, and nodes do not lie. |
| **Hash once, and pass the hash on in the transfer** | 8 bytes per offer and stop record. A rebuild verifies it, and the home compares it before it serves a part. |

The new enum replaces a `bool`, whose two values are its first two variants, so version 1 transfers decode unchanged.

## An upgrade from `4107210` by its manual

A model that wrote none of meshvm upgraded four clusters of 3 or 4 nodes to `2e00e88`, after SIGTERM and SIGKILL, with and without TLS. Each had 3,000
plain and about 3,870 atomic programs in flight. All results and records equalled a CPython model's. An old backup restored whole, and the
examples of the old manual differed only as the changelog says. Several hosts and a crash during the migration were not covered.

It also repeated the commands of 262 programs across the upgrade. Those with a function that ends in `raise` were refused as another
program, because the compiler now appends a return; the code hash now ignores it. Those that call `isocalendar()` are still refused.
