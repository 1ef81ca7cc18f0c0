# A mount of a linked prefix hides its saves

Status: open, and also in release 0.2.0. Found by [an independent test](../tests/jobs-and-views.md), by a model.

**How it showed.** With a link `latest` to `take`, a mount of the prefix `latest` was empty. Its saves succeeded, and no mount of the whole allocation showed them.

**Cause.** A prefix is a stored path, whose links are not followed. The link hides the directory `latest/`, and a commit has no condition on the names in the prefix.

**Next step.** `ostraka run` had the same bug. It now calls `View.CheckPrefix` at its start, and its commit requires those names to be absent. A mount needs both, and an error for its root.

**Test.** `mount_of_linked_prefix_hides_saves.py` is an expected failure.

**Cost.** Nothing is lost: `ls` and a mount of that prefix show the files.
