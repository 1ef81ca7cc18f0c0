# The repetition of a refused write replaced a save

Left open by [an earlier fix](repetition-began-anew.md), whose author, a model, wrote its test.

**How it showed.** An overloaded gateway answered `SlowDown`, someone saved the key, and the SDK's repetition at another gateway replaced that save. So did one at the same gateway after the members' logs had ended.

**Cause.** Only the refusing gateway knew when the call began, and it ignored a start that the logs no longer reached.

**Fix.** A repetition [asks all gateways](../gateways-ask-each-other.md) for their failed and running attempts, and begins with the earliest. That also covers a deletion in the first second of an interrupted attempt.
Beyond the logs, its base is the version of that time by the members' clocks. A later change then gives 500 and not 409, because a clock proves no overlap.

**Tests.** `TestGatewayWithFewRequests/refused-attempt`, `TestS3/refused-attempt`, `TestS3/running-attempt` and `TestRepetitionOutlastsTheLogsOfTheMembers`.

**Cost.** A request to each gateway for each repetition, and beyond the logs two further reads. There, a save within 100 ms and a round trip of the call's start counts as earlier.
