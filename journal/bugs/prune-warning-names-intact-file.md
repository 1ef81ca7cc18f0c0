# The warning about a lost file told the operator to delete an intact one

Status: fixed. Found by [an independent test](../tests/renamed-lost-files.md), by a model: `prune_warning_names_intact_file`.

After a lost file was renamed and another was stored at its former path, the log said "restore or delete it" about that path. Deleting it released the lost file's last readable version.

**Cause.** `finishPass` logged the kept path and its last kept version, whatever blocked it. Since [a former file can block a path](open-former-path-releases-readable-version.md), that path can have an intact file.

**Fix.** A renamed file has its own warning, which names only the `former_path`, and refers to the status for the current one. It names no version, because the last kept one is usually the lost one.

**Test.** `TestWarningAdvisesChangingOnlyALostFile`.

**Cost.** The operator has to find the readable version of the former path.
