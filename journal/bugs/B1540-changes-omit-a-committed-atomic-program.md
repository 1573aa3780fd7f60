# B1540: `job changes` omits a part of a committed atomic program

- **Found by:** an independent tester.
- **Symptom:** With one link cut for 1 s, `job changes` of an unfinished job listed 4 of the 6 writes of a call that had completed.
- **Cause:** A program has its result before its participants have its decision. The participants waited for the job's locks only if the whole job was finished.
- **Fix:** For an unfinished job, the command first has every home wait for the acknowledgements of its decisions, as a read of a feed does. Exports, backups, `get`, `scan` and undos had such a wait, and the tester found ten other views complete.
- **Cost:** One more request to each shard.
- **Test:** The simulator's undo rounds read the changes after each call of a service. They catch the planted bug `changes-precede-decisions`.
