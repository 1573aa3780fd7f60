# B1207: `run` copied all program ids for their upload

**Symptom.** The client of a job of 10 million programs took 1,163 MiB. Its memory rose by about 300 MiB between the validation and the first launch.

**Cause.** The uploader of a submission's ids held its own copy of all of them.

**Fix.** It shares the set of the inputs, and keeps an index. [The scenarios](../decisions/scenarios-0-3-0.md) have the figures.

**Test.** `uploader_shares_the_ids_and_uploads_each_once_in_order` checks the sharing, but measures no memory.
