// Package realtime implements protocol.Environment with the operating system's clock and randomness.
package realtime

import (
	"math/rand/v2"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/protocol"
)

var processStart = time.Now()

// Clock is the system clock. The zero value is ready for use.
type Clock struct{}

// GetElapsed implements protocol.Clock. It counts from the start of the process.
func (Clock) GetElapsed() time.Duration { return time.Since(processStart) }

// GetWallTime implements protocol.Clock.
func (Clock) GetWallTime() time.Time { return time.Now() }

// AfterFunc implements protocol.Clock. It runs f on a new goroutine.
func (Clock) AfterFunc(delay time.Duration, f func()) protocol.Timer {
	return time.AfterFunc(delay, f)
}

// NewEnvironment returns a production environment with its own ID origin.
// The runtime seeds the random source (ChaCha8) from the operating system.
func NewEnvironment(transport protocol.Transport, directory protocol.Directory) *protocol.Environment {
	return &protocol.Environment{
		Transport: transport,
		Clock:     Clock{},
		Directory: directory,
		IDs:       cluster.NewIDSource(rand.Uint64),
		Random:    rand.Uint64,
	}
}
