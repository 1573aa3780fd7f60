# B1205: a request waited 10 s for a leader that was cut off, although a follower could reach it

**Symptom.** A request whose connection to the leader had failed once, or whose detour had, waited on a silent connection until the attempt timeout. It was found by reading, in the search for [another delay](../decisions/scenarios-0-3-0.md#calls-of-5-11-and-19-s-during-a-cut).

**Cause.** A request could seek a detour only at the node's first silence, and an attempt did not notice that another request had begun or ended one. A probe that failed within 450 ms, as one that joins an expiring
connection attempt does, also counted as answered, which delayed the detour by a second.

**Fix.** A small request may always seek a detour, and an attempt on a silent connection ends when the node's path changes. Each change adds to the request's delay before the next one (0.25, 1.25, 5.25 s), so that a slow link
cannot abort it for ever, as in [B982](B982-repeated-reconnections.md). Any failed probe counts as missed.

**Tests.** `request_that_has_lost_a_connection_still_seeks_a_detour`, `request_on_a_silent_connection_follows_the_detour_of_another_request`. The probe's second has no test, because only a time would show it.
