# B414: over HTTP, the types of a complete CSV file depended on the speed of the link

- **Found by:** the independent test of clients and connectors. 0.2.0 has it too.
- **Symptom:** At 40 Mbit/s, a valid file of 3.5 MB was refused after 30,000 rows had been stored with the wrong type.
- **Cause:** Every body counted as a feed, whose sample ends after 0.3 s.
- **Fix:** The sample of a body with a `Content-Length` is its first 8 MiB, as for a file. A chunked body remains a feed, like a pipe.
- **Test:** `test_csv_of_known_length_is_typed_by_its_whole_sample`. The reproducer passes.
- **Cost:** Such a CSV body stores no row until its sample has arrived.
