# Peer addresses and space in the embedded etcd

Status: current

## Controllers at new addresses

etcd dials the peer URLs in its own membership, and changes them only through a quorum. Three controllers that all moved had none, and said nothing.

| Option | Result |
|---|---|
| Redirect the dialer | etcd's transport has no hook, and `HTTPS_PROXY` is process-wide and skips loopback. |
| Edit the database before the start, then commit `UpdateMember` | Rejected by reading `applyConfChange`: a restart replays that entry into the transport, so a second move would be undone by the first. |
| Correct the running member and its database | Rejected by reading: the write takes the applier's lock hook, and could advance the consistent index before its entry. |
| Edit the database before each start, by name, and never put an address change into the log | Chosen. |

A controller that rejoins a young cluster replays the founding entries, with the founding addresses, and would ask for its promotion at one of them.
So the running membership is corrected too, in memory only. Remaining case, not tested: such a controller leads before its next restart and sends a
snapshot; the receiver then dials the old addresses until it restarts, and logs that it has no majority.

## The space alarm

etcd raises NOSPACE at its quota, and never clears it. Compaction frees pages, but only defragmentation shrinks the file. Each member now defragments a
file that is above an eighth of the quota and less than half used; during an alarm it first compacts to the current revision, and then clears its own alarm.
If live records fill more than half of the quota, that cannot help, so the status warns from half, and `--database-quota` raises it.
