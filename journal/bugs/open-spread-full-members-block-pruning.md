# Three members of a data group are full: pruning stops

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/spread_full_members_block_pruning.py`.

- **Class:** other promise (space is never freed, and current files stay at 7 fragments). **Promises:** C38, C5, SP4; docs/operations.md ("A full member rebuilds that file into its reserve").
- **Trigger:** plain use. Three members of a data group are full, no spare node can take their slots, and the files that fill them are overwritten.
- **Observed:** with a retention of 1 s, 280 MiB of earlier versions remain after 120 s. The three stay full, and the status has `pruning_stalled`. 2 of 2 runs. With `--placement single`, the same steps free everything within seconds.
- **Cause:** a release needs the new file on 8 members. Only `serveCheckPrune` (internal/node/gc/prune.go) calls `RebuildForPrune`, and only on the owner's members, for the owner's own fragments. A data group gets just `CheckStripes` from `holderCheck` (internal/node/gc/holders.go), so its full members never use their reserve.
- **Fix:** mark those `CheckStripes` as requests of a prune, and let a full member that lacks the stripes rebuild them into its reserve.
