// Package locks keeps the locks of a mount: the order of their requests and releases, the processes and the edits that each one fences,
// the files that its release saves, and the records with which it outlasts the mount. The members grant the ranges, through a Lease.
package locks
