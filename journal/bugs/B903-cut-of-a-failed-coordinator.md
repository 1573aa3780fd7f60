# B903: the cut of a coordinator that fails while it opens it stays until its timeout

Open. A coordinator stores the id of its cut only after the cut is open, so its successor cannot close a cut whose opening was interrupted. The shards close it after 60 s under one leader, as they do for a client that has died.
Until then a backup's cut makes `job delete` wait, and keeps links and before-images. With a fault every 3.5 s on five nodes, two deletions gave up after 120 s, although the later backups succeeded. No answer was wrong.

A fix needs ids that a successor can derive, also for the attempts that the opening repeats, or a request that closes all cuts of an operation.
