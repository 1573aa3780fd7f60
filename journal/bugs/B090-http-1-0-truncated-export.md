# B90: over HTTP/1.0, a truncated export looks complete

**Found by** the independent test of the connectors.

**Symptom.** `curl --http1.0` exited with 0 after 4,000 of 60,000 records.

**Cause.** A failure shows as a missing final chunk, and HTTP/1.0 has no chunks.

**Fix.** Streamed operations refuse HTTP/1.0 with 505 before they have any effect. A `Content-Length` would need the whole
export on the node's disk.

**Test.** `test_http_1_0_gets_only_responses_whose_truncation_it_can_detect` in `python/tests/test_http_limits.py`.

**Cost.** A proxy must use HTTP/1.1 upstream.
