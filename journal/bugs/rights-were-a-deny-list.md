# A new kind of change was permitted to users by default

Status: current

**Found by** a model that read the code. No existing kind was permitted by mistake.

**Cause and fix.** `Rights.Permits` listed the kinds that need an admin. It now lists those that a user may submit, and denies the rest.

**Test.** `TestEachKindOfChangeIsPermittedOrReservedForAdmins` fails for a kind that neither it nor the code lists. **Cost.** None.
