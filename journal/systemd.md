# The unit under systemd

## Problem

`deploy/edgechase.service` had only passed `systemd-analyze verify`.

## Method

Three Debian 12 containers booted systemd 252 under `systemd-nspawn`, on one private loopback network. Each ran the
commands of docs/operations.md, extracted from the release archive, for a TLS cluster of 400 shards.

| Step | Result |
|---|---|
| Install, start, `NODE_FLAGS`, reload | Work as written. |
| Restart two nodes in turn, at 1,000 txn/s | 3.6 and 6.1 s with the drain. 45,449 commits and no outcome but `COMMITTED` and `DEADLOCK`. |
| `add-node`, `remove-node` | The nodes rewrite `/etc/edgechase/cluster.yaml` under `ProtectSystem=strict`. |
| SIGKILL | Restarted after 1 s. |
| **SIGSEGV** | **Never restarted.** |
| Another node's ID | One clear message, and no restart loop. |
| **The machine's own name resolves to 127.0.1.1** | **The node binds that address, and is unreachable.** The manual now says to use `--listen-host`. |
| Stop the last two nodes together | 1.3 s, status 0. |

Not tested: the start at boot, because the container exited instead of rebooting.

## The crash that was not restarted

The Go runtime ends a panic, a fatal signal or a failed allocation with status 2. That is also our status for a bad
configuration, which the unit excludes from restarts. Another status for bad configuration would break a documented interface,
and restarting on every status would hide a typo in an endless loop. The unit now sets `GOTRACEBACK=crash`, which
ends a crash with SIGABRT. Under load the node then restarted after 1 s, and all balances matched.
