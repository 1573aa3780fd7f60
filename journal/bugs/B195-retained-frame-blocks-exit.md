# B195: Python never exited if a frame of a run was retained

Found by the independent test of the fixes to jobs. A signal handler stored its `frame` argument during `wait()`, and the
process hung at exit. This was a regression of B12's fix.

**Cause.** The destruction of a local variable woke the thread that releases the job, and the stored frame kept that
variable.

**Fix.** The token is an attribute, which the last statement before the return clears. Neither a frame nor a copy of its
locals refers to it.

**Test.** `test_retained_frames_do_not_delay_the_release`.

**Cost.** None.
