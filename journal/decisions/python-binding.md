# The Python client as an extension module

The client started `meshvm` for each call. A killed caller left its `run --detach` child launching, so the repeated call
started a second job. With SIGCHLD ignored, every exit status read as 0. `run` was a generator, and launched nothing
until it was iterated. The client is now `meshvm-client` behind PyO3.

## Options

Python formats keyword arguments as command line arguments, and the module parses them with the command's clap
definition. A typed PyO3 function for each call, or a serde struct, would repeat every option, default and conflict.
The `TypedDict`s are needed only for type checking, and a test compares them with `--help`.

## A run that nobody iterates

A run without a job id is resumed until its results are delivered. Nothing delivers those of `client.run(...)` as a
statement, so the next night's identical call would resume it and execute nothing. These were weighed, not built:

- Release the job when an unread iterator is dropped. Then `results = client.run(...)`, an exception in the next line
  and a repeated script run every program twice.
- Block in `run` until all is launched. With `rate`, no result arrives before the last launch, and the job is still
  never released.

`run` instead looks at its caller's next instruction. If that is `POP_TOP`, nobody can read the results, so the call
waits, releases the job and raises for failures. Any other unread run completes its launch in a finalizer, logs a
warning and stays resumable. So a pattern that the check misses never duplicates a write.

## Iterables

640,000 records (161 MB) and 20,000 inputs (697 MB) of the main job, as lists of dicts and as JSON Lines files, run
alternately on a new 3-node cluster. The 32 cores were shared, at a load average of 22 to 60. Seconds, median (range):

| Design | Pairs | Import, file | Import, list | Run, file | Run, list |
|---|---|---|---|---|---|
| Encode in Rust into a temporary file first | 4 | 3.5 (2.6-4.2) | 4.0 (3.3-4.8) | 16.3 (12.8-16.9) | 15.5 (13.3-17.6) |
| Stream it as a `Read`, like standard input | 4 | 3.0 (2.8-3.1) | 3.6 (2.8-3.9) | 14.2 (12.4-15.0) | 16.9 (13.3-17.8) |
| Stream blocks directly to the parsers (chosen) | 6 | 2.8 (2.3-2.9) | 3.1 (2.5-3.5) | 13.3 (11.6-16.2) | 13.4 (11.7-16.8) |

In the first design, encoding took 0.7 to 1.1 s, which added 24 to 28% to the import that followed it in the same call.
Its advantage was that an exception imported nothing. In the chosen one, single pairs had ratios of 0.97 to 1.22 for
the import and 0.86 to 1.11 for the run. A run validates all inputs before its first launch, so their encoding
(0.3 to 0.5 s, once 2.3 s) overlaps with nothing, and weighs more where the job is faster. No idle machine was measured.

## Forks, signals and panics

No Rust thread of the module takes the GIL: the waiting Python thread wakes every 50 ms to run signal handlers and to
log queued warnings. A forked child creates its own runtime and leaks the inherited one. Commands run only on runtime
threads, because `rand` does not reseed a thread's generator after a fork.

The module first relied on the release profile's `panic = "abort"`, because a parser thread that unwinds closes its
channel as the end of a file does. [Workers](workers.md) later made release builds unwind, with a hook that only the
executable installs. A panic in a decoder then ended an import early and successfully. The parser threads now record
the end of their source, so a panic fails the command, which Python gets as `MeshvmError`. No input is known that panics.

## Packaging

The wheel needs an executable and an extension module. The maturin build made one kind of artifact. setuptools-rust
makes both, but in two Cargo invocations with different feature sets. A Hatchling hook makes both in one.
