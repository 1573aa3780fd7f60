# B9: an edited default argument counted as the same code

Found by the independent test of jobs. After `def fee(x, rate=5)` became `rate=7`, a run, call or retry of the same job ran
the stored code and exited with 0.

**Cause.** The code hash serialized a function and renumbered only its instructions. A constant default was hashed as its
index in the constant table, so neither its value nor a function that it named was visited.

**Fix.** The hash visits defaults, and includes the file of a function and the bits of a float. It destructures `Program`,
`Function`, `Parameter` and `Handler` and matches `Constant` exhaustively, so a new field is a compile error. An instruction
with an unknown numeric field already falls back to a hash of the whole module. Equivalence never used stored hashes; the
index does, which [B50](B050-repeat-after-upgrade.md) handles.

**Test.** `edited_default_argument_is_other_code`.

**Cost.** None.
