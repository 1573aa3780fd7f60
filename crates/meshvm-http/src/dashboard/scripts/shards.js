// One cell per shard, shaded by its load.

import { createElement, getElement, renderChildren } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { renderMessage } from "./widgets.js";

/** With more shards, the cells are too small for their numbers. */
const LABELLED_SHARD_COUNT_MAX = 200;
const LISTED_SHARD_COUNT_MAX = 20;

let shards = [];
let selectedIndex;

function describeShard(shard, index) {
  if (!shard) return `Shard ${index}: no leader`;
  const { rate, outbox_length, leader, epoch } = shard;
  const load = `${formatCount(rate)} stops per second, ${formatQuantity(outbox_length, "open transfer")}`;
  return `Shard ${index}: ${load}, node ${leader}, epoch ${epoch}`;
}

export function renderShards(currentShards) {
  shards = currentShards;
  const rates = shards.map((shard) => shard?.rate ?? 0);
  const peakRate = Math.max(...rates);
  const isDense = shards.length > LABELLED_SHARD_COUNT_MAX;
  const cells = shards.map((shard, index) => {
    const loadPercent = Math.round((100 * rates[index]) / (peakRate || 1));
    const attributes = {
      value: index,
      title: describeShard(shard, index),
      class: !shard ? "is-leaderless" : loadPercent > 60 && "is-hot",
      style: `--load: ${loadPercent}%`,
      "aria-current": index === selectedIndex,
    };
    return createElement("li", attributes, !isDense && index);
  });
  getElement("shards").classList.toggle("is-dense", isDense);
  renderChildren(getElement("shards"), cells);

  const index = selectedIndex ?? rates.indexOf(peakRate);
  const isSelected = selectedIndex != null;
  const details = describeShard(shards[index], index) + (isSelected ? "" : " (the busiest)");
  renderMessage("shard-details", "", isSelected || peakRate > 0 ? details : "no stops");

  const leaderless = shards.flatMap((shard, index) => (shard ? [] : index));
  const omittedCount = leaderless.splice(LISTED_SHARD_COUNT_MAX).length;
  const list = leaderless.join(", ") + (omittedCount ? ` and ${formatCount(omittedCount)} more` : "");
  renderMessage("leaderless-shards", "bad", list && `No leader: ${list}`);
}

getElement("shards").addEventListener("click", ({ target }) => {
  selectedIndex = target.value === selectedIndex ? undefined : target.value;
  renderShards(shards);
});
