# Idle connections made a controller exit

Found by a model's check of the leads (`control_idle_connections_exhaust_controller`).

**Symptom.** 300 connections that sent nothing, to a controller with a limit of 256 open files, ended its process.

**Cause.** Its four ports accepted connections without a limit, so the controller's own files and connections found no descriptor.

**Fix.** Each port has a share of the limit: a half for the API, an eighth for the peers, and a sixteenth each for the dashboard and the metrics, the latter on nodes and gateways too.
A plain cap would keep clients out instead. So at the cap, a new connection replaces the oldest one that has sent nothing.

**Tests.** `TestIdleConnectionsDoNotExhaustAController`, `TestLimitedListenerReplacesOnlySilentConnections`. The script passes.

**Cost.** The API takes half as many connections as before. Connections that have sent a byte can still fill a port until their timeouts, but stop no controller.
