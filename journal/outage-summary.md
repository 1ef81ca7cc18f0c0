# The status of a large outage

Status: current

**Problem.** After the loss of a rack, the status listed ten nodes and ten groups of each kind. It named neither the rack, nor how many allocations were affected, nor how long the rebuild takes.

| Question | Options | Choice |
|---|---|---|
| Where the summary lives | A finding; a field | A field, whose text the controller writes for the CLI and the dashboard. A finding would sort behind the unavailable groups, and fire a second alert |
| The other findings | Drop them; keep one of each large kind | Keep one, with all counts, so alerts and small clusters are unchanged |
| The remaining time | Total bytes over total rate; the slowest node | The slowest node, because its groups stay exposed. A node between two steps gets the mean rate |
| A selection in the dashboard | Suspend the refresh; update the nodes in place | In place, because a suspended page would show an outdated health |

Once a rack's nodes are removed, no record ties the rebuild to them. The summary then lasts while over four nodes lack 256 MiB each, and names the domain that the last removal emptied.
