# A distant gateway made a node without a slot seem unreachable

Found by the recorded check, by a model.

**How it showed.** `record_distant_gateway_reports_unreachable_nodes`: with a round trip of 60 ms, the status stayed `degraded`.

**Cause.** Only the members of a node's groups could refute a gateway's short probe.

**Fix.** The gateway repeats the probe of a suspect without a slot with the final timeout, and its success refutes the short one. A first attempt had three other nodes probe it: its unit test passed, but the script still failed, apparently because a node probes only the nodes in its own map.

**Test.** `TestShortTimeoutOfAGatewayIsConfirmedForANodeWithoutASlot`.

**Cost.** A status waits up to 2 s for such a node if it is really unreachable.
