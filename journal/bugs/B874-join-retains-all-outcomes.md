# B874: a join keeps the values of all children in memory

A child's read set was a slice of its unpacked outcome, so a join that kept the read set also kept the value, although it had dropped its own copy beyond 16 MiB. In a program with
`put`, 800 children that each returned 1 MB took the home's node to 846 MiB of anonymous memory, against a budget of 512 MiB. That grew with the number of children, and each new leader
would have repeated the join. The join now copies the read set.

Test: `join_does_not_retain_the_buffer_of_an_outcome`.
