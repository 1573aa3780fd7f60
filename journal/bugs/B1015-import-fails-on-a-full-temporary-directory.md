# B1015: A large import fails when its temporary directory becomes full

- **Found by:** five simultaneous imports of a file of 75 MB, with 220 MiB in `TMPDIR`.
- **Symptom:** Two failed with "cannot sort the rows", and stored nothing. Before sorted runs, an import needed no temporary space.
- **Cause:** The import measured the free space once, and took a third of it for granted. Any other writer, a quota or the limit on file descriptors refutes that.
- **Fix:** A failed spill or merge leaves the sorter with all its entries, and the last buffer is merged from memory. After such a failure the import stores
  its run, and sends the remaining rows as batches. The sorters then hold at most one window and one chunk beyond their buffers.
- **Rejected:** Measuring the space again before each write, which has the same race and sees no quota. Keeping unwritten blocks in memory, which takes 1 GiB for a merge.
- **Tests:** `failed_write_of_a_spill_or_a_merge_loses_no_entry`, `import_goes_on_with_batches_when_its_temporary_directory_becomes_full`, and a fifth of the simulator's sorted imports.
