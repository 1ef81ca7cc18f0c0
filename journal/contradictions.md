# Contradictions between the manual's pages

Status: current

A model that listed the manual's promises found 16 pairs of statements that disagreed. Another then read today's pages and comments for each. Nothing was run for this list.
"Narrowed" means that the product does not keep the stronger statement, and that the pages now say so.

| | Stronger statement | Outcome |
|---|---|---|
| X1 | An allocation exists whatever happens to the controllers' disks | Fixed in the product: a [creation waits for the members](bugs/name-confirmed-before-sync.md), and a recovery for 6 of each group. A forced recovery is a known issue with a test |
| X2 | `healthy` means that everything is up | Fixed in the product, by `unheard_node` and `unconfirmed_group`. Narrowed for a node that a forced recovery never heard of |
| X3 | A revocation is permanent | [Running nodes sync it first](bugs/changes-acknowledged-before-witnesses.md). Narrowed: a heard node must know it, and a recovery that would leave no admin key revives one |
| X4 | Only a disk that lacks about its last second goes undetected | Narrowed to P7's limits. Positions reach peers only through the controllers. A new message between nodes was [tried in the model](bugs/two-old-disks.md), and failed for a member that reaches no peer. Two such disks are a known issue with a test |
| X5 | Writes need 7 voting members | Both hold: 6 voters admit a joining member on demand. The [status was fixed](bugs/status-misjudges-saves.md) for the case in which they cannot |
| X6 | A running upload is never aborted | Holds for nodes, and for the parts of an S3 upload. Narrowed for one S3 request that is silent for a minute: it cannot be told from a dead client's, and those would use up the gateway's limit on requests |
| X7 | A rolling restart or upgrade fails no request | Fixed for restarts: the gateway [waits for its transfers](bugs/s3-transfer-timeouts.md), and its unit no longer ends that after an hour (`TestGatewayUnitEndsNoRunningTransfer`). So a slow client can hold a restart until `systemctl kill`, and a reboot for the 30 minutes of `reboot.target`. Narrowed for release 0.1.0, which shares no wire version |
| X8 | Any change after the call began is a conflict | Narrowed: the comments refer to the exact rule. The missed conflicts that remain are known issues with tests |
| X9 | After an error of `Complete`, the upload exists | The comment was wrong, and now excepts an unknown outcome |
| X10 | Exit codes 1 and 3 mean not applied | Both pages now say that the code describes the failed write. The table has 501, 507 and the further unknown outcomes |
| X11 | No save or open waits for a controller | Narrowed: a first use and a change of members do |
| X12 | A full disk refuses new data | [Fixed in the product](bugs/exhausted-resources.md), also if another program fills it. Deletions beside members without space for metadata are a known issue with a test |
| X13 | Each limit gives `ErrInvalid` | limits.md was wrong, and now names `ErrQuotaExceeded` |
| X14 | Pruning is 3 h late, or takes seconds | The formula now gives 3 h, and cli.md says that pruning may wait |
| X15 | The `.log` files are the data | operations.md was wrong, and now names all files under `store` |
| X16 | An upgrade can be undone | Narrowed: both pages except the migration from release 0.1.0 |

## After format 3

A second list had 15 pairs. Nothing was run for this table either.

| | Stronger statement | Outcome |
|---|---|---|
| X1 | An allocation exists whatever happens to the controllers' disks | The promise stays. What still breaks it has a row in the README or in the fault model |
| X3 | A revocation is permanent | Fixed in the product: it is acknowledged only once every recovery will hear of it |
| X5 | A node that lost its disk counts only once it votes | Both hold, and P6 now says that six voters admit it |
| X8 | Overlapping writes conflict | The release also promised that equal content and attributes never conflict, and such writes lose no update. The README now says so, and links to the exact rule, which is no weaker than the release's |
| X12 | A full disk keeps serving deletes | The promise stays. The refusals are known issues, to which the other pages link |
| X16 | A new format waits for the cluster version | Format 4 does. formats.md names the store's format 3 as the exception, and no longer says `version 2` |
| X17 | No save is silently lost | The promise stays. What still breaks it has a row in the README |
| X18 | No key deletes a locked snapshot's allocation | Fixed in the product, for a lost allocation too. cli.md and guarantees.md were outdated |
| X19 | A pause of repair and a write survive old disks | A pause is acknowledged once nodes have recorded it. The changelog now links to the fault model |
| X20 | A spread save needs only the allocation's own nodes | That holds for its beginning, which the page now says |
| X21 | A write begins with its call | The fault model's heading was wrong: it lists the cases in which a request does not show its beginning |
| X22 | `Append` conflicts with no edit; `LastWriterWins` ends conflicts | Both comments now name the edit's side |
| X23 | `AtVersion` fails after the retention | The comment now excepts snapshots |
| X24 | An outcome is unknown only in the listed cases | The list now has the changes that too few nodes recorded, which [no rule can acknowledge](bugs/open-controller-quorums-contradict.md). The promise for 503 stays, and links to the row of attempts without an invocation ID |
| X25 | A stolen write key cannot destroy earlier versions | The promise stays. Both pages link to the row of a modified client, which the fault model already had |
