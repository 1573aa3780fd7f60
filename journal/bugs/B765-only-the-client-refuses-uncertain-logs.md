# B765: only the client refuses to accept an uncertain log without a peer

`cluster accept-disks --without-node` checked for uncertain logs in the command alone. A node accepted any request, so another client could end the rejoin of a disk that may lack an acknowledged write.

The request now says whether the operator has passed `--accept-uncertain`, and the node refuses it otherwise. The command still checks all nodes first, so that a refusal changes nothing anywhere.
The test is `node_accepts_an_uncertain_disk_without_a_peer_only_if_the_request_says_so`.
