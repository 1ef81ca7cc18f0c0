# The status counted a gateway that refused connections

Status: current

Found by an independent test, by a model (`status_counts_starting_gateway_as_serving`).

**Symptom.** With 7 nodes down after a restart of the controllers, the only gateway refused S3 connections for 5 to 7 s after its start, while the status counted it as up.

**Cause.** A gateway sends heartbeats before it has loaded the keys and names, and opens its port afterwards.

**Fix.** It adds its report to the heartbeats only once the port is open, and the status counts it from that report. The leader holds a heartbeat without a report for only 50 ms.
A stopping gateway had the same fault while it finished its transfers, and now withdraws its report when it closes the port.

**Failed attempt.** A report before the first probes let `status --wait-healthy` pass for a restarted gateway that reached no node, as in the last release. An independent test,
by a model, found that (`status_healthy_after_restart_of_isolated_gateway`), and it was undone. That did not suffice, because the status ignores a probe with only a short timeout.
The first report now also waits for up to 6 s while more than 3 probes have only that (`TestFirstReportHasTheFailedProbesOfNodesThatAreUp`).

**Test.** `TestGatewayServesOnlyFromItsFirstReport`, `TestS3/stopping-gateway`.

**Cost.** A gateway counts one heartbeat after it has opened its port, or 1 s later if a probe of its first report hangs. While it starts or stops, it sends heartbeats more often.

**Limits.** The start still takes those seconds, because controllers with an incomplete catalog refuse to list it.
