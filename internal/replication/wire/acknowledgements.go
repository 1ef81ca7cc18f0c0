package wire

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// Acknowledgements summarizes the replies to Accept and Certify that a member had sent when a request arrived.
// If the member contributed to the decision of a version before then, the field of that decision's path is at least that version.
type Acknowledgements struct {
	// IsValid is false for a member that does not vote.
	IsValid             bool
	Accepted, Certified uint64
}

// Code implements codec.Value.
func (a *Acknowledgements) Code(c *codec.Codec) {
	c.Bool(&a.IsValid)
	codec.Uint(c, &a.Accepted)
	codec.Uint(c, &a.Certified)
}

// LimitVersions lowers Accepted and Certified to at most the given versions.
func (a *Acknowledgements) LimitVersions(accepted, certified uint64) {
	a.Accepted, a.Certified = min(a.Accepted, accepted), min(a.Certified, certified)
}

// Abandonment says that no version above Version was or will be declared decided under Ballot or a lower one.
type Abandonment struct {
	Ballot  cluster.Ballot
	Version uint64
}

// Code implements codec.Value.
func (a *Abandonment) Code(c *codec.Codec) {
	a.Ballot.Code(c)
	codec.Uint(c, &a.Version)
}
