# B412: A deposed leader accepted a receipt of a later epoch

- **Found by:** a review of the fix of [B363](B363-B364-B367-receipts-are-not-sent.md). It was shown in lockstep only.
- **Symptom:** A leader that was cut off answered `Done` to `VerifyReceipts` until it noticed that, and the client dropped
  the receipt. A replica that knew of its deposition already answered `NotLeader`.
- **Cause:** The answer came from the local ledger, which has no change of the epoch after that leader's own.
- **Fix:** `Done` waits for a commit.
- **Test:** `leader_without_a_quorum_verifies_no_receipt`, and the planted bug `receipts-verified-without-a-quorum`.
- **Cost:** One empty commit per verification: per home at the end of a run or result stream, and per shard of an import.
