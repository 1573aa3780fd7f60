"""The planted bugs. Each module of this package has those of one subsystem, in its dict `BUGS`."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Edit:
    """Replaces `old`, whatever its whitespace, in a source file of `crate`."""

    path: str
    old: str
    new: str
    crate: str = "meshvm-core"


@dataclass(frozen=True)
class Bug:
    edits: tuple[Edit, ...] = ()
    simulator_arguments: tuple[str, ...] = ()
    # Also passed to the run without the bug.
    mode_arguments: tuple[str, ...] = ()
    # A test that must fail, for a bug that needs an order which no seed reaches.
    test_name: str | None = None
    # The arguments of `cargo test` that select the binaries in which to find it.
    test_targets: tuple[str, ...] = ("--package", "meshvm-sim", "--package", "meshvm-core", "--lib")


def plant(path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new),))


def plant_in_recovery(path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new),), mode_arguments=("--beyond-promise",))


def plant_in_audit(path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new),), mode_arguments=("--unrestricted",))


def plant_in_undo(path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new),), mode_arguments=("--undo",))


def plant_in_replay(path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new),), mode_arguments=("--late-requests",))


# Lets a leader predict the sequence numbers of its uncommitted transfers.
LEDGER_COPY_EDITS = (
    Edit(
        "leader/tail/mod.rs",
        "write_buffer: Vec<u8>,",
        "write_buffer: Vec<u8>, pub ledger: crate::state::Ledger,",
    ),
    Edit("leader/tail/mod.rs", "write_buffer: Vec::new(),", "write_buffer: vec![], ledger: shard.ledger.clone(),"),
)
