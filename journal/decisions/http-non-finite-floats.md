# Non-finite floats over HTTP

Values follow Python's `json`, which writes `NaN`, `Infinity` and `-Infinity`. The API sent them as `application/json`,
so one such float made a whole response unreadable for a strict parser.

| Option | Drawback |
|---|---|
| `null` | Merges three values with a missing one. |
| `1e999` | Has no NaN, and some parsers refuse it. |
| An error | One record blocks an export, or the results of a job. |
| Strings (chosen) | An import of the response stores strings. |

`Accept: application/json5` keeps the literals for an exact round trip. A middleware does the conversion, so that a new
route cannot omit it. It rewrites only the blocks that contain one of the three words.
