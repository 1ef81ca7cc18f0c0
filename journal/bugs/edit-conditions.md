# A Go edit lacked two of a save's conditions

Found by an independent test of the Go client, by a model.

**How it showed.** `client_edit_reverts_concurrent_attribute_change`: an `Edit` or an `Append` undid a mount's `chmod`.
`client_edit_ignores_begin_write`: on a handle from `BeginWrite` or `WithStartTime`, it changed a file that had been saved since.

**Cause.** The mount and the client each built the conditions of a save, and only the mount had one on the attributes. A conditional commit has no base version, so the handle's beginning was ignored.

**Fix.** Both use `content.Base`. If only the attributes differ, the client reads them and commits again.
Before each attempt it compares the version that it has read with the handle's beginning; the conditions cover the time after that read.

**Test.** `TestEditsAppendsAndLocks/edit-attributes` and `edit-start`.

**Cost.** One more read and commit after a concurrent change of attributes.
