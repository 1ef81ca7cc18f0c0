# An independent test of the controllers' recovery

A model that had not written [the recovery](recovery-without-force.md) or [its thresholds](recorders-and-verifiers.md) ran random disasters on real processes for 27 minutes, mostly on two clusters at a time.

A cluster had 12, 16 or 22 nodes, and one or three controllers. Each episode took images of the controllers and of two nodes, and then created, deleted and recreated allocations, wrote files,
created and revoked keys, and drained and removed nodes, partly with one node down. Then most or all processes were killed. The controllers returned with their images, empty or unchanged.
Up to two nodes returned with their images, and up to nine with an unmounted disk, which was mounted later. The most outdated nodes started first.
After each wave of starts, new clients read every allocation with every key.

Over 70 episodes lost no file, denied no allocation, revived no deleted one, and accepted no revoked key.

| Finding | Count |
|---|---|
| Controllers that were not yet verified refused a valid newer key as "unknown or revoked" | 4 |
| One of three controllers with old images did not rejoin within 2 minutes | 1 |
| A restore directly after `allocation adopt` undid the adoption, which no node had synced | Scripted |

A separate script emptied eight disks of ten nodes within 140 s, without waiting for repair. That is beyond P2, and it lost earlier versions. The status named no current file as lost.

## A second test: secrets, adoptions, moves and five lost disks

Another model that had written none of the code followed the manual, with an operator's mistakes, from 22:21 to 22:55 on 2027-01-09. That includes the time for its two fixes, which have had no independent check.
It ran one cluster of real processes at a time, with 10 to 14 nodes, three controllers and a gateway, on a shared VM at a load of 25 to 190. Each scenario was scripted, and ran once or twice, without a write load.
After each stage, new clients compared every file, looked up every deleted name, and tried each key through the CLI and S3. **No file was lost.**

| Finding | Result |
|---|---|
| With 6 of 10 nodes down, a creation was acknowledged. A restore that heard only those 6 answered "not found" | [Fixed](bugs/creation-without-members.md) |
| On empty controllers, the revoked first admin key created another admin key, which outlasted the recovery | [Fixed](bugs/revoked-admin-key-in-recovery.md) |
| A backup of empty controllers succeeds. After its restore, the status says "recovered" with 0 nodes, and every node waits | A [known issue](../docs/known-issues.md). The earlier file is kept, and a restore of another backup ended the wait |
| Five members ran on empty directories, one after another, while repair was paused, and were admitted. All five then returned to their own disks at once, and the group had five voters | Correct, because the directories had votes, but the manual did not warn of it. A return to the directories, and then to one disk at a time, restored every file. With the directories deleted, the group would wait for good |
| Of two claimants of a name, one was deleted or adopted under another name. The other was renamed from `recovered-ID` to that name, in the third of six recoveries | Now in the manual. The allocation had been created under that name, and keeps its files |
| `key revoke NAME` with an unknown outcome asks for a repetition, which answers "not found" | The manual now names the ID |

| What held | Attempts |
|---|---|
| Moves of the controllers | All at once; rotated peer addresses; one address at a time; with one empty disk; with a sole survivor; then images from before the move |
| Previous controllers that keep running | The new ones began from a backup (10 nodes) or from copied directories (14 nodes). Some nodes moved, both sets got commands, and then the rest moved |
| Adoptions | Those two sets gave nine names twice. Those got adoptions, crossed names, deletions or a new creation. Each adoption survived five backups from different stages, and empty controllers |
| Wrong secrets files | Another cluster's, one with another authority's key, and one without an admin, each on intact, empty and restored controllers. CRLF line ends, a new admin key, and a new secret for the same key |
| Keys through those 14 starts | Deleted and recreated roles, removed roles and grants, an expiry, and names that imitate the encrypted field. No directory, log or backup had a secret in plain text |
| An upgrade from the last release | Its plain-text backup with 4 nodes down; its images; a stale sole survivor, whose peers then returned; the removal of the plain text |
| Five lost disks | The documented steps; then a backup from before the loss, also with the removed disks starting first. With four removed and one unmounted, `allocation delete --force`, `discard-group` and a removal without `--force` were refused, and the files returned with that disk |

No partition, power loss or spread allocation was tried.
