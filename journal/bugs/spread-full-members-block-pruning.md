# Three full members of a data group stopped pruning for good

Found by an independent test, by a model: `spread_full_members_block_pruning`.

- **Class:** other promise (space is never freed, and current files stay at 7 fragments). **Promises:** expired versions are freed in time, and repair completes; docs/operations.md ("A full member rebuilds that file into its reserve").
- **Trigger:** plain use. Three members of a data group are full, no spare node can take their slots, and the files that fill them are overwritten.
- **Observed:** with a retention of 1 s, 280 MiB of earlier versions remain after 120 s. The three stay full, and the status has `pruning_stalled`. 2 of 2 runs. With `--placement single`, the same steps free everything within seconds.
- **Cause:** a release needs the new file on 8 members. Only `serveCheckPrune` (internal/node/gc/prune.go) calls `RebuildForPrune`, and only on the owner's members, for the owner's own fragments. A data group gets just `CheckStripes` from `holderCheck` (internal/node/gc/holders.go), so its full members never use their reserve.

**Fix.** The owner's member sends the data group a `CheckPrune` with the blobs that have too few holders, and a full member rebuilds them into its reserve, as in the allocation's own group.

**Test.** `TestFullMembersOfADataGroupRebuildWhatAPruneAwaits`.

**Cost.** One further request to a data group for each page of blocked files. Wire version 4.
