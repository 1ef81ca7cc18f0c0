# A gateway's prompt restart hid its crash

Status: fixed

A tester, a model, found it with boto3 on separate processes, in a test of [the handover](repetition-of-lost-attempt.md).

**How it showed.** A gateway was killed and started at once, and a repetition replaced a save with the same access key. Its data directory was read-only, full or empty, or an orderly restart followed.

**Cause.** The map did not show the restart, so the only evidence was the file `running`, and then the successor's memory.

**Fix.** A peer counts a crash if a gateway that owes a handover answers with an uptime that began after its first answer. A handover also has the age of the last known crash.

**Tests.** `TestRestartWithoutHandoverIsACrash` and `TestHandoverIncludesARecentCrash`.

**Cost.** A handover that has not arrived now counts as a crash after a prompt restart too. Both triggers together [remain open](open-gaps-of-lost-attempts.md).

**Script.** `s3_crash_without_marker_replaces_save`.
