# B1505: a failed `combine` of a large value causes elections

- **Found by:** an independent tester.
- **Symptom:** After `combine` had exceeded the limit on a value's size, a healthy cluster had 20 to 47 changes of leader, and an unrelated `get` took up to 15 s.
- **Cause:** After the failure, the client reads the results. Until a checkpoint, a result is read from its log entry, and that of a folded one also has the home's value of megabytes.
  One request examined up to 2,000 results, and decompressed each of their entries on the core's thread. A profile had 54% of the nodes' time in that decompression.
- **Wrong guess:** That each queued result copies the value only to see its failure. Without that copy, the script still had 30 changes of leader, so the change was dropped.
- **Fix:** A page ends once its reads have decompressed 32 MiB.
- **Other callers of the rule:** The pages of results, of traces, of retained inputs and of a backup's results, which all have the limit now. The chunk of a snapshot lacks it, because a short chunk is the last one.
- **Cost:** More requests for such results. The total work is unchanged.
- **Test:** `page_of_results_ends_before_it_has_unpacked_all_large_values`.
