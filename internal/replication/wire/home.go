package wire

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// Home is a process that coordinates forwarded writes. At most one field is set, and the zero value means none.
type Home struct {
	Gateway cluster.GatewayID
	Node    cluster.NodeID
}

// IsZero reports whether h names no process.
func (h Home) IsZero() bool { return h == Home{} }

// Outranks is an arbitrary total order that breaks ties between contenders. The zero value is the lowest.
func (h Home) Outranks(other Home) bool {
	return h.Node > other.Node || (h.Node == other.Node && h.Gateway > other.Gateway)
}

func (h Home) String() string {
	if h.Node != 0 {
		return fmt.Sprint("node ID ", h.Node)
	}
	return fmt.Sprint("gateway ID ", h.Gateway)
}

// Code implements codec.Value.
func (h *Home) Code(c *codec.Codec) {
	codec.Uint(c, &h.Gateway)
	codec.Uint(c, &h.Node)
}

// HomeReport is what a member knows of an allocation's writers.
type HomeReport struct {
	// IsBusy means that the writer has recently changed several times a second, so that writes should go to a home.
	IsBusy bool
	// Home, with IsBusy, is the one that holds the ballot, if any.
	Home Home
}

// Code implements codec.Value.
func (r *HomeReport) Code(c *codec.Codec) {
	if c.Bool(&r.IsBusy); r.IsBusy {
		r.Home.Code(c)
	}
}
