# B129: five long calls with large inputs block all calls on their node

**Found by** the independent test of access and limits.

**Symptom.** A tiny call got no response beside five waiting calls of 7 MB.

**Cause.** A call sent its input with each poll, and so held its part of a 32 MiB quota until its result.

**Fix.** An input above 64 KiB, compressed, is launched first. The polls then have only its hash, and the call holds no
quota. A home that lacks such a launch answers that the job is abandoned.

**Test.** `test_waiting_calls_with_large_inputs_block_no_call` in `python/tests/test_http_limits.py`.

**Cost.** One more round trip for a call with a large input.
