# B521: The file `superseded` may not survive a power cut

- **Found by:** reading.
- **Symptom:** The file was synced, but not its directory. After a power cut, a replaced machine could start again, and had to be refused by its peers once more.
- **Fix:** It is written with `replace_file`, like `node.json`, which syncs the directory.
- **Test:** `replaced_process_that_returns_stops_and_says_why` preloads a library that notes whether the directory was synced with that entry.
