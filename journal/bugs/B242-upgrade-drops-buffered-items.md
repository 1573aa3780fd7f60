# B242: an upgrade dropped the items that a generator had buffered

- **Found by:** the independent test of upgrades.
- **Symptom:** A program that was inside `a, b = generator` during the upgrade, and caught the `ValueError`, lost items of the generator.
  The search for the same mistake showed that `totals |= generator` silently lost all entries from before the upgrade.
- **Cause:** 0.2.0 buffers all items for both instructions. They now take items one by one, and discarded that buffer.
- **Fix:** An instruction that finds such a buffer keeps buffering, as 0.2.0 does.
- **Tests:** `buffered_generators.rs` of the VM.
- **Cost:** None.
