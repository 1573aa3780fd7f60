# B436: imports that waited for a lock blocked the requests of other partitions

- **Found by:** the independent check of clients' requests under faults. 0.2.0 has it too.
- **Symptom:** 16 imports waited for one atomic program. A `get` on another partition took 3 to 11 s, and blamed the disk.
- **Cause:** Waiting batches were charged to the pool of uncommitted requests without a limit. A full pool refuses all
  launches, reads and imports.
- **Fix:** Like the page of a blocked read, a blocked or deferred batch is kept only while half of the pool is free.
  Otherwise it is refused at once, and its client repeats it.
- **Test:** `batches_that_wait_for_a_lock_leave_memory_for_other_requests`.
- **Cost:** A batch that finds no room is sent again. B469 limits that rate, and B470 keeps its claims.
