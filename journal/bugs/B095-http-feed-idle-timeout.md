# B95: an undocumented timeout ends an HTTP feed that is idle for 60 s

**Found by** the independent test of the connectors.

**Symptom.** The row after a pause of 65 s was not stored.

**Cause.** One layer gave all request bodies the same idle timeout.

**Fix.** Only JSON bodies have it. An idle feed holds no shared memory, and TCP keepalives detect a client that is gone.

**Test.** `test_idle_timeout_ends_a_json_request_but_no_feed` in `python/tests/test_http_limits.py`. Its minute overlaps the
other tests of the file.

**Cost.** An idle feed keeps one of the 256 slots for feeds.
