# The status said that no current file needs a renamed, lost file's content

Status: fixed. Found by [an independent test](../tests/renamed-lost-files.md), by a model: `status_notice_denies_need_of_renamed_lost_file`.

**Cause.** The notice about a lost earlier version depended only on the kind of that reference. A rename or copy shares its content with a current file. The notice also advised a shorter retention, which then only destroys other history.

**Fix.** It refers to the findings about current files, and gives no advice about the retention. The controller does not know which references share content, so the text covers both cases.

**Test.** `TestNoticeOfALostEarlierVersionAllowsForARename`.
