# Open cases without a test

The authors and testers of the fixes to the format 3 release, all models, reported these. None has a script or an expected-failure test yet. Each independent test's entry has further leads.

| Area | Case |
|---|---|
| Mount | Hundreds of concurrent readers [exceed the limits on memory](stress-concurrent-saves-exceed-mount-memory.md) |
| Controllers | With over three nodes down, a revocation applies but reports an unknown outcome, in a cluster of any size. That is the normal state of 600 nodes |
