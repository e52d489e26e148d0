# A pause between two clock readings put timestamps ahead

- **Found by** an independent model tester of the core, when `verify` left P3 and P6 unverified for a correct run with pauses.
- **Symptom.** After one SIGSTOP in 100 to 200, all timestamps led the wall clock by half of the pause, and a deposed leader's grant was logged after the next epoch had opened. No data was affected.
- **Cause.** A loop read the monotonic clock with a system call, and then the wall clock. A stop takes effect at the return of a system call, so the two readings lay on both sides of the pause.
- **Fix.** The wall clock is read first, and both are read again if over 1 ms has passed.
- **Cost.** One more clock reading, without a system call, per update of a loop's time.
- **Test.** `TestPauseBetweenClockReadingsLeavesNeitherBehind`. The tester's script had such a lead in 2 of 2 runs, and none in one run of 193 pauses afterwards.
