# B940: a lost state waited for the expiry of its request, and then for a late probe

**Symptom.** When two zones of 18 nodes were cut off from each other, a few programs of a simulated job ended 1.5 to 2.7 s after all others, in 2 of 8 seeds. The scripted test of that cut passed only by its seed,
and failed once the timing of syncs and heartbeats changed.

**Cause.** The receiver had requested a state, and a relay lost the answer. The relay reported that to the sender, which probed. But the receiver ignored probes while the state was on request, and dropped the request after four routing
timeouts. Each ignored probe had meanwhile doubled the sender's delay, up to eight timeouts.

**Fix.** A probe repeats the pending request, within the room that is already reserved (`leader/custody/inbox.rs`). A probe that crosses a request costs one duplicate state.

| The job in seeds 1 to 8, against 0.60 s without a fault | Seconds |
|---|---|
| Before | 0.93, 0.95, 1.00, 2.61, 0.93, 1.05, 1.04, 3.65 |
| With deferred syncs and aligned heartbeats | 2.56, 0.97, 2.30, 1.05, 2.41, 1.05, 1.07, 1.05 |
| Also with the fix | 1.04, 0.96, 1.01, 1.05, 0.95, 1.71, 1.07, 1.07 |

**Test.** `next_probe_repeats_the_request_for_a_lost_state`.

**Open.** Seed 6 exceeds the scripted test's limit of 1.60 s. Its last program lost four messages, and waited 0.3 s for each. A node finds that a channel is cut only by using it, and the channels change as the load falls.
