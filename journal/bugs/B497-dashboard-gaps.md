# B497: gaps of the dashboard

- **Symptom:** It had no download for an interrupted job, no running programs, and no traceback or attempt in a trace. It said
  "Failed to fetch" for a dead node, and dimmed while another node was paused.
- **Cause:** For the last: 1 s between polls and the 2 s for which the overview waits for a node exceed the deadline of 2.7 s.
- **Fix:** The missing parts are added; the running programs have a request that reads no finished traces. A slow overview probes
  `/healthz`, whose answer extends the deadline once. A longer deadline would have delayed the mark for a paused serving node.
  Firefox 153 ESR was tried by hand, with the download, a paused node and a dead one.
- **Test:** The last four tests of `test_dashboard.py`, in Chromium.
