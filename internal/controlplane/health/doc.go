// Package health collects the heartbeats, reports and probes of nodes and gateways on the leader, and derives the status from them.
package health
