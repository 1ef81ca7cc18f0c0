# Open cases without a test

The authors and testers of the fixes to the format 3 release, all models, reported these. None has a script or an expected-failure test yet. Each independent test's entry has further leads.

| Area | Case |
|---|---|
