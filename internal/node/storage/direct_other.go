//go:build !linux

package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// writeDirect writes nothing, because O_DIRECT is specific to Linux.
func writeDirect(vfs.File, []byte, int64) (length int, err error) { return 0, nil }
