# B260: one endless stop blocked the other long stops of its job

- **Found by:** the independent test of histories under load.
- **Symptom:** Beside a looping program, 40 stops of 5 ms of its job on the same partition, and 20 on others, had not ended after 25 s.
- **Cause:** A job ran one long stop per partition, and a worker looked only at the first 32 of its queue.
- **Fix:** A run excludes the others only for 2 s. Outdated stops, which may wait for a protected run, do not count toward the 32.
- **Test:** `endless_stop_does_not_block_the_other_long_stops_of_its_job`.
- **Cost:** Stops of over 2 s of one job can outdate each other, as those of different jobs do.
