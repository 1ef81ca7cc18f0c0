# Test clusters found their reserved ports in use

Found by a run of CI, in which six tests failed within 0.23 s of their start.

**Symptom.** `dev up` reported `bind: address already in use` for a port that the test had just reserved.

**Cause.** `isPortFree` listened on each port and closed it. A child that a parallel test forked at that moment kept the listening socket until its
exec.

**Fix.** The probe binds with `SO_REUSEADDR` and never listens, and holds `syscall.ForkLock` meanwhile.

**Test.** `TestProbedPortIsUsableWhileTheProcessForks`. With 500 ports, it failed in 10 of 10 runs before the fix and in 0 of 30 after it.

**Cost.** None.
