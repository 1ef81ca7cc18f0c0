# The removal of a running gateway fails repetitions with 500

Status: open

A tester, a model, found it with boto3 on separate processes, in a test of [the handover](repetition-of-lost-attempt.md). It is a regression of that change. The last release failed those calls with 403.

**How it showed.** 12 threads overwrote their own keys through nginx. After `gateways remove`, 14 to 16 calls failed, in 4 of 4 runs. With an orderly stop first, none of 2,740 did.

**Cause.** The peers refuse the removed gateway's certificate, so its failed attempts are lost, as in a crash.

**Why it stays.** Neither alternative was built. Accepting its handover would trust a revoked certificate. Not counting it as a crash would let those repetitions replace a later save with the same access key, which is worse than a refusal.
The manual now retires a gateway by stopping it first.

**Test.** `TestKnownBugRemovalOfARunningGatewayCountsAsACrash`.

**Script.** `s3_gateway_removal_fails_sdk_calls`.
