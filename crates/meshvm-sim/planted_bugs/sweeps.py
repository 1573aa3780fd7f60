"""Planted bugs in the launches that the nodes carry out."""

from . import Bug, Edit, plant

BUGS = {
    "late-listing-replaces-the-partitions": Bug(
        (
            Edit(
                "leader/jobs/catalog/submissions.rs",
                "if submission.ids.is_none() { let program_count",
                "if true { let program_count",
            ),
        ),
        test_name="repeats::late_listing_does_not_replace_the_partitions_of_a_job",
        test_targets=("--package", "meshvm", "--test", "jobs"),
    ),
    "list-lacks-its-last-block": Bug(
        (Edit("jobs/submission/id_lists.rs", "if !self.ids.is_empty() {", "if false {", crate="meshvm-client"),)
    ),
    "purge-keeps-the-lists": plant(
        "leader/jobs/purge.rs",
        "policy::Purge::HomePrefix)",
        "policy::Purge::HomePrefix).filter(|prefix| prefix[0] != keys::Space::ShardIdBlock as u8)",
    ),
}
