# A gateway's start long after its crash refused repetitions again

Status: fixed

A tester, a model, found it with boto3 on separate processes, in a test of [the handover](repetition-of-lost-attempt.md). It was a regression of that change.

**How it showed.** A gateway started 130 s after its crash, and all gateways answered 500 for 2 more minutes.

**Cause.** The file `running` showed a crash, but not its time.

**Fix.** The gateway sets the file's modification time every 5 s, and its successor dates the crash 5 s after that.

**Test.** `TestRunningMarkerDatesACrash`.

**Cost.** A clock that jumps forward, or a power cut that loses the latest times, makes the crash seem older. The peers' evidence does not depend on that.

**Script.** `s3_start_after_old_crash_refuses_repetitions`.
