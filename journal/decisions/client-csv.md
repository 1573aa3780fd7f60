# Typing CSV cells

Programs need numbers, and tracking numbers need their leading zeros.

| Option | Why not |
|---|---|
| Every cell is a string | Safe, but every program converts, and `sum` over a column fails at run time. |
| Infer per cell | `01234` and `20095` would get different types in one column. |
| Infer per column from the whole file | Needs two passes, and so a copy of standard input. |
| Infer per column from the first 8 MiB (chosen) | A later cell that does not fit is an error that names the line and the option. |

CSV is converted to JSON Lines with each row on its original line, so limits and line numbers have one implementation.
Rows are split sequentially and converted in parallel.
The header and the delimiter are found together, as the first row that has the named
columns, which needs no guess from character frequencies.

Of 73 generated variants of a sample file, 53 gave the expected records or kept dates and names as typed, 4 were refused (an empty
file, a total row, a units row, a Markdown fence), and 11 changed the content on purpose or the columns. One stored
spreadsheet date serials as integers. The other 4 (`$12.50`, `(8.25)`, `8.25-`, full-width digits) silently turned a column of
numbers into text. That led to a warning with the line of the first such cell, when at least half of the column is
numeric; a column that has a unit in every cell is text, as the logged types show.

## Quotes and row lengths

`csv-core` never fails, so a stray quote merged rows. It cannot report text after a closing quote or skip a space before
an opening one, and was replaced. Two stray quotes can also form a valid cell. Refusing every line break in a cell would
refuse addresses, so a cell is refused only if its lines are also whole rows.

Accepting every short row would hide a truncated file, and accepting every extra empty cell hid an unquoted
`Acme, Inc.`. Both are now judged by the other rows. `(8.25)` and `8.25-` are inferred as numbers.

## Slow feeds

A feed cannot wait for 8 MiB. A block ends 300 ms after its first line, and the sample grows with each block, which may
only type an empty column or widen `int` to `float`. Rows were readable 0.32 to 0.35 s after they were written to the pipe
(8 rows, CSV and JSON Lines). A job's inputs are never read this way, because their types must not depend on timing.
