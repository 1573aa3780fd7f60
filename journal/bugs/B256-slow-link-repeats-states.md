# B256: A slow link carried each large state many times

- **Found by:** the independent test of the core under faults.
- **Symptom:** Five nodes at 100 Mbit/s ran 30 programs with states of 6 MB, which need 1.2 GB. After 120 s they had sent 5.2 GB, with 24 elections, and the job had not ended.
- **Cause:** Requests were repeated after a timeout that followed only the average of finished hops, and each repetition was answered in full. Pings waited
  behind the states, so a busy link counted as cut, and its messages were relayed. The elections are [B254](B253-B254-elections-on-slow-links.md).
- **Fix:** Each 64 KiB of an incomplete frame counts as a ping and a pong, and raises the estimate of the hop latency to the frame's duration. A link drops a
  state, payload or batch of 64 KiB or more that is still in its queue. The job now takes 72 to 80 s and 1.3 to 1.5 GB, without an election (four runs, debug builds).
  An earlier version sent 2.0 GB without the estimate, and 1.7 GB without the check of the queue (one run each).
- **Tests:** `response_on_a_slow_link_is_neither_requested_again_nor_relayed`, `large_message_is_queued_once_per_link_until_it_has_left_the_queue`,
  `parts_of_a_long_frame_on_the_transfer_lane_are_reported`.
- **Cost:** After a slow frame, the node's routing timeout is up to 9 s for all peers, as under overload, so it repairs a lost message or avoids a cut link later.
  The estimate falls by half in about 5 s.
