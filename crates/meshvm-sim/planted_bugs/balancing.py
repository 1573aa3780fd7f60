"""Planted bugs in the balancing of large and hot shards."""

from . import Bug, Edit

WEIGHTS = "membership/weights.rs"

BUGS = {
    "weight-falls-as-fast-as-it-rises": Bug(
        (Edit(WEIGHTS, "get_samples(self.decrease_sample_count)", "get_samples(self.decrease_sample_count.min(12))"),),
        test_name="periodic_load_changes_a_weight_at_most_once_unless_it_pauses_for_ten_minutes",
    ),
    "sizes-are-sampled-during-an-import": Bug(
        (Edit(WEIGHTS, "ratio.min(current_weight)", "ratio"),),
        test_name="import_that_fills_the_shards_in_turn_changes_no_weight",
    ),
    "weight-outlasts-an-import": Bug(
        (Edit(WEIGHTS, "ratio.min(current_weight)", "current_weight"),),
        test_name="weight_falls_during_an_import_that_makes_the_other_shards_as_large",
    ),
    "large-shard-empties-half-of-the-nodes": Bug(
        (Edit("membership/placement.rs", "REPLICA_PERCENT_MAX * total_count", "1000 * total_count"),),
        test_name="large_shard_leaves_no_node_of_a_small_cluster_without_work",
    ),
    "hot-shard-changes-its-leader": Bug(
        (
            Edit(
                "membership/placement.rs",
                "!is_pinned && get_weight(0).saturating_sub(get_weight(best_index)) > 1",
                "get_weight(0).saturating_sub(get_weight(best_index)) > self.map.get_weight(shard).leader.into()",
            ),
        ),
        test_name="leaders_converge_although_weights_depend_on_the_node_that_measures_them",
    ),
    "only-shard-of-a-node-is-hot": Bug(
        (Edit(WEIGHTS, ".unwrap_or(u64::MAX)", ".unwrap_or(0)"),),
        test_name="only_shard_of_a_node_is_not_hot",
        test_targets=("--package", "meshvm-sim", "--test", "scripted"),
    ),
}
