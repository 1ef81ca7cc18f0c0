# Times selected the wrong version

Found by an independent test of the core and of the clients, by a model (`core_client_clock_selects_wrong_version`, `client_restore_to_logged_time_selects_earlier_version`).

**Symptom.** A wrong local clock misdirected `--at-time 3s`, and disabled the guard of `--retention 1m`. A restore to the time that `log` printed selected the version before.

**Cause.** Ages were subtracted from the local time, and printed times were rounded down.

**Fix.** Ages count from the members' time (`Allocation.GetTime`). `log` and `stat` print nanoseconds. Letting a time include its whole second was not chosen: a time noted just before a mistake would then include it.

**Tests.** `TestCommandsChangeOnlyTheirEntries/output`. `TestAgeCountsFromTheTimeOfTheMembers` and `TestRetentionInMinutesThatDestroysVersionsIsRefused` cover the wrong clock.

**Cost.** Two further rounds for a relative time.

**Failed attempt.** The request for the time needed a write grant, so a read key got "permission denied" (`cli_relative_time_refused_for_read_key`, found by a model's test of the fix).
A read grant now suffices (`TestGrantReachesOnlyTheVersionsSinceItWasGiven`). With nodes of the format 2 release, the CLI uses its own clock for such a key, as that release did.
