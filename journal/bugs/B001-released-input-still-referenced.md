# B1: a hop released an input that the heap still referred to

Found by the independent tests of the language and of realistic programs. `hop(a); sum(charges.values()); hop(b);
put(key, charges)` on a dict of the request ended with `StateError`, after its earlier writes.

## Cause
A census counts the references into the input in a trial copy of the heap. That copy packs small dicts, which replaces their
keys without counting them. With a count of zero the trial was discarded and the input released, although an unpacked dict
of the real heap had its keys there. A dict stayed unpacked if a view had decoded it or reached it first, or if `popitem()`
had made it small enough.

## Fix
A census that releases the input always commits its copy. Counting the copied keys would not have sufficed: a dict that shares
the key tuple of an earlier one copies nothing. A view now counts as its dict wherever dicts are packed.

## Test
`random_uses_of_the_request_match_cpython`: 12 of its 300 generated programs failed before. After every hop, the
differential runner also checks that nothing reachable is in a released input.

## Cost
At most one more compaction per program, of a copy that was made anyway. A state that 0.2.0 has already corrupted stays so.
