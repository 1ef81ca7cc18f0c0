# `get -r` stopped at one unavailable file

Found by an independent test of the clients, by a model.

**How it showed.** `client_get_stops_at_unavailable_file`: no run fetched the tree's link, or deleted anything.

**Cause.** A failed read of content was the failure of the whole command.

**Fix.** If the file's metadata is readable, it is named and skipped, and the command exits with 4 at its end.

**Test.** `TestUnavailableContentStopsNoOtherDownload`.

**Cost.** Each such file waits for its own timeout.
