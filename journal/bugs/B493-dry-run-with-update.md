# B493: a dry run with `update` was 17 times slower than with `put`

- **Symptom:** 200 programs that each scan and update 250 records took 1.83 to 2.40 s, against 0.09 to 0.15 s with `put` (three
  runs, 3 nodes, a loaded machine).
- **Cause:** `update` reads its record, and each read was a round trip.
- **Fix:** From its third read on, a stop reads pages that begin at the key and grow while they are used. The same job takes 0.18
  to 0.20 s in a development build. Caching only the pages of scans was rejected, because it does not help a loop over keys from
  the input.
  Pages that begin at the key did not help reads in descending order, so a few begin at the partition's start.
- **Test:** `reads_in_any_order_share_requests` counts the requests.
