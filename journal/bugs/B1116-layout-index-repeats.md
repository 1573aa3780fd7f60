# B1116: A client uses its layout in another cluster

- **Found by:** reading, and then a Python client, before resharding was released.
- **Symptom:** After the cluster was founded again and resharded as often as its predecessor, `get` of a long-lived client returned `None` for 19 of 20 records. With fewer reshards, a request waited for its timeout.
- **Cause:** A request named its layout only by the index, which a new founding or a rollback of all disks repeats.
- **Fix:** It also names the founding and the operation that has created the layout. A node with another one answers `CatalogReplaced`.
- **Test:** `client_does_not_use_its_layout_in_a_cluster_that_was_founded_again` in `crates/meshvm/tests/operations/resharding_clients.rs`.
