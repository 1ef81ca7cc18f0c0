# A save was refused because two new members had no logs

Status: fixed

A regression of format 5, which was never released. It failed one run of `TestPromisesHoldDuringOperatorProcedures/uploads`, at a load average of 275.

**Symptom.** A put of 487 bytes failed after 301 ms with "members no longer know which writes preceded this one", although at most 3 nodes were impaired.

**What the record shows.** The controllers gave two lost members' slots to new nodes 137 ms before the put began. A third member had restarted 800 ms before it.
Another put of the same path was in flight, from 17 ms before to 22 ms after its start, so the right answer was a conflict. The allocation's writes then stalled for about 280 ms.

**Cause.** A new member's log begins with its admission, and its first entry has every commit up to then. The rule took that entry for evidence that might have held at the write's start.
So one such log made the base uncertain whenever a batch was ambiguous, that is, held by 4 to 6 of the other 8. A member that was simply down would have given the conflict.
The members' replies were not recorded, so this is inferred from those times. `TestAdmittedMembersDoNotMakeABaseUncertain` has that schedule, and gets the same error with the earlier rule, through `Prepare` and through a read.

**Why load showed it.** The write had to last from before the admission until after it.

**Fix.** A member whose log begins too late counts as silent, as long as four others have complete logs. One of any four has [the date of the decision](../base-version-in-doubt.md), so that causes no false conflict.
