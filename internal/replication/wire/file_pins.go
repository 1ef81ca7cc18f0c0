package wire

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// PinGracePeriod is the least retention of an allocation whose readers may pin files. A shorter open needs no pin.
	PinGracePeriod = 10 * time.Second
	// PinRenewalInterval is how often a client repeats its pins.
	PinRenewalInterval = time.Minute
	// PinLifetime is how long a member keeps a pin that is not repeated.
	PinLifetime = 10 * PinRenewalInterval
)

// PinFiles asks a member to keep open files from being released.
type PinFiles struct {
	Allocation cluster.AllocationID
	Pins       history.FilePins
}

// GetKind implements Request.
func (*PinFiles) GetKind() Kind { return KindPinFiles }

// GetAllocation implements AllocationRequest.
func (m *PinFiles) GetAllocation() cluster.AllocationID { return m.Allocation }

// Code implements codec.Value.
func (m *PinFiles) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	m.Pins.Code(c)
}

// PinReport is what a member has in memory about the pins of an allocation.
type PinReport struct {
	// ExpectsPins means that a reader may have opened a file, and not pinned it yet.
	ExpectsPins bool
	// MayLackPins means that the member has lost pins in a restart, and that their renewal may not have arrived.
	MayLackPins bool
	// Retained and Kept are results of history.ResolveFilePin. They omit current files.
	Retained, Kept []history.FilePin
}

// Code implements codec.Value.
func (r *PinReport) Code(c *codec.Codec) {
	c.Bool(&r.ExpectsPins)
	c.Bool(&r.MayLackPins)
	codec.Slice(c, &r.Retained, (*history.FilePin).Code)
	codec.Slice(c, &r.Kept, (*history.FilePin).Code)
}
