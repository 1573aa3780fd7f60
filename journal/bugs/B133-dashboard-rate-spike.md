# B133: the dashboard shows 9,000 programs per second at a rate of 100

**Found by** the independent test of the dashboard.

**Symptom.** After a pause of 2 s of another node, the chart had a peak of 10,792. It now has 106.

**Cause.** Rates used the arrival times of the responses. One that had waited for the paused node had counters from 2 s
before, and the next followed at once.

**Fix.** `/v1/overview` gives the time of each node's answer, and the rates of nodes and shards use it.

**Test.** `test_rates_do_not_depend_on_the_delay_of_a_response` in `python/tests/test_dashboard.py`.

**Cost.** None.
