# Open cases without a test

The authors and testers of the fixes to the format 3 release, all models, reported these. None has a script or an expected-failure test yet. Each independent test's entry has further leads.

| Area | Case |
|---|---|
| Mount | Samba publishes a disconnected client's partial save. A new empty file is published only after its `close` has returned |
| Mount | A read in progress sees two versions if a local append follows a remote overwrite |
| Mount | A full cache disk refuses each lock and, with a restart, loses bases. An editor's unrelated second read of a file advances its base |
| Mount | The invalidation after a direct write on Linux 6.6 to 6.18 is untested, and `hidepid` has only a unit test |
| Controllers | With over three nodes down, a revocation applies but reports an unknown outcome, in a cluster of any size. That is the normal state of 600 nodes |
