# A drained node's data does not fit on the others: they fill, and saves fail

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/operator_drain_fills_nodes_and_fails_saves.py`.

- **Class:** other promise. **Promise:** O1 (draining "fails no request").
- **Trigger:** plain use: `nodes drain` of 1 of 14 nodes, in a cluster that is about 82% full and accepts every save. The other nodes have room for most of its slots, but not all.
- **Got:** the controllers start all copies at once. Up to 6 members of a group become full (94% used), and saves of 100 bytes get 507 for about 10 s, until 16 copies are canceled. The drain then stays blocked, and the cluster stays at its limit.
- **Repeated:** 3 of 3. **Control** (no drain): passes.
- **Cause:** `selectTarget` (internal/controlplane/placement/moves.go) only prefers a node on which the slot fits, and `planMove` excludes only nodes that are already low on space. The fill counts slot bytes, not the garbage of slots that have just left.
- **Fix idea:** for a drain or a rebalancing, require that the target's reported free space covers its incoming slots and its reserve. Otherwise report `move_blocked`.
