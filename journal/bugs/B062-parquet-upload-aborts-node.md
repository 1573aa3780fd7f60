# B62: a valid Parquet upload aborted the node

- **Found by:** the independent tests of connectors and of access control; the project had listed the risk.
- **Symptom:** A categorical bool column, or a struct nested 300 deep, ended each node that received the file.
- **Cause:** The reader followed the embedded Arrow schema into dictionary types that it does not implement, and the panic
  hook aborts the process. The `parquet` crate decodes a schema recursively without a limit.
- **Fix:** Dictionaries are read as their value types. `parquet_footer.rs` checks the depth on the flat list of schema
  elements before the decoder runs, and parsers have a stack for that depth. Parsers, encoders and the compiler of a request
  run within `catch_conversion_panic`, so a panic fails only that request.
- **Test:** `test_valid_parquet_upload_does_not_end_the_node`, `panic_of_a_reader_fails_the_import`.
- **Cost:** A dependency on `thrift`.
