# A deletion that every member refused had an unknown outcome

Status: current

Found by an independent test of the engine, by a model (`engine_refused_deletion_has_unknown_outcome`).

**Symptom.** `rm -r` of thousands of files, whose records fitted on no member, exited with 5 instead of 1.

**Cause.** The coordinator repeated a refused `Accept` within 100 ms, and a member took longer to evaluate it. Some `Accept` was always pending, so the write might still have been stored.

**Fix.** Once 4 members have refused a write and none has accepted it, each gets at most one repetition. The coordinator waits for the replies of those that are responsive.

**Test.** `TestSlowRefusalsOfAllMembersAreFinal`.

**Cost.** The allocation's other writes wait for those replies too.
