// Package procfs tells a mount who has sent a request: its process, its relatives, its signals and its system call.
// FUSE names only the thread, so the remainder comes from /proc and from pidfds.
package procfs
