# B168: an HTTP import accepts bodies that curl has altered

**Found by** the independent test of the connectors.

**Symptom.** `curl -F` stored the boundary line as a row, and `curl -d @file.csv` succeeded with 0 rows.

**Cause.** The headers of a part passed for title rows. `-d` removes line breaks, so the whole file was a header.

**Fix.** Both get 400 with the option that works. The second is recognized by text without any row or line break.

**Test.** `test_bodies_that_curl_has_altered_are_refused` in `python/tests/test_http_limits.py`.

**Cost.** A body that is only a header must end with a line break.
