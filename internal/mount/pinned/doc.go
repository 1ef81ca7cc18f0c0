// Package pinned serves one version of an allocation as a read-only FUSE file system.
//
// A version never changes, so its names, absent names, listings and pages stay cached, in the kernel too.
// Only the right to read it expires. View reads and caches a version, FileSystem answers the kernel,
// and NewRouter places that file system inside another one, as the directory of snapshots.
package pinned
