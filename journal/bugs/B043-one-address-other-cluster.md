# B43: a client with one address uses whichever cluster has that port

- **Found by:** the project.
- **Symptom:** A node is down, and a node of another cluster listens on its port. Neither has credentials. `run` writes to the other cluster.
- **Cause:** The command is identical to one that is meant for the other cluster.

A script tried the rule of SSH on real clusters: remember the first cluster id of each address, and refuse any other.

| At the address | Client | With the table | Without it |
|---|---|---|---|
| Another cluster | has used the intended one | refuses: right | wrong |
| Another cluster | is new, as in every new container | accepts: wrong | wrong |
| The intended cluster again | that new one | refuses: wrong | right |
| Its replacement with four nodes, for `restore` | has used the intended one | refuses: wrong | right |

The table repairs one case and breaks two. The client cannot tell the first row from the last, so after a disaster every client
host would refuse the restored cluster until someone edits its table. Scripts that create a new cluster on the same port, which
work with 0.2.0, would fail too. It was not adopted.

A fix needs the cluster's identity from the user. Credentials or several addresses supply that today.

A second reader confirmed the decision. A new client remembers nothing, so no table reaches the bug's trigger. The
[id of a founding](B206-directory-returns-after-restore.md) does not help either: it would also refuse a restore onto the same members. And without
credentials, nodes listen only on loopback, where a new cluster on a used port is ordinary.

**Contract:** `docs/cli.md` states it with its reason. `new_client_with_one_address_and_no_credentials_uses_the_cluster_that_listens_there`
tests it.
