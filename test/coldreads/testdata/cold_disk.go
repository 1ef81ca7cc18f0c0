package main

import (
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/picoleta/ostraka/internal/testing/colddisk"
)

// Each read of a segment takes 5 ms, at any queue depth.
func init() {
	filesystem := colddisk.New(vfs.Default, func(string) { time.Sleep(5 * time.Millisecond) })
	filesystem.Includes = func(path string) bool { return filepath.Base(filepath.Dir(path)) == "segments" }
	vfs.Default = filesystem
}
