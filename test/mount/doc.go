// Package mount tests `ostraka mount` through the kernel, on clusters of real processes.
// The tests skip without FUSE, unless OSTRAKA_REQUIRE_FUSE is set.
package mount
