# The dependency audit

## Problem

Nothing checked the licences, sources or advisories of the dependencies. `raft` 0.7.0 brings two crates with advisories:

| Crate | Advisory |
|---|---|
| `protobuf` 2.28 | RUSTSEC-2024-0437: decoding recurses without limit into unknown groups, and overflows the stack. Fixed in 3.7.2. |
| `fxhash` 0.2.1 | RUSTSEC-2025-0057: unmaintained. It names no defect. |

## Removing them

| Option | Outcome |
|---|---|
| A later `raft` | 0.7.0 is the latest on crates.io. |
| The feature `prost-codec` | `raft` and `raft-proto` depend on `protobuf = "2"` without a feature, and `raft` on `fxhash` too. It would only add `prost`. |
| A git dependency or `[patch]` | Crates on crates.io can have neither, and a patch is a fork. |
| Another Raft library | Not tried. It would replace the best-tested part of the core for two advisories that cannot be reached. |
| **Keep them** | Chosen. |

## Why they cannot be reached

Checked in the source of `raft` 0.7.0 and `raft-proto` 0.7.0.

- Messages and log records use our own postcard types. `raft/conversion.rs` builds the library's structs field by field.
- The library decodes protobuf in two places, `raft.rs:2047` and `raft.rs:2054`. Both handle a `MsgPropose` whose entry has the type
  `EntryConfChange` or `EntryConfChangeV2`.
- A peer cannot send `MsgPropose`: `KINDS` has seven other message types, and our entries have no type on the wire. The only local
  proposal is `RawNode::propose`, whose entry is `EntryNormal`. Configurations are our own entries, and reach `apply_conf_change` as structs.
- `fxhash` hashes node ids, in sets of a few members. The one map with other keys is for `ReadIndex`, which we do not use.

`deny.toml` ignores the two advisories. It fails if another crate starts to use either dependency, or if `raft` is upgraded.

## Installing cargo-deny

| Source | Outcome |
|---|---|
| conda-forge | 1 s. Used if `micromamba` exists. |
| `cargo install --debug` | Minutes. The fallback. |
| Debian 12 | No package. |
| PyPI | Only builds by third parties. |

The advisory database is a repository on GitHub, so it has never been checked against our lock file. With a mock database, the two
ignored advisories passed and a third failed the check.

`cargo machete` found two unused dependencies, `serde_bytes` and the Python extension's `tempfile`. It is not in CI, because it also reports
`md-5`, whose library has another name, and `decnumber-sys`, which is there to pin its version.
