# B982: a small request on a slow link was aborted on every new connection

**Symptom.** A request of at most 64 KiB that needed more than 3 s to reach its node was sent again every 3 s, until the request timeout ended it. The node's control connection answered all the time.

**Cause.** Since [B980](B980-silent-client-connections.md), an unanswered probe replaces a data connection with few pending bytes. The probe waits behind the request, and the kernel takes such a request in one write,
so the client sees no progress. Unlike the attempt timeout, which doubles, this limit was the same in every attempt.

**Fix.** A request that has lost a connection to a replacement counts as large from then on. While it is pending, no request replaces the connection on that evidence alone, and the attempt timeout applies.
A request whose second connection also goes silent therefore waits 10 s, as before B980.

**Test.** `small_request_on_a_slow_link_is_repeated_at_most_once`.
