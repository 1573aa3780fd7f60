# B60: one large purge delayed all retention

Found by the independent test of races. With a retention of 1 s, a small job was still readable after 30 s, while a job that
had written 240 MB was being purged.

**Cause.** A sweep waited for its purges, and the next sweep for the last.

**Fix.** A sweep only commits the expiries. Up to eight purges run in the background, and a failed one is repeated by the
next sweep. A purge is no faster than before.

**Test.** `job_expires_while_the_purge_of_another_is_waiting`.

**Cost.** None.
