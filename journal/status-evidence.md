# The status asserts only what it has measured

Status: adopted

## Problem

Nine known cases had one cause: where evidence was missing or old, the status chose a definite answer. It was `unavailable` beside working saves, `healthy` beside a blocked S3 port
or an incomplete upload, and named files as lost that were aborted or salvageable. Ten nodes on one filesystem with 52 GiB free showed 2,519 GiB.

## Decision

`healthy`, `unavailable` and "lost" each need current evidence. Everything else is `degraded`.

| Claim | Evidence | Rejected |
|---|---|---|
| No quorum | The quorum is computed twice: with the members known to serve, and with all that may serve some gateway. Only a failure of both is `unavailable`. | A longer probe in the status, whose caller allows 5 s. Counting a peer's failed probe, which takes another path than a save. |
| A node is unreachable | A refusal, or a background probe that fails within 8 s | Treating every timeout as unknown. A path that drops only large packets keeps its connections, and would never become `unavailable`. |
| A gateway serves | It answers in each status, and connects to its own S3 port. The fault test allowed 3, 10 or 17 s for a lost gateway, and now allows none. | A probe from the controller, which fails for a gateway on loopback behind a proxy, or with a firewall that admits only users. |
| An upload is complete | A stripe that reaches its quorum without some member reports that at once. | A shorter sweep interval, which only narrows the window. |
| A file is lost | Its reference still exists: a commit checks the at most 100 named keys, and scans only if one is gone. Counts have no limit. | A scan of the allocation after each commit. |
| No store can supply a fragment | A failed offer to a successor suspends the verdict for that allocation. The node polls the successor each second, and starts a pass when it votes. | Suspending all verdicts of the node: an allocation that is deleted never admits the successor. |
| Free space | The nodes' available bytes, bounded for each filesystem, which the boot ID and the device number identify | The filesystem's own ID, which cloned images share. |

## Costs and limits

- Without a gateway, no process tests the clients' path. Four nodes with wrong addresses are then `quorum_undetermined`, and no longer `unavailable`.
- A hung gateway delays a status by 0.5 s, or by 1.5 s if most gateways hang.
- A firewall that admits loopback but no user passes the gateway's probe.
- A hung disk shows as `quorum_undetermined` until the node's heartbeat reports it, because the node still answers pings.
