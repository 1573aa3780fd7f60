# B128: 64 slow HTTP feeds block every other import on their node

**Found by** the independent tests of the connectors and of access and limits.

**Symptom.** An import of one row got no response in 30 s.

**Cause.** Each import held one of 64 permits until its end.

**Fix.** After 100 ms an import exchanges that permit for one of 256 others. If there is none and it waits for its client for
2 s, it stores what it has read and ends with 503.

**Test.** `test_slow_feeds_block_no_import` in `python/tests/test_http_limits.py`.

**Cost.** A stated limit of 256 slow feeds per node.
