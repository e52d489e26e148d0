# The TypeScript client crashed its process on a silent node

**Found by** an independent model tester of the clients.

**Symptom.** With a commit pending on a paused node, Node.js exited with an unhandled `error` event.

**Cause.** The ping timeout destroys the connection. The lookup that follows makes connect-node replace it and remove its listeners, before the connection emits `error`.

**Fix.** Every connection keeps a listener of its own. A second session manager for lookups was rejected on paper: concurrent lookups could meet the same race there.

**Cost.** None.

**Tests.** "a node that is silent during a commit gives an unknown outcome" in session.test.ts.
