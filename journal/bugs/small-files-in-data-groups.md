# Small files were stored in data groups

Status: current

**Found by** an independent test, by a model: `spread_small_files_depend_on_data_groups`. Half of the 100 kB files of one `put -r --atomic` were unavailable while all ten members of their allocation ran.

**Cause.** A batch stages its small files beyond 2 MiB, and so does a put beside a congested home. Each staged body went to a data group, whatever its size.

**Fix.** A complete body of up to 256 KiB stays in its allocation's own group.

**Test.** `TestLifeCycleOfASpreadAllocation`. **Cost.** The own group stores those files, as documented.

`spread_atomic_upload_is_refused_below_limit` had the same cause, and passes too.
