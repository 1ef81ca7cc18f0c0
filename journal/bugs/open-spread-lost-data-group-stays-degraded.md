# The files of a lost data group are deleted: the status stays `degraded`

Status: open. Found by a model. Its expected-failure test is `test/knownbugs/testdata/spread_lost_data_group_stays_degraded.py`.

- **Class:** no way to recover (the rest of `spread_lost_data_group_stays_unavailable`). **Promise:** SP6.
- **Cause:** no change removes a location from its owner, so `replaceGroupIfLost` never finds the group empty.
- **Fix idea:** once the owner has no reference to a lost location, drop its queue and the location, and remove its catalog entry. That needs a new kind of change.
