# B41: a late request of a failed run created a job

Found by the independent test of delayed messages. The `Open` of a failed `run --partitions` arrived after its repeat had
succeeded. The next run resumed the job that it created, with the old list of partitions.

**Cause.** A claim had to name only the unreleased jobs of its program, so a job that was created and released in between
left no trace.

**Fix.** The catalog keeps the latest claimed job for each of 1,024 buckets of commands, and a claim must have checked that
job too. A live client repeats its request with it, and a late copy changes nothing. One counter for all commands was
rejected, because simultaneous runs of different inputs would make each other repeat. A key per command would grow for ever.

**Test.** `claim_from_before_a_finished_repeat_creates_no_job`.

**Cost.** An unnamed run of a known program sends its opening request, with its first block of ids, twice.
