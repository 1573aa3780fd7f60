# B150: the command that ended last lost its output

- **Found by:** the independent test of clients and connectors.
- **Symptom:** A run exited with 0, but its `--output` had the line of a shorter command.
- **Cause:** The other command renamed its file over the one that the run was writing.
- **Fix:** At its end, a command replaces the path unless that still names its file.
- **Test:** `shared_path_has_the_output_of_the_command_that_ends_last`.
