# Older node lists and zero-padded numbers

**Node list.** At 300e835, restoring the first `cluster.yaml` took running nodes from revision 1 back to 0. A node now records its newest
list in its data directory. Refusing to start with an older file was rejected: a configuration tool that reverts the file
would turn each later crash into an outage. Rewriting the file was rejected too, since nodes and the operator can share it.
`cluster wait` corrects it instead. Manual edits within one revision are ordered only by their highest node ID.

**Numbers.** The YAML and flag libraries read `0400` as 256. Refusing leading zeros would break `--id 01`, which worked. So they are decimal,
and a cluster created from an octal count is caught by its data directory's identity check.
