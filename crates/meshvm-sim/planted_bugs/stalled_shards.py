"""Planted bugs in the handling of the comparisons that an audit of cluster version 4 has deferred."""

from . import Bug, Edit

BUGS = {
    "deferred-comparison-is-dropped": Bug(
        (Edit("replica/mod.rs", "self.resume_deferred_audit(raft_services, context);", ""),),
        test_name="deferred_comparison_of_version_4_stalls_its_shard_until_the_node_returns",
    ),
    "deferred-comparison-uses-the-current-ledger": Bug(
        (
            Edit(
                "state/incarnation.rs", ".get(&destination).copied();", ".get(&destination).copied().filter(|_| false);"
            ),
        ),
        test_name="transfer_that_waits_for_a_deferred_comparison_hides_no_lost_one",
    ),
}
