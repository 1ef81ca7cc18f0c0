//go:build !linux

package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writeDirect writes nothing, because O_DIRECT is specific to Linux.
func writeDirect(vfs.File, []byte, int64) (length int, err error) { return 0, nil }

func readDirect(vfs.File, []byte, int64) error { return errors.ErrUnsupported }
func evictCachedPages(vfs.File)                {}
