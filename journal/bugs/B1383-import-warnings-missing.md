# B1383: imports over HTTP and from Python lacked their warnings

- **Found by:** independent testers. This includes B1384.
- **Symptom:** `POST /v1/records` stored numbers as text without a warning, and Python logged none for a URL. `import URL --json` logged none either.
- **Cause:** The client wrote warnings only to the log of its process, and only the text output of the command line logged those of a URL.
- **Fix:** Both paths collect them in a `PieceContext`, and return them as `warnings`. The command line and Python log those of a URL with one
  function.
- **Other callers:** `run --inputs URL` logs them in the client library.
- **Cost:** None.
- **Test:** The cases "text among numbers", "skipped file and different types" of `test_every_route_has_the_expected_outcome`.
