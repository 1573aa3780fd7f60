# B331: a script whose `Pool` worker kept its fully read run executed only once

- **Found by:** the independent test of files and clients. It is a remainder of B188.
- **Symptom:** Every repeat of the script reported `completed` and wrote nothing.
- **Cause:** Only a finalizer recorded the delivery, and leaving `with Pool()` ends the workers with SIGTERM.
- **Fix:** A daemonic process commits the delivery before it yields the last result. `close()` revokes that. A handler for
  SIGTERM was rejected: Python would not run it in a worker that is busy in native code, so `Pool.terminate` could hang.
- **Test:** The `Pool` cases of `test_run_ending.py`.
- **Cost:** One more commit for each iterated run of a daemonic process. If that process is killed while it handles the last
  result, or closes a retry after it, the repeat is refused instead of resumed. A run that it has not read to the last result
  is interrupted by SIGTERM, and resumed.
