# A mount cannot see its users' PID namespace, and another of your programs reads a colleague's save: your outdated editor replaces that save without a conflict

Status: open. Found by a model. Its expected-failure test is `test/knownbugs/testdata/mount_other_pid_namespace_shares_base.py`.

Class: loss, within a documented limit (MT2; an earlier bug lists it). Trigger: the mount runs in a PID namespace that does not contain its users, and another program of the editor's user reads a colleague's save.

Got: the outdated editor's save replaces the colleague's. Control (same namespace): `ESTALE`.

Cause: the kernel sends process ID 0 for each such request. Only a close or a lock has another identity, and a rename or an unlink has none. If no read advanced a base, every save after a reload would be a conflict, also Git's.
