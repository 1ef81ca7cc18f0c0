// Package clock implements wire.Environment with the operating system's clock and randomness.
package clock

import (
	"math/rand/v2"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

var processStart = time.Now()

// Clock is the system clock. The zero value is ready for use.
type Clock struct{}

// GetElapsed implements wire.Clock. It counts from the start of the process.
func (Clock) GetElapsed() time.Duration { return time.Since(processStart) }

// GetWallTime implements wire.Clock.
func (Clock) GetWallTime() time.Time { return time.Now() }

// AfterFunc implements wire.Clock. It runs f on a new goroutine.
func (Clock) AfterFunc(delay time.Duration, f func()) wire.Timer {
	return time.AfterFunc(delay, f)
}

// NewEnvironment returns a production environment with its own ID origin.
// The runtime seeds the random source (ChaCha8) from the operating system.
func NewEnvironment(transport wire.Transport, directory wire.Directory) *wire.Environment {
	return &wire.Environment{
		Transport: transport,
		Clock:     Clock{},
		Directory: directory,
		IDs:       cluster.NewTimedIDSource(rand.Uint64, time.Now),
		Random:    rand.Uint64,
	}
}
