# One deadline for all steps of a call

Status: current

## Problem

A write must fail within 5 s of losing its quorum, and otherwise continue. Three known issues and one intermittent test failure broke this in both directions:

- A first read of 3.9 s left the write 0.5 s, although ten members answered.
- Short reads from six members delayed the refusal to over 5 s.
- Two rounds of 2.5 s exceeded the timeout, because progress dates from a round's requests.
- A restore was once refused after 5.4 s. By reading, each of its reads had a new timeout, which the replies of six members extended. That run was not reproduced.

All have one cause: the duration of a step does not show whether seven members are reachable.

## Options

| Option | Result |
|---|---|
| Weigh reads by their duration: long ones count, and short ones up to 1.5 s | The earlier rule. It had five constants, and was wrong both ways. |
| Each waiting call probes all ten members | Not built. Slowness would add ten requests for each call. |
| **The transport records each node's last contact, and pings one that has none** | Chosen. Calls share the evidence, so a busy process sends nothing for it, and an idle one at most a ping for each node in 100 ms. |

A ping shows only that a node is reachable. So each step keeps its own timeout without progress, which ends a write beside members that answer but cannot vote.

## Result

In virtual time, a call with 0 to 19 reads of 0.5 s and four silent members is refused within 5 s. With seven members, 20 such reads and a write succeed, and so do three rounds of 2.5 s.

## Long polls

The fault test then found refusals after 5.3 and 5.5 s. A node whose incoming packets were dropped still ended a watch's long poll after 2 s, and the transport counted that reply as the progress of all calls to it.
Calls of the probe class no longer count. In four further runs of 70 s with only `quorum-loss`, the longest refusal took 4.7 s.

Those runs also showed `degraded` instead of `unavailable` twice. Once, a gateway had been killed during the status, and the successful probes of its last heartbeat still counted. They no longer do if another gateway has answered.
The other time, by reading, a node's call to a follower from just before its partition outweighed the gateways' later failed probes. Those now decide.
