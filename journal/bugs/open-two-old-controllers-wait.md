# Two controllers with old disks wait beside a current one

Status: open. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/control_two_old_controllers_wait_beside_current_one.py`.

**Cause.** An old controller rejoins through a change of etcd's members, which needs a majority. The current one alone is none.

**Failed attempt.** A controller whose position was old started on its disk if another's was old too, as both would with the third one down.
In three runs on real processes, the controllers served twice. In the third, one of the two still waited after 45 s, and there was no quorum; the cause was not traced.
The rule also lets a disk that is known to be old vote before it has copied the state, which the manual excludes. By reading, the two can then outvote the only current state, which is set aside.

**Considered.** The current controller could restart as the sole survivor by itself. That gives it a new generation, so the two old ones would no longer compare their positions with it, and would prevail as a majority.
They would first have to give up their states for good, and could then not start if the current one failed. It may also be from a history that they have replaced.

The wait destroys nothing, and [the procedure for two lost disks](../../docs/operations.md#two-controllers-have-lost-their-disks) ends it.
