# The dashboard

The first page polled `/v1/nodes` and the status of 10 jobs, and rebuilt its rows each second. In a browser, it lost the
selection at every refresh, dropped the jobs during an outage, and called a paused node healthy for 11 s.

| Problem | Choice | Alternatives |
|---|---|---|
| `/v1/nodes` has every counter, histogram and replica | `/v1/overview`: 9 KB instead of 85 KB with 5 nodes and 128 shards. The serving node still receives each full status. | Compression, not built: the browser would still parse everything. |
| A browser opens 6 connections, and 10 status requests that wait for a shard take them all | 5 pollers with one request each | A shorter timeout, not built: it fails requests that are only slow. |
| A paused node gives no error | A 2.7 s timer since the last response, independent of the request's timeout. It exceeds the 2 s for which the overview waits for another node. When that other node is first paused, the page can be marked stale for up to 0.3 s. | A heartbeat request, not built: it needs the last connection, and says nothing about the age of the figures. |
| Rebuilt rows lose focus and selection | A keyed update in place, in `dom.js`. The row with the selection is never moved; its siblings are. | Preact or lit, not tried: the build has no JavaScript step, so either would be a vendored copy. |
| `/results` waits for running programs, and sends every value to the browser | `/result-groups` groups the stored results on the node. Values are text, because JavaScript rounds integers above 2^53. | Grouping by message, not built: messages contain ids, so each program would be a group. |

With a mocked overview of 400 nodes and 1,600 shards, Chromium's main thread used 0.56 and 0.60 s of CPU in 5 s (two runs, 1280 px
wide, on a loaded machine). The job list and the grouping were not measured on a cluster of that size.

The screenshots showed two faults of the first layout. Long partition names stretched the top panels to 730 px, so that
list has a fixed height. 3 failures among 300 programs were invisible in the bar, so that segment has a minimum width.
