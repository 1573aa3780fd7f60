# B854: a late upload deletes a file of a completed restore point

A task whose cut is abandoned deletes the file that it was writing, because that name is taken to be its own. A backup named the files of all its cuts `files/ID/HASH`, and two cuts often have
the same catalog and record files. So a node that was paused during an upload, while the cut was lost, deleted a file of the next cut after the backup had succeeded. The restore point then could not be restored.

Each later cut now has its own subdirectory, as it has its own name prefix in an export.

Test: `test_late_upload_of_an_abandoned_cut_deletes_no_file_of_the_restore_point`.
