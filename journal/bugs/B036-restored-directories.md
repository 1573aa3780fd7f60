# B36: A rollback without evidence loses confirmed writes

The project's own find, reproduced by the independent test of the known limits. While the third node was down, two nodes returned with copies from
before a job. The cluster served, and ran the job again.

**Cause.** No node knows of the lost entries, so the audit confirms the disks, as it must after a power cut.

**Fix, for copies of files.** The file `origin` holds its own creation time, which `cp`, `rsync` and `tar` cannot preserve. `rsync` skips unchanged files, so
a log file that was created after its last modification counts too. Beside another restart, a copy needs a shard on other disks or
`cluster accept-disks`, like an empty disk. It is never proof of a loss, because it may be a current directory that was moved.

**What stays open.** A block-level snapshot, or a copy over the existing files, restores all that a node can read. The nodes are then in the state that a
power cut at the time of the copy leaves, and a new client sends the same requests in both cases. So any rule that stalls one stalls the other.
A second reader agreed: no fix exists without giving up the unattended restart after a power cut, or adding state outside the disks.

**Two detected copies.** A witness on other disks used to confirm them, although an import leaves no trace in another shard. Now the mark records that two disks
of a quorum were copies, or one a copy and one lost, and only `accept-disks` or `recover` ends that. With one copy, the commit's other disk is current.

**Tests.** `two_copied_directories_need_the_operator_despite_a_witness`, `copied_directories_need_a_witness_or_the_operator`, `replaced_log_files_need_a_witness_or_the_operator`.

**Later.** The argument above holds only if no node has evidence, and nodes in other shards often had it (B478). A copy over the existing files does leave a trace (B479).
[Watermarks](../decisions/watermarks.md) and `provenance.json` have replaced `origin`, and the rest is a contract in the manual, with the test
`rollback_is_silent_if_no_other_node_has_heard_of_a_lost_position`. The first of the tests above is now `peers_in_other_shards_expose_two_disks_that_went_back`.

**Cost.** Moving a stopped cluster's directories to another file system needs `cluster accept-disks` if every data shard has a replica among them,
or if any shard has two. The mark has a fourth number, and so a new log record.
