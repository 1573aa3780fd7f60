# Replacing an output file

A failed command must leave the earlier file, and no part that passes for a whole (B482).

| Option | Verdict |
|---|---|
| A named temporary file and a rename | SIGKILL leaves the temporary file. The rename loses ACLs and owners (B178). |
| An unnamed file, copied at the end, in place if it has metadata | The earlier design. It needs the space twice, and with SELinux every file has an attribute. |
| An unnamed file that gets the earlier one's metadata, then `linkat` and a rename (chosen) | No copy. Without `O_TMPFILE` or `/proc`, it is copied to a named file first. |
| Also holding back the results of `run` for a new path | Rejected: users and fault tests follow that file, and it replaces nothing. |

Hard links, mounted files and foreign owners still need a copy in place. `fallocate` comes first, so a full disk changes nothing, unless the
file system copies on write. The first bytes are invalid until the end, so a crash leaves a file that no import accepts.

An export of 1 million records to JSON Lines took 1.59, 1.42 and 1.60 s before, and 1.11, 1.20 and 1.13 s after. These are alternating runs of debug
builds against 3 local nodes, at a load average of 90 on 32 cores.
