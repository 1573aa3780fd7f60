# B29: host names of different clusters were accepted

- **Found by:** the project; the independent check of known limits showed that its fix missed host names.
- **Symptom:** With `localhost:P1,localhost:P2`, a run wrote to another cluster that had taken P1.
- **Cause:** Only literal addresses were compared, and only if the first to answer was itself a member.
- **Fix:** Every address that the first map does not list is asked for its cluster id. The rule that refuses a silent
  majority still applies only to literal addresses: a silent host name may be a member that is down.
- **Test:** `host_names_of_different_clusters_are_refused`.
- **Cost:** One more request for each alias. A silent alias delays a command by 0.25 s, or by the connection timeout if half
  of the addresses are silent.
