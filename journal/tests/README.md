# Independent tests

Each report is by someone who did not write the code, and tried to break it on real processes.

| Report | Subject |
|---|---|
| [losses](losses.md) | An attempt to lose acknowledged data |
| [health](health.md) | An attempt to make the status wrong |
| [control-changes](control-changes.md) | An attempt to lose changes of keys |
| [conflicts](conflicts.md) | An attempt to break the conflict rule and the upgrade to format 3 |
| [s3-calls](s3-calls.md) | An attempt to apply an S3 call twice or late |
| [working-copies](working-copies.md) | An attempt to make working copies lose files |
| [status-evidence](status-evidence.md) | An attempt to break the status's evidence, the lineage and the scrub |
| [mount](mount.md) | An attempt to make the mount lose or mix a save |
| [pruning](pruning.md) | An attempt to break pruning and bounded blobs |
| [old-disks](old-disks.md) | An attempt to make old disks lose acknowledged writes |
| [placement](placement.md) | An attempt to make a recovery of the controllers lose data |
| [snapshots](snapshots.md) | An attempt to break snapshots and watches |
| [write-path](write-path.md) | A third recorded check, and an attempt to break the fixes for slow links and appends |
| [locked-ranges](locked-ranges.md) | An attempt to break the merging of locked ranges, which was then reverted |
| [checksums](checksums.md) | An attempt to break MD5 by default, repetitions and the second detection of merges |
| [mount-sizes](mount-sizes.md) | An attempt to break the fixes of the mount's locks and mappings |
| [node-fixes](node-fixes.md) | An attempt to break the later fixes of nodes and controllers |
| [merged-copies](merged-copies.md) | An attempt to break the detection of merged working copies, and earlier clients during an upgrade |
| [repetitions](repetitions.md) | A second recorded check, and an attempt to break repetitions and slow links |
| [mount-locks](mount-locks.md) | An attempt to break the mount's locks and mappings |
| [upgrades](upgrades.md) | An attempt to break upgrades, with their backups and working copies |
| [client-regressions](client-regressions.md) | A search for regressions in the mount and the gateways' repetitions |
| [format-4](format-4.md) | An attempt to break format 4, the pruning of moved files and the release of spread content |
| [large-clusters](large-clusters.md) | An attempt to break recoveries, revocations and upgrades beside nodes that are down |
| [mount-saves](mount-saves.md) | A second attempt to break the mount's saves, renames and locks |
| [recorded-check](recorded-check.md) | A recorded check of the fixes to the format 3 release |
| [cluster-fixes](cluster-fixes.md) | An attempt to break the fixes of the write rule, pruning and deadlines, and the upgrade |
| [mount-fixes](mount-fixes.md) | An attempt to break the fixes of the mount's names, locks, bases and appends |
| [call-start](call-start.md) | An attempt to break the fixes of S3 calls and working copies |
| [format-3-operator](format-3-operator.md) | An attempt to break that release's upgrades, drains and two devices |
| [format-3-clients](format-3-clients.md) | An attempt to break that release's S3 gateway, CLI and Go client |
| [format-3-core](format-3-core.md) | A recorded check of the format 3 release, and an attempt to break its core |
| [mappings](mappings.md) | An attempt to break mappings under locks, and the markers of working copies |
| [lost-files](lost-files.md) | An attempt to break upgrades, the operator's procedures and the handling of lost files |
| [full-members](full-members.md) | A recorded check, and an attempt to break pruning, full members and the conflict rule |
| [gateway-crashes](gateway-crashes.md) | An attempt to break repetitions after a gateway's crash or stop |
| [renamed-lost-files](renamed-lost-files.md) | An attempt to break the pruning of renamed, lost files, and the search for those |
| [copies-on-filesystems](copies-on-filesystems.md) | An attempt to break the detection of merged working copies on five filesystems |
| [raced-creations](raced-creations.md) | An attempt to break the mount's creations, renames and mappings |
| [creation-repairs](creation-repairs.md) | An attempt to break the repairs of raced creations on a mount |
| [second-renames](second-renames.md) | An attempt to break pruning after a second rename, and the counts of lost files |
| [gateway-handover](gateway-handover.md) | An attempt to break the repairs of a gateway's handover |
| [late-markers](late-markers.md) | An attempt to break timed-out saves, late markers of working copies, and the status after a failover |
| [deleted-paths](deleted-paths.md) | An attempt to break pruning after a deletion at a lost file's former path |
| [appends-to-creations](appends-to-creations.md) | An attempt to break appends, deletions and modes of raced creations |
| [last-recorded-check](last-recorded-check.md) | The last recorded check before release 0.2.0 |
| [last-fixes](last-fixes.md) | An attempt to break the last fixes of handovers and pruning |
| [one-round-saves](one-round-saves.md) | An attempt to break saves in one round, idle ballots, and the upgrade to format 5 |
| [threaded-mounts](threaded-mounts.md) | An attempt to break the mount's threads, unlocks and path reads |
| [jobs-and-views](jobs-and-views.md) | An attempt to break `run`, pinned views, and the assumed lookups of a mount |
| [relocation-frames-conflicts](relocation-frames-conflicts.md) | An attempt to break relocation, frames in two rounds and the base rule of format 5 |
| [access-rights](access-rights.md) | A short check of roles, patterns, prefix grants and expiry through each interface |
| [second-reading-of-frames-and-relocation](second-reading-of-frames-and-relocation.md) | A reading of the tests that changed with frames, dated commits and relocation |
