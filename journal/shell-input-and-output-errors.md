# The shell ran truncated lines, ignored lost output, and merged keys

- **Found by** independent model testers of the clients.
- **Symptoms.** After a read error inside `put balance 1000`, the shell committed `put balance 10`. A script whose `scan` output was lost went on to delete the rows, and exited 0. Quoted keys that differed only in bytes that are not UTF-8 became one key.
- **Causes.** `bufio.Scanner` returns its remaining bytes after any error. The results of writes were discarded. `strconv.Unquote` replaces invalid bytes with U+FFFD.
- **Fix.** A line without a newline runs only at a clean end of input. A failed write fails its command. A quoted word that is not UTF-8 is refused, with the escape to use.
- **Not fixed.** A pipe whose writer dies inside a line ends like a file without a final newline. Requiring the newline would break such files, and `printf` without one.
- **Cost.** None.
- **Tests.** `internal/operator/shell/io_errors_test.go`.
