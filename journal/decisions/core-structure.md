# The structure of the core

## Problem

`Leader` had 26 fields and `impl` blocks in 18 files. `Context` had 26 public fields. Each of four write paths called its own
subset of the hooks for cuts and copies, so a new path could omit one silently. Three subsystems had their own retry loops, and
one pending timeout made the node poll all subsystems of all replicas every 10 ms. The per-job quotas were in the module cache,
so loading a module again reset them.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How a subsystem reaches another | Parameters; a struct of borrows for the stop runner, which needs most | `Rc<RefCell<_>>`, which moves the checks to run time and hides the dependencies |
| Before-images that exceed one command | `Tail::propose` always logs what is missing. A caller with large writes logs them in parts first, which only bounds the memory. | A token type that proves that the hooks have run: every small write would have to handle a deferral |
| Timers | Subsystems report deadlines, and each step queues them | Arming a timer at each change of state, which a new code path can omit |
| Where `wire` is | After `state`, because snapshots carry a ledger | First, with opaque bytes and a second encoding |
| Where checkpoints and startup are | In `node`, because they need every replica | In `store` |
| `Context` | Also has the disk, the memory pools and the routes, which nearly every layer uses | Three more parameters on most functions |

## Checks

`meshvm-sim --trace-hashes` gave the same hashes for the 298 of the seeds 0 to 299 that passed before, after the file moves and
after the split into subsystems with one write path. The timer queue, the retry loop and the quotas change the hashes, and are a
separate commit. Two planted bugs, which omitted the before-images of one write path each, can no longer be written.
