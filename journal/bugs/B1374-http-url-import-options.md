# B1374: `POST /v1/imports` refused every import option

- **Found by:** independent testers.
- **Symptom:** Status 400, "unknown query parameter".
- **Cause:** The API refuses parameters that `openapi.json` does not list, and that described them only in prose.
- **Fix:** Both imports refer to the same parameter definitions.
- **Cost:** None.
- **Test:** Every case of `test_every_route_has_the_expected_outcome`.
