# Open cases without a test

The authors and testers of the fixes to the format 3 release, all models, reported these. None has a script or an expected-failure test yet. Each independent test's entry has further leads.

| Area | Case |
|---|---|
| Writes | With four or five frozen disks and contending writers, refusals took up to 19 s. After 40 queued appenders were killed, other appends took up to 11 s |
| Writes | An append behind a mount's continuous range saves is refused after 20 s |
