# B760: record files exhaust a node's descriptors

Each record file kept a descriptor, and each replica has at least one file. A node with more files than `ulimit -Hn` permits exited at its next checkpoint and at every later start, where LMDB had needed one descriptor.
From three quarters of the limit on, it refused all connections. 200 replicas with five files each reach a limit of 1,024.

Files now keep an eighth of the permitted descriptors, and any other file is opened for each read. That needs no eviction, because a file's name is pinned while it is in use. A queued load holds no descriptor either.

Test: `node_with_more_record_files_than_descriptors_serves_and_restarts`.
