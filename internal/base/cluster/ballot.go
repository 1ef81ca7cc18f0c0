package cluster

import (
	"cmp"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// Ballot orders the coordinators of one allocation. A higher ballot fences all lower ones.
type Ballot struct {
	// Epoch is the group epoch in the map that the coordinator uses.
	Epoch   Epoch
	Counter uint64
	// Coordinator is random for each coordinator instance, so a restart never repeats a ballot.
	Coordinator uint64
}

// Compare orders ballots by epoch, counter and coordinator.
func (b Ballot) Compare(other Ballot) int {
	return cmp.Or(cmp.Compare(b.Epoch, other.Epoch), cmp.Compare(b.Counter, other.Counter), cmp.Compare(b.Coordinator, other.Coordinator))
}

// IsBelow reports whether other fences b.
func (b Ballot) IsBelow(other Ballot) bool { return b.Compare(other) < 0 }

func (b Ballot) String() string { return fmt.Sprintf("%d.%d.%x", b.Epoch, b.Counter, b.Coordinator) }

// Code implements codec.Value.
func (b *Ballot) Code(c *codec.Codec) {
	codec.Uint(c, &b.Epoch)
	codec.Uint(c, &b.Counter)
	c.Fixed64(&b.Coordinator)
}
