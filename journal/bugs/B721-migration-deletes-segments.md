# B721: A second migration deletes confirmed log segments

Found by the independent test of [the segment header](../decisions/two-syncs-per-hop.md). A start that found a `node.json` of format versions 1 to 3 deleted
every `wal/*.v4.log`, without a message.

## Cause

The migration assumed that a whole old directory had been copied over the upgraded one. If only `node.json` was put back, as in an attempt to downgrade,
those files were the node's only record of the writes since its last checkpoint.

## Fix

The files are moved to `superseded-log-N`, with a warning. `second_migration_drops_the_files_of_the_first` compares their content.
