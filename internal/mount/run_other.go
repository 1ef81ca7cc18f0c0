//go:build !linux

package mount

import (
	"context"
	"fmt"
	"runtime"

	"github.com/picoleta/ostraka/client"
)

// Run refuses on this platform.
func Run(context.Context, *client.Client, Config) error {
	return fmt.Errorf("a mount needs Linux with FUSE, and this system is %s", runtime.GOOS)
}
