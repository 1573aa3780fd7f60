# B1503: a repeat whose operation is refused has cancelled the running one

- **Found by:** a review of the design, by reading.
- **Symptom:** The repeat of a URL run with another rate or URL failed, and left the job interrupted.
- **Cause:** It cancelled the running operation before it started its own, which the limit on operations or a removed location can refuse.
- **Fix:** It starts its own first. After a refusal, it records the running operation in the job again. A sweep of partitions is never refused, so it still cancels the old operation to get its slot.
- **Cost:** None.
- **Test:** `repeat_whose_operation_is_refused_leaves_the_running_one`.
