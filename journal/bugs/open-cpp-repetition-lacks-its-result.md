# A repetition by the SDK for C++ gets 500 instead of its result

Status: open; no fix is possible

Found by a model, in a comparison of the promises with those of the previous release. It is the cost of [a fix](proxy-repeated-cpp-attempt.md).

**How it shows.** A write is applied, its answer is lost, and someone changes the key. The repetition changes nothing, as promised, but gets 500 instead of the first result.

**Why no fix is possible.** That SDK draws the same invocation IDs in each forked process. Take two runs.

1. A job's first attempt is applied and answered, and the network loses the answer. A colleague saves the key. The job sends `attempt=2`.
2. A job's first attempt is applied and answered, and the job ends. A colleague saves the key. A second forked job makes the same call, the network loses its first attempt, and it sends `attempt=2`.

The gateways receive the same bytes at the same times, so they give one answer. In the second run the call began after the save, so a success requires that it is applied. In the first, applying it again replaces the save.
A refusal as "not applied" is false in the first run. Only 500 is true in both. The previous release answered with the first result, and so [lost the second job's write](forked-sdk-reuses-invocation-id.md).

A gateway that saw the first connection close before its answer has no proof either: that job may have been killed, or its own repetition answered by a gateway that is gone.

**Test.** `TestKnownBugRepetitionOfCppLacksItsResultAfterAChange`.
