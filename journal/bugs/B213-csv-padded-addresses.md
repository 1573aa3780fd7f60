# B213: a zero-padded IP address turned its column into ints

- **Found by:** the second independent test of the fixes to files.
- **Symptom:** `192.168.001.001` became 192168001001.
- **Cause:** `Ipv4Addr` refuses leading zeros.
- **Fix:** Any four groups below 256 count as an address.
- **Test:** `dotted_code_is_not_read_as_an_integer`.
