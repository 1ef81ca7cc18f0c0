// Package bases has the rule of docs/mount.md, "Conflicts". A save may replace only the version that its process has seen, its base.
// A process without one inherits the oldest read of its session.
//
// A Table takes events, such as a read, a save or a rename, and answers which version a process may replace. It waits for nothing
// and starts no goroutine. The mutex of the mount guards all calls.
package bases
