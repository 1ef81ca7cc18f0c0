//go:build !linux

package job

import (
	"context"
	"fmt"
	"runtime"

	"github.com/picoleta/ostraka/client"
)

// Run refuses on this platform.
func Run(context.Context, *client.Client, Config) (Result, error) {
	return Result{}, fmt.Errorf("a job needs Linux with FUSE, and this system is %s", runtime.GOOS)
}

// Supervise is never called on this platform.
func Supervise([]string) {}
