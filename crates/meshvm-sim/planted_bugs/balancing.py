"""Planted bugs in the balancing of large and hot shards."""

from . import Bug, Edit

WEIGHTS = "membership/weights.rs"

BUGS = {
    "weight-falls-as-fast-as-it-rises": Bug(
        (Edit(WEIGHTS, "decrease_sample_count: 120", "decrease_sample_count: 12"),),
        test_name="periodic_load_changes_a_weight_at_most_once_unless_it_pauses_for_ten_minutes",
    ),
    "sizes-are-sampled-during-an-import": Bug(
        (Edit(WEIGHTS, "return self.size_ratios.clear();", ""),),
        test_name="import_that_fills_the_shards_in_turn_changes_no_weight",
    ),
}
