# A job as a transaction

## Problem

A preempted render task left half-written frames, and a task could read two versions of a scene. On a mount, each file that `tar` or Git creates also costs several rounds: 18 s and 12.5 s for the package pip at a round trip of 2 ms.
`put -r --atomic` publishes at once, but the task must first copy its inputs, and it cannot tell what it has deleted.

## Design

The command sees the kernel's overlay file system. Its lower layer is a [pinned view](pinned-views.md), and its upper layer becomes one operation.
A private write cache inside the mount was rejected without a prototype: each write would still be a FUSE request, and the mount's rules for open files would need a second form.

| Question | Chosen | Rejected |
|---|---|---|
| Who mounts | A supervisor process in a new mount namespace. It passes the FUSE device to `run`, so a kill of either leaves no mount behind | One process: a Go program cannot enter a user namespace, and would start the command inside a file system that it serves |
| Leftover processes | The supervisor is their subreaper, and kills its children until it has none | A PID namespace: each job's shell would have the same `$$`, so concurrent jobs would share temporary files |
| Syncs | The overlay is `volatile`. One `syncfs` then only reports lost writes | The default, whose unmount syncs the whole local file system |
| Keeping the version | The retention, and a snapshot only when less than 30 minutes of it remain | A snapshot for each job: two more commits, and a farm would exhaust the 4,096 of an allocation |
| A failed read | Nothing is published, even after exit code 0 | Trusting the command: `test -e` and `os.path.exists` report an error as absence |
| Files that were only opened for writing | Compared with the view if their size and time are equal. An equal file has a condition, and no change | Publishing each copied file: two jobs that only read one SQLite database would conflict. Ignoring equal files, as the first version did: a job that restores a file with `cp -p` succeeded, although a colleague's content stayed |
| `metacopy` | Off, so a rename or `chmod` of a file transfers it twice | It needs root, and the kept output would have files of zeros. Worth adding for jobs that only move large files |

## The conditions

Each written or removed file is conditional on its pinned version or its absence. Three cases needed more.

**Many jobs create one directory.** A condition on its marker would fail all but the first, and an unconditional put would replace the ID by which mounts know it.
The first attempt requires that the new directory's prefix is absent, which also covers everything below it with one condition. If only that fails, the job reads which of its new directories exist by now, and repeats the commit without their markers, and with conditions on their entries. The content stays staged.

**A removed directory gains a file.** No condition says that a prefix has only certain files. The allocation's version as a condition would never hold among hundreds of jobs.
The pinned version as the base version of a deletion by prefix would miss a colleague's deletions, and depends on tombstones that a long job outlives. So the job lists the directory, and commits with the version before that listing as its base.
`IsUnattended` makes the members check that base despite last-writer-wins. This needs no new rule on the nodes. The listing also finds paths that no mount can show, such as `a//b`, whose deletion is refused.

**A renamed directory.** The overlay records only its former path. Its files are renamed one by one, which keeps their IDs. Where the target is inside a removed directory, as in a swap, no order of renames works, and they are copied from the pinned version instead.
The first test of that found a wrong time: a copy of a file without a time attribute showed that of the commit.

## Results

150 random jobs of 25 calls each published exactly the tree that they had seen. Of 60 jobs that were killed during their publication, 52 had published everything, and 8 nothing.
200 jobs that waited for one signal then published 400 files into two directories that each had created, in about 2 s and without a failure. That was on loopback, on a busy machine.
A job with 85,000 new files is one version. One with 34,001 new files in an existing directory is refused for its 102,005 conditions, and keeps its output. A condition on a name in all three forms would remove that limit.

`scripts/bench-farm.sh` gave these times at a round trip of 2 ms, on 32 shared cores. Each includes the start of `run` and the publication. The target for `tar` and Git is 3 s, which only the runs on an overloaded machine missed.

| Load average | Empty job, ms | Python import | `tar x` | `git clone` |
|---|---|---|---|---|
| 120 | 139 | 917 | 490 | 526 |
| 180 | 232 | 1,454 | 1,228 | 1,117 |
| 490; 550 | 507; 507 | 6,903; 3,166 | 4,216; 4,169 | 3,985; 3,457 |

In the first of those runs, the local disk took 79 ms for `tar` and 169 for Git, and 100 jobs with 1 MiB each started and published in 2.1 s.
