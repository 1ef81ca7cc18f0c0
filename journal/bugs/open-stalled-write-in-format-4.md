# Below format 5, a stalled deletion or second round is replaced without a conflict

Status: open below cluster version 5, and fixed from it. Found by reading, with [the stalled save](stalled-save-is-replaced.md). Release 0.2.0 has it.

**Symptom.** Six members have the certificate of a write, and its writer is paused. That is one `Accept` for a deletion or the commit of an upload, and otherwise the second round.
A save of that path begins, and both succeed. `TestKnownBugStalledCertificateOfFormat4IsReplaced` shows that beside a member that is down.

**Cause.** The bound of base versions counts a silent member as a holder of the certificate, and has slack for one old disk.

**Fix.** From format 5 a certificate needs [positive evidence](../base-version-in-doubt.md#certificates). That relies on dated commits, which version 4's messages do not have.
