# B344: on a steady slow link, a large import or export timed out

- **Found by:** the independent test of ordinary use. 0.2.0 has it too.
- **Symptom:** At 2 Mbit/s, an import or export of 38 MB failed after 120 s with "served no request".
- **Cause:** A request's timeout included its wait behind the client's other requests, and each expiry sent it again. Once that was fixed,
  the export's cut expired, because its renewals waited behind its pages.
- **Fix:** An attempt that expires while its connection is moving a large frame continues, and that time does not count. Renewals use the
  control connection. The import takes 154 s (42 MB sent), and the export 171 s (43 MB).
- **Tests:** `response_that_keeps_arriving_does_not_time_out`, `only_a_write_that_leaves_bytes_reports_progress` and
  `renewal_of_a_cut_does_not_share_the_connection_of_its_pages`. Each fails without its part of the fix.
- **Cost:** A request that its leader never answers times out only after the large transfers with that node. Requests through a gateway or
  a detour are timed as before.
