# B421: two uses of `datetime` ended with an `UnsupportedError` that the manual did not list

- **Found by:** the independent test of the language.
- **Symptom:** `value.tzinfo is zone` for an equal fixed offset, and `dst()` in Europe/Dublin, complete in 0.2.0.
- **Cause:** [Both were refused](B005-silent-cpython-differences.md) because 0.2.0 can answer them wrongly.
- **Fix:** `dst()` in Ireland since 1972 is CPython's: the offset minus one hour. The manual and the changelog list the other zones and `is`.
- **Test:** `daylight_saving_of_dublin_is_negative_in_winter`.
- **No fix is possible** for `is` while a datetime stores only its offset. CPython answers true for a datetime that was built with the zone,
  and false for a parsed one, and the VM has the same value for both.
