# Submissions

Release 0.1.0 recognized an interrupted job by a hash of its module and the bytes of its input file, had one "launch complete"
count per job, and listed `--partitions` in every run. So a reordered file, an appended row, a comment or a cancellation made a
repeat apply every write again, a complete batch hid an interrupted one, and a migration processed its own output.

The options marked "not built" were rejected by reasoning, without measurements.

## Where the ids are recorded

| Option | Outcome |
|---|---|
| Only an order-independent hash of the ids | Not built. It cannot detect a partial overlap. |
| One key per id at its home | Not built. It adds a key per program and a barrier over all shards before the first launch, so one stalled shard would delay all programs. |
| **Compressed blocks of 1 MiB in the catalog** | Chosen. The first block travels with the request that creates the job, so a job of 50,000 short ids needs no further round trip. The node never unpacks a block; clients compare. The metadata shard stores every id until the job is deleted. |

Two runs over partitions can list different sets. Each writes its own blocks, and the first complete list counts for both.
Such a run keeps no set of ids. In one run each on 3 nodes, the client's peak memory was 73, 145 and 196 MiB for 100,000, 400,000
and 1,600,000 partitions (development build). Release 0.1.0 needed 85 and 210 MiB for the first two.

## Two runs at once

| Option | Outcome |
|---|---|
| Create the job, then compare with lower job numbers | Not built. It needs hidden jobs, and their removal after a crash. |
| The catalog compares the ids | Not built. It would unpack every candidate on the core's thread. |
| **The request names the jobs that the client has checked** | Chosen. If one is missing, the catalog returns it and changes nothing. N simultaneous runs of one program make up to N² comparisons, so single inputs are compared in the catalog by their hash. |

## The end of a run

With one release commit, a client that gets no answer must guess. Reporting success lets the next run resume the finished job:
two successes and one execution. Reporting failure runs everything again if the release commits later, which it can when the
paused followers return. With two commits, an unanswered first one is a failure and an unanswered second one a success. Only the
state between them is ambiguous, and it refuses the next run. SIGKILL during the second commit remains indistinguishable from an exit.

## The same program

A comment changes the line table, and a new compiler changes the prelude and the indexes of constants. Hashing the source would
not cover comments, nor jobs of format version 1, which have no source. So the code hash walks the bytecode from its entry point,
numbers what it reaches, and names prelude functions instead of reading them. A compiler that emits other instructions for the
same source makes a stored job "other code": the run is then refused, not repeated. `tests/formats/stored_jobs.rs` fails on such a
change if it affects that test's program.

An interrupted job of format version 1 has no record of its unlaunched ids. Any complete later run of that job completes it, and
its partitions are listed once more.
