# B162: a Python client changed its cluster with `MESHVM_ADDRESS`

Found by the independent test of the clients. After a script had set the variable for a second client, the first client's
import overwrote a record of the second cluster.

**Cause.** Each call read the environment.

**Fix.** The client copies all its settings as soon as it has an address: in the constructor, or else at the first call that
finds one. So a client that is created before the environment is loaded keeps working.

**Test.** `test_client_stays_with_its_cluster_if_the_environment_changes`.

**Cost.** A new `MESHVM_TOKEN` needs a new client, and a pickled client includes the token.
