# `watch --since` names a version from before the key's grant: it waits for the next change before it exits with 6

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/access_watch_from_before_grant_waits.py`.

Found during [work that was not merged](../unmerged-work.md). Its script has the steps.
