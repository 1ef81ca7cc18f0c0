# One table of messages, and versions

Status: superseded in part by [cluster-upgrade.md](cluster-upgrade.md), for when the version rises

## Problem

- Five packages defined messages, and four switches repeated the list of kinds. The transport inspected two request types.
- Exchanging two fields of `Accept`, or two booleans of `Read`, passed every test: one `Code` method both encodes and decodes.
- No process knew another's release. A new node panicked against controllers of 0.1.0, and a CLI of 0.1.0 got "6 trailing bytes" from new nodes.

## Inventory: where two releases meet

| Meeting | Rule |
|---|---|
| Connection to a node or gateway | ALPN selects the highest common version. Without one, the handshake completes and an error frame names both. |
| Request that is queued during the handshake | It is encoded in every version of the build, and the connection keeps one queue. |
| Call to a controller | A header names the build. The check precedes every handler. |
| New process, controller of 0.1.0 | That release would ignore the header, so the URLs have a prefix that it does not know. |
| Controller and controller | The same header on the calls that precede the start of etcd. A starting controller asks before it writes a file. |
| Node and its own store | `LoadOrJoin` always asks the controllers first, so a refused node has not migrated its store. |
| Raise and registration | Each checks the other within its transaction. |
| Process that is down | Its last registered build counts, until it returns or is removed. A controller must answer. |
| Recovery of the controllers | A node stores the version before it uses the map, and the merge takes the highest. Nothing is raised during a recovery, on an unverified state, or on one without nodes. |
| Node that needs version 3, restored state at 2 | It may submit its witness. Only its registration checks strictly. |

## Options

| Question | Options | Choice |
|---|---|---|
| Golden bytes | A literal for each message; generated values with the offset of each field | Generated. With literals, a new field can be forgotten, and three booleans cannot all differ. Values derive from the field's path, so a new field leaves the files of earlier versions as they are. |
| Negotiation | A hello frame; ALPN | ALPN, which was there and costs no round trip |
| Requests before the handshake | Keep the request and encode later; encode at the lowest version; encode in each | Each. `Call` promises to encode before it returns, and the lowest version would drop a field without notice. A build with one version pays nothing. |
| Must clients support the cluster version? | Yes; only a common wire version | The latter. Nobody knows all clients, so a raise would fail their requests at a moment that no operator chose. Clients coordinate, so a new kind of batch takes two releases. |
| Version in a recovery | Raise it again; witness it | Witness. Until a second raise, an old node could register and meet new formats, and a stale record of a down node would keep the version low. |

## Measured

- The rolling upgrade test took 102 s on a shared 32-core VM at a load of about 80, with both builds. It replaces the rolling restart.
- The table shortened the packages that it touched from 6,583 to 6,519 statements. Allocations are unchanged: 45 in `BenchmarkOverwrite`, 16 in `BenchmarkRead`, and 3 to 5 in `BenchmarkEcho`.
- Against the real 0.1.0, the CLI is refused in 44 ms in either direction. A refused node, gateway or controller of this release leaves its directory identical.

## Wrong guesses

- "Empty controllers may raise the version at once, since all their processes support it." After a loss in the middle of an upgrade, that would lock out the old nodes that hold the state.
- "One refusal ends a call." One controller with the wrong release would then fail a third of all first calls. A call now fails only after a round without a compatible answer.

## Limits

- Release 0.1.0 cannot be changed. Its node opens its own store before it calls, which rotates Pebble's manifest. Its controller rewrites `tls/`, and logs only that
  too few controllers answer; the status has the cause. On a directory that is already upgraded, it exits with a format error and calls nobody, so there is no finding.
- [Format 4](format-4.md) is the first that depends on the cluster version.
- A gateway that is down, and that a recovery has lost, does not hold back a raise. It is refused if it is too old.
- Old controllers that recover from nodes with a higher version refuse their witnesses. Only the nodes' logs say so, and no test runs that case.
- Each controller keeps its refusals in memory, so a restart forgets them.
