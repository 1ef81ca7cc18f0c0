# An open file is pruned after its replacement

Status: open. Its expected-failure test is `TestKnownBugOpenFileIsPrunedAfterItsReplacement`. It is a refusal, and needs a file that stays open for longer than the retention.

The members do not know which files are open. These options were judged by reading, and none was built.

| Option | Why not |
|---|---|
| A lease for each open file | Each open would be a write, which a read-only key cannot make, and pruning would get a new replicated rule |
| A snapshot once the mount sees the replacement | It needs more than a read grant, keeps all other files too, and outlives a killed mount |
| A local copy once the mount sees the replacement | An idle mount sees none, a retention of 0 leaves seconds, and the file may exceed the cache disk |
