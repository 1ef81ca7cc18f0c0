# `key revoke NAME` is repeated after an unknown outcome: it answers "not found", and does not wait for the nodes

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/access_repeated_revocation_is_not_found.py`.

Found during [work that was not merged](../unmerged-work.md). Its script has the steps.
