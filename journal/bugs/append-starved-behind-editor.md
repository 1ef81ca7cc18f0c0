# An append starved behind a faster editor

Found by the recorded check, by a model.

**How it showed.** `record_append_starves_behind_editor`: a Go client with a round trip of 60 ms had not appended after 30 s, beside one that changed the file's first byte every 20 ms.

**Cause.** Only appends respected the queue, and the Go client's attempts had no bound.

**Fix.** A Go edit takes its turn in the queue. Behind other kinds of write, such as a mount's range saves, an append ends as unavailable after 20 s.

**Test.** `testEditOvertakesNoAppend`.

**Cost.** An edit's operation has two more changes, and can wait 2 s for a dead appender's ticket. An append behind a mount's continuous range saves is [still refused](open-append-starves-behind-range-saves.md).
