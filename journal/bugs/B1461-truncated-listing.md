# B1461: a truncated listing without a token was taken for a complete one

- **Found by:** a lead of independent testers, and then the tests below.
- **Symptom:** An import stored the files of the first pages, and succeeded.
- **Cause:** `ListResponse` of `object_store` 0.14.3 has no `IsTruncated`, and accepts any XML as an empty page.
- **Fix:** The HTTP client of `s3://` and `gs://` reads each page first, and fails for both. A connection that is lost within a page is now repeated
  like any other.
- **Other callers:** Every listing passes that client, also those of backups. The listing of Azure has only its marker.
- **Cost:** One more pass over each page.
- **Test:** `test_listing_that_ends_early_fails_the_import`.
