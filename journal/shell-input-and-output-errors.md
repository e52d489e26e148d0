# The shell ran truncated lines, ignored lost output, and merged keys

- **Found by** independent model testers of the clients.
- **Symptoms.** After a read error inside `put balance 1000`, the shell committed `put balance 10`. A script whose `scan` output was lost went on to delete the rows, and exited 0. Quoted keys that differed only in bytes that are not UTF-8 became one key.
- **Causes.** `bufio.Scanner` returns its remaining bytes after any error. The results of writes were discarded. `strconv.Unquote` replaces invalid bytes with U+FFFD.
- **Fix.** A line without a newline runs only at a clean end of input. A failed write fails its command. A quoted word that is not UTF-8 is refused, with the escape to use.
- **Second fix.** A pipe whose writer dies inside a line also ends cleanly, and its truncated write still committed. A write without a newline that would commit on its own is now refused, unless the input is a regular file. Other truncated commands change no row.
- **Cost.** `printf 'put a 1' | edgechase shell`, or `cat` of a file that ends so, exits with 2 and names the remedy.
- **Tests.** `internal/operator/shell/io_errors_test.go`, `TestUnterminatedWriteCommitsOnlyFromARegularFile`.
