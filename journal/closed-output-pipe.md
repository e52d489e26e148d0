# An export into a closed pipe left its snapshot open

**Found by** an independent model tester of the clients and tools.

**Symptom.** Each `export | head -c 1` kept a snapshot, with its files and its slot on every shard, for over 5 minutes.

**Cause.** Go ends a process by SIGPIPE when a write to standard output fails, so no deferred `Close` ran. The shell had the same fault.

**Fix.** A command that has something to clean up handles SIGPIPE. The write returns an error, and the command cleans up.

**Cost.** Such a command prints `broken pipe` and exits with status 1, instead of ending silently by the signal.

**Tests.** `TestCommandWithAClosedOutputPipeClosesItsSnapshot`.
