# `get` replaced another local file than the named one

Found by an independent test of the clients and of leads, by a model (`client_get_through_link_overwrites_other_file`, `leads_get_to_dev_stdout_replaces_log`).

**Symptom.** `get FILE link/../notes` overwrote an unrelated file, and `get FILE /dev/stdout >> log` replaced the log.

**Cause.** `filepath.Dir` resolves `..` lexically, and the link of a descriptor was resolved to its file.

**Fix.** The path is split without cleaning. A link to an open descriptor is written in place. A dangling link is refused, as by `cp`.

**Tests.** `TestCommandsChangeOnlyTheirEntries/local-targets`.

**Cost.** None.
