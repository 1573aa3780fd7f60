# B901: a damaged restore point hides the intact ones, or lets a prune delete them

`backup prune` compared only the sizes of the latest restore point's files. If one had been overwritten with as many other bytes, `--keep 1` deleted the only restore points that could be restored.
It now reads the files whose size or version in the storage differs from the manifest, which is the test that a backup already used before it shared a file. A copy of the URL changes all versions,
so a difference alone is no reason to refuse. Reading every file in each prune would cost as much as a restore, so damage that leaves the version unchanged remains a contract.

One damaged manifest also made `backup list` fail, although `restore --at` needs the ids that it shows. That restore point is now omitted, with a warning.

Test: `damaged_latest_restore_point_neither_hides_the_earlier_one_nor_lets_a_prune_delete_it`.
