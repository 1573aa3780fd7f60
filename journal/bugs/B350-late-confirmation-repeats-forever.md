# B350: at a round trip above 3 s, an import beside a writer of its keys never ended

- **Found by:** the independent test of ordinary use. A regression of B235.
- **Symptom:** With a round trip of 3.2 s, one row was not stored after 90 s, despite `--request-timeout 40`.
- **Cause:** Each confirmation arrived after the 3 s of its protection, and had its own timeout.
- **Fix:** The protection doubles with each late confirmation, up to 24 s. A batch that is outdated more than 8 times fails once the request
  timeout has passed. The row is stored after 61 s, of which about 25 s also pass without the writer.
- **Tests:** `protection_grows_for_a_client_with_a_long_round_trip` and `batch_that_stays_outdated_times_out`.
- **Cost:** The writers of its keys wait for such a client's round trip, and for up to 24 s if it is killed. A batch that is sent again whole starts at 3 s.
