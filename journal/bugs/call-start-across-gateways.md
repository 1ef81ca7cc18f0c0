# Two gateways combined the starts of a call wrongly

Status: fixed

Both were found by a model that read the code.

**A handover lost an old start.** An SDK call failed at two gateways over more than 2 minutes, and both restarted. The second one handed over only its own attempt, because the one that it had received was too old to be listed.
The third attempt then replaced a save that had followed the first. Each listed attempt now has the earliest start of both maps. Test: `TestHandoverKeepsTheStartOfAnExpiredHandedOverAttempt`.

**A forked job inherited a start.** Forked processes of the SDK for C++ draw the same IDs. A repetition took the earliest start that any gateway knew, which could be that of an earlier job's failed call, and got 409 for a save that preceded its own call.
One gateway already let a first attempt replace the start. Now the latest first attempt counts across gateways too, for that SDK only. Test: `TestS3/forked-failed-start`.

**Cost.** If two such jobs fail on one key at the same time, the earlier job's repetition counts from the later job's start. It can then replace a save that the later job would replace anyway.
