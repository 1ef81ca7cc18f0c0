# Jobs, pinned views and assumed lookups

A model that had not written the code tested commit 6bf1cc8e, on 10 node processes and one controller, with Linux 7.3 on an overloaded machine.

## Findings

| Finding | Cause | State |
|---|---|---|
| `run` with a prefix that names a link or a file showed an empty directory, exited with 0, and published files that the link hides. So did a job whose prefix another writer replaced by a link | The root had no conditions | Fixed; `JobPrefixIsNoDirectory` |
| In 6 of 39 jobs with SIGTERM or SIGINT, `run` published, and then ended by the signal. The guide defines that status as discarded output | It raised the deferred signal, as other commands do | Fixed; `SignalAfterCommit` |
| An ordinary mount has the first bug too | The same | [Open](../bugs/open-mount-of-linked-prefix-hides-saves.md) |
| A job's `touch` of an existing directory is not published | The scan cannot tell a time within the job's run from that of a change of entries | Unchanged; the guide now says so |

The second fix has a cost: a shell loop goes on after a Ctrl-C that arrives during a commit.

## What held

| Test | Count | Result |
|---|---|---|
| Jobs of 4 to 40 random calls, with directory renames, exchanges, links, modes, times and extended attributes. As root, and as root and as another user in a user namespace | 255 jobs | Each published tree was the job's last one, apart from the times of directories, which were not compared |
| 13 changes of a job against 13 of a mount | 169 pairs | 84 conflicts, and no lost change |
| Three loops of jobs that increment a counter and replace its directory, beside puts there, with `last-writer-wins` | 75 jobs | 29 successes, a counter of 29, and all 40 puts |
| During the publication: SIGKILL (39), SIGTERM or SIGINT (39), the kill of three nodes (14) or of four (13) | 105 jobs | Each version was whole or absent. All jobs with three killed nodes succeeded |
| A job with a retention of 0, an exceeded quota, or a recreated allocation | One each | The pinned input stayed, or the output was kept |
| Eight snapshots with equal sizes and times, through a cache whose files were intact, swapped, overwritten, truncated or evicted | 40 trees | No wrong byte |
| A key without history beside a warm cache; a reused snapshot name; a directory of 9,000 names of three types | One each | `EACCES`; the new version; equal listings |
| A change on one mount, and at once an open, creation, unlink or listing on another, beside scans and through a link. Also with `--cached-names 4` | 5,016 calls | No wrong result. In a separate scan, the oldest stat was 0.96 s old |
| Seven kinds of save or removal by an outdated process, after listings and evictions | 28 | 24 conflicts. The other four were partial writes through a new open, which advance the base as documented |
| Random calls on two mounts and a bind mount, against a local directory | 7,931 calls | Only the differences below |

After a name has changed on another mount, `access` and `readlink` can answer for its earlier type, a call can get `ENOTDIR` or `EISDIR`, and a creation can restore a removed directory.
The build before bf5c68fb had the same kinds of differences in 8,000 calls. They fit the kernel's names of up to 1 s, but their age was not measured.

## What this cannot show

There was no network delay, power loss, full cache disk, earlier kernel, container or Samba. The unprivileged user was root outside its namespace.
No job ran long enough to renew its snapshot, and no key was revoked. The scripts were not kept.
