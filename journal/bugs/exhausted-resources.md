# Nodes stopped without space, inodes or descriptors

Found by independent tests of space and of libraries, by a model.

| Script | Symptom and cause | Fix |
|---|---|---|
| `space_restart_fails_on_full_filesystem` | Another program took the blocks of the released reserve file, and the start failed | The log keeps allocated blocks after its end. Pebble's rewrites at its start stay queued |
| `space_inode_exhaustion_stops_nodes` | The log waited for a new segment, and the node counted as down | Fewer than 16 free inodes count as full. A stalled log refuses writes, and the node still reports |
| `space_descriptor_limit_stops_node` | Idle connections took every descriptor, and the next open was fatal | Connections get half of the limit, and each file cache an eighth. The store waits for a descriptor |
| `library_xfs_inode_damage_stops_node_forever` | `EUCLEAN` counted as an error of the environment, so every start exited | It is an error of the device |

A freed block goes to whoever asks first, so the reserve must be used in place. Renaming the reserve file to a segment would help only at a start, because a frame's address is fixed by its first record.
Opening Pebble read-only and replacing it later would take the tables from open snapshots. The queued rewrites change no content, and any prefix of them is a crash state that Pebble handles.

**Tests.** `TestStoreRestartsWhileAnotherProgramKeepsTheFilesystemFull`, `TestExhaustionAtEveryOperationStopsNothing`, `TestDamagedInodeIsAnErrorOfTheDevice`.

**Cost.** One `fallocate` for each 512 KiB of log, or for each larger frame. Not measured. Copy-on-write filesystems give the log no headroom.
