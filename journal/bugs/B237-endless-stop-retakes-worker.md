# B237: an endless stop took its worker back from every stop of more than 2 s

- **Found by:** the independent test of histories under load.
- **Symptom:** Beside a stream of short stops and a stop that had looped for 40 s, a stop of 7 s had no result after 150 s.
- **Cause:** After the swap that fixed B74, the endless job was the preempted one, and swapped back after 2 s. Its turn then lasted
  twice its whole earlier run, so the wait grew with the age of the endless stop.
- **Fix:** A job that has lost a run of duration D needs more than D, so it ends only turns that have lasted 2 D. Its own turn is
  protected for 4 s, 8 s and so on, whatever its age. That still doubles, so a long stop ends too.
- **Test:** `old_endless_stop_delays_later_stops_independently_of_its_age`. The finder's script passes on debug nodes.
- **Cost:** A stop of D seconds can lose its turn log2(D) times. After k losses of an endless job, a new stop can wait up to 2^(k+1) s:
  nothing tells an endless stop from one that needs that long.
