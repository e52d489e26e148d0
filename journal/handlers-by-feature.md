# The split of the shared files

Six files had a switch or a list that every protocol change had to edit. Each feature now declares its kinds beside its messages and commands, and binds them in a `FEATURE_handlers.go`.
The output of `simulate --trace` is identical for seeds 1 to 300, after masking addresses, the numbers of the renumbered kinds, and the payload of `RestoreRequest`, which the trace had not decoded.
