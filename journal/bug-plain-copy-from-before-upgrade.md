# B403: a `cp -r` copy that was made under 0.2.0 counts as the original (open)

- **Found by:** the independent test of the fixes to receipts and HTTP imports.
- **Symptom:** After an upgrade and further writes, the cluster served on those copies with 100 of 200 confirmed records.
- **Cause:** A directory of 0.2.0 has no `origin`, and `cp -r` gives its files ordinary times.
- **Fix:** None exists: a node reads the same bytes and times as in an original that 0.2.0 wrote then, whose upgrade must
  need no operator. It is [B36](bug-restored-directories.md) for that release. The upgrade steps now say `cp -a`, which is
  detected. No second reader has checked this.
- **Test:** `plain_copies_without_an_origin_need_the_operator` is the expected failure.
