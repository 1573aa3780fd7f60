# B118: compiling 500 KB of source took gigabytes

Found by the independent test of the language. One `POST /v1/check` with an identifier of 200 KB took a node past 2 GiB.

Cause: the compiler copies a name for each construct that it qualifies or encloses. Measuring other sources showed two more
ways: `P + P` on 100,000 lines folded to 477 MB, and 168,000 `with` items expanded to 1,169 MiB before the limit on bytecode applied.

Fix: limits, checked before lowering, on a name (512 bytes), a qualified name (8 KiB; 16 MiB together) and the number of
constructs that expand (32,768). Folded strs are limited to 32 MiB together.

Test: `source_that_would_multiply_in_memory_is_refused`.

Cost: a generated program beyond these limits is refused. One within them can still take a few hundred megabytes for a second,
outside the memory budget: 32,000 `with` statements around a `yield` added 329 MiB. Expected failure:
`compiling_the_largest_sources_stays_within_the_memory_budget`.

An attempt at the remainder failed. Freeing the intermediate representation before the snapshot lowered the peak of `meshvm check`
by at most 26 MiB over ten worst-case sources, and the worst stayed at 373 MiB. Even 262,000 lines of one name take 193 MiB, so a
lower limit on constructs cannot help. Not tried: generating code statement by statement.

A child process was measured with `meshvm check`, and not built into the node. It peaks at 371 MiB, which a container's limit counts like the node's own memory.
With `RLIMIT_DATA` at 256 MiB it panics while it maps its stack.

A process now compiles one source above 32 KiB at a time, instead of two. Four concurrent requests with the worst source add 336 to 365 MiB
instead of 629, which fits the default budget of 512 MiB. They take 5.0 s instead of 3.0 s. Test:
`compiling_several_large_sources_stays_within_the_default_memory_budget`. One such source still exceeds a budget of 256 MiB, so no reservation could admit it.
