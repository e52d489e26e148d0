# An evacuated connection closed before its resumes had arrived

**Found by** the analysis of [loop pacing](loop-pacing.md). The client closed a connection 2 s after its transactions had left. A node that was only slow then released the locks that a slower resume had yet to claim.

**Fix.** The connection stays open until each moved transaction has had a grant or has ended. Its node is dialed again meanwhile.

**Cost.** An idle transaction keeps that connection, and its copy on the old node.

**Open.** The connection to a draining node still closes after 2 s. `RESUME` has no reply, so the drain would otherwise wait for every idle transaction.

**Tests.** `TestEvacuatedConnectionStaysOpenUntilItsResumesAreConfirmed`; `TestDrainedConnectionStaysOpenUntilItsResumesAreConfirmed` is expected to fail.
