# The interactive shell ran half-typed lines, and merged keys

**Found by** an independent model tester of the clients' fixes.

**Symptom.** When its terminal closed during `put balance 1000`, the shell committed `10`. A NUL byte had the same effect. Keys typed in Latin-1 became one key with U+FFFD.

**Cause.** The line editor takes any read error and NUL for Enter, and replaces invalid bytes. The earlier fix covered only scripts.

**Fix.** The editor's input drops NUL and records a failed read, after which no line runs. A line with U+FFFD is refused.

**Cost.** On a terminal, U+FFFD itself must be written as an escape.

**Tests.** `TestTerminalRunsOnlyLinesThatEndWithEnter`, `TestTerminalRefusesALineThatIsNotUTF8`.
