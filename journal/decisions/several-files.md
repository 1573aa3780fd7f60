# Several input files

The same bytes can be one valid CSV file and two concatenated ones (B174, B328), and the rules that guessed regressed repeatedly (B413, B465, B540).
So `import` and `run` take the files themselves.

| Question | Choice | Alternative |
|---|---|---|
| Order | All paths sorted, so that a directory, a glob and a list give the same records | The order of the arguments: a shell's depends on the locale, and `Path.glob` has none. |
| The guesses about second headers | Frozen | Deleting about 110 lines would store the headers that are refused today. |
| Marker files | Names that start with `.` or `_` are skipped, as in Spark | A list of extensions: Hive's files have none, and a skipped data file is a silent loss. |
| Hive columns | From the whole path as it is given, so a glob works too. A column of the file wins. | If the path won, `id=7/` would give all rows one name. |
| Column types | Per file, with a warning if they differ | Those of the first file: a later code such as `00123` would end the import. |
| Descriptors | A file is opened when it is read, and `run` copies all into one temporary file | One descriptor per file fails at the usual limit of 1,024. |

Times are wall and client CPU seconds for 1 million rows (76 MB of CSV), in alternating runs of debug builds against 3 local nodes, at a
load average of 90 on 32 cores.

| Import | Wall | CPU |
|---|---|---|
| One file, before | 9.3, 11.5, 8.0 | 6.0, 5.9, 5.9 |
| One file, after (with B483) | 8.4, 9.2, 6.9 | 6.0, 6.1, 5.7 |
| 100 files | 15.0, 15.0, 15.5 | 7.3, 7.3, 8.4 |

Files were converted one after another, and the first 8 MiB of a CSV file on one thread, so small files had no parallelism. Now up to 8 further files,
or 16 MiB of them, are converted ahead, and their rows are still sent in order. Each begins with a copy of the known currencies, and is converted again if
an earlier file has fixed another meanwhile, because with shared currencies the file that an error names would depend on timing. Streams are never read ahead.

The same measurement with 80 MB, at a load average of 30 to 35:

| Import | Wall | CPU | Peak memory, MB |
|---|---|---|---|
| 100 files, one after another | 10.4, 14.4, 9.0 | 8.3, 9.4, 9.2 | 99 to 108 |
| 100 files, converted ahead | 4.4, 6.5, 6.2 | 9.1, 10.2, 9.8 | 256 to 290 |
| One file | 5.8, 7.5, 6.6 | 6.4, 7.2, 7.0 | 330 to 354 |

`run` reads the headers and infers the types ahead, but still writes its temporary file on one thread, as it does for one file.
