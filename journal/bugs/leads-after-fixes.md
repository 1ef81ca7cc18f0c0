# Open cases without a test

The authors and testers of the fixes to the format 3 release, all models, reported these. None has a script or an expected-failure test yet. Each independent test's entry has further leads.

| Area | Case |
|---|---|
| Mount | Hundreds of concurrent readers [exceed the limits on memory](stress-concurrent-saves-exceed-mount-memory.md) |
| Mount | SQLite twice reported "database disk image is malformed" during faults, although each final integrity check passed |
| Mount | An unlock publishes each file that the process began under that lock, also an unrelated, half-written one. An upload that times out stops a busy log until it is opened again |
| Mount | Reads through a directory that another mount swaps several times a second can get `ESTALE`. An editor that closes a duplicate descriptor counts as a shell's redirection |
| Writes | With four or five frozen disks and contending writers, refusals took up to 19 s. After 40 queued appenders were killed, other appends took up to 11 s |
| Writes | An append behind a mount's continuous range saves is refused after 20 s |
