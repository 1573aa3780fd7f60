# B1317: each child repeated the writes and the output of a top level

- **Found by:** an independent tester.
- **Symptom:** A top level took a number with `add` and `get`. With three children the counter rose by 4, each had another number, and each printed the top level's output and began at its partition.
- **Cause:** A top level that hops or prints has no snapshot, so each child executed it with its effects.
- **Fix:** In VM version 2, `map_parallel` ends with `UnsupportedError` after the top level of the main file, or a file that it imports, has written, and so does a top level's write in a child. A child compares a hash of what those top levels have read with its parent's, and discards their output and their partition.
- **Rejected:** Refusing every top level that hops, which would end working programs that read a setting there. Serving a child's reads from a recording, which the parent would have to carry through all its hops.
- **Other callers of the rule:** The file of the child's function and its packages, whose reads are not compared. A file that the child's code imports cannot write either. B1447 has the rule for the read set.
- **Cost:** In a program that can call `map_parallel`, each data access looks at the call stack, and a top level's reads are hashed. A file that the children's code imports still prints once in each.
- **Tests:** `top_level_that_a_child_cannot_repeat_ends_the_program`, `child_has_neither_the_output_nor_the_partition_of_a_top_level` and `child_gives_the_result_of_a_new_program_or_an_explicit_error`.
