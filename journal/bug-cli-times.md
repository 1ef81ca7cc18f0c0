# Times selected the wrong version

Found by an independent test of the core and of the clients, by a model (`core_client_clock_selects_wrong_version`, `client_restore_to_logged_time_selects_earlier_version`).

**Symptom.** A wrong local clock misdirected `--at-time 3s`, and disabled the guard of `--retention 1m`. A restore to the time that `log` printed selected the version before.

**Cause.** Ages were subtracted from the local time, and printed times were rounded down.

**Fix.** Ages count from the members' time (`Allocation.GetTime`). `log` and `stat` print nanoseconds. Letting a time include its whole second was not chosen: a time noted just before a mistake would then include it.

**Tests.** `TestCommandsChangeOnlyTheirEntries/output`. Only the script covers the wrong clock.

**Cost.** Two further rounds for a relative time.
