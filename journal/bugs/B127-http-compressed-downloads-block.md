# B127: 520 waiting compressed downloads block a node's HTTP API

**Found by** the independent tests of the connectors and of access and limits.

**Symptom.** Launches, imports, scans and `/metrics` got no response.

**Cause.** Each such download held one of the runtime's 512 blocking threads for its whole life.

**Fix.** A download takes a thread for one block at a time. A feed that has not sent its header had the same mistake, and now
has a thread of its own.

**Test.** `test_waiting_compressed_downloads_block_no_request` in `python/tests/test_http_limits.py`.

**Cost.** Downloads without read-ahead compress on one thread, with a smaller window.
