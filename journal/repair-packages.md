# The packages of repair

Status: adopted

## Problem

`Repairer` had 162 methods, 17 queues and one mutex for nine maps. The collector and the handover imported it for its queue. "Snapshot" meant both a view of the store and a copy of a replica,
and users are to get snapshots too.

## Options

- Four packages (`catchup`, `rebuild`, `scrub`, `scheduler`), as first planned. All three kinds of work need the inventory and the calls to peers, and rollbacks and admissions fit none of them.
- Those four on `host` and `inventory`, with `recovery` beside them and a small `repair` that connects them. Adopted. Each has its own mutex, and the imports form a chain from `scrub` down to `scheduler`.
- No `repair` at all. The node would then have the routing of events and the combined status, which depend on the order in which work moves between the queues.

One call goes against the chain: a state transfer that every peer refuses needs a recovery. `catchup.New` takes that as a function.

`Repairer` embeds its parts, so its callers did not change. The tests of several parts together stay in `repair`, and passed without a change of their assertions.
The copy of a replica is now a *state transfer*.
