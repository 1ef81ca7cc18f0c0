# Three members have about 1 MB free, and others are down: deletions end with an unknown outcome

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/node_full_members_stall_deletions.py`.

Found during [work that was not merged](../unmerged-work.md). Its script has the steps.
