# B1465: the late upload of a node that was killed stayed in its export

- **Found by:** the inventory of limits that the journal recorded.
- **Symptom:** A file appeared after its export had failed or replaced its cut. A reader that ignores the manifest included its rows.
- **Cause:** Only the process that had sent the upload knew of it.
- **Fix:** A node notes each upload of an export in `uploads/` of its data directory. After its next start, it waits for the end of that export, and
  deletes the file unless the manifest lists it or the export has succeeded without one. A conditional write to an empty placeholder was rejected,
  because the placeholder can be late too.
- **Other callers:** The late file of a backup is in no restore point, so no reader uses it.
- **Cost:** One small file for each upload, not synced. The file stays if the node never returns, loses the note in a power cut, or is back before the
  storage has carried out the request.
- **Test:** `test_restarted_node_deletes_its_upload_that_arrived_after_the_export_had_failed`.
