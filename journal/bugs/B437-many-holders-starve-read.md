# B437: a read failed while thousands of atomic programs had pending writes in its range

- **Found by:** the independent check of clients' requests under faults. 0.2.0 has it too.
- **Symptom:** `get` of a counter to which 8,000 running programs had added failed after `--request-timeout`.
- **Cause:** The leader asked the homes about 256 holders per round trip, and forgot the answers after 4 s.
- **Fix:** Each answer allows two more queries in the next round. Homes that do not answer still get 256.
- **Test:** `read_asks_about_many_holders_in_a_few_rounds`.
