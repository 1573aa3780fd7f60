# B1464: a mistyped `--column-type` was ignored for JSON Lines

- **Found by:** a lead of independent testers, and then the test below.
- **Symptom:** The values stayed unconverted, without a message. CSV and Parquet refuse such a name.
- **Cause:** Each line may lack a field, and nothing noticed that all did.
- **Fix:** A warning names a declared column that no row of the input has. It is no refusal, because a batch in which an optional field happens to be
  absent is valid, and cannot be told from a mistyped name.
- **Other callers:** The client, the nodes and `run --inputs` share `PieceContext`.
- **Cost:** One atomic load for each row and declared column.
- **Test:** The cases "declared column that no row has" and "declared column that one file has" of `test_every_route_has_the_expected_outcome`.
