package wire

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// LongPollDuration is the time after which a Watch, or a Read with IsLongPoll, is answered without a new version.
const LongPollDuration = 2 * time.Second

// Watch asks a gateway or a node for the committed events above version After that may affect Prefix, and waits for the first.
type Watch struct {
	Allocation cluster.AllocationID
	After      uint64
	Prefix     string
}

// GetKind implements Request.
func (*Watch) GetKind() Kind { return KindWatch }

// Code implements codec.Value.
func (m *Watch) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Uint(c, &m.After)
	c.String(&m.Prefix)
}

// WatchReply answers Watch. StatusBehind means that the server no longer has the first events, so the sender must read the log.
type WatchReply struct {
	Status Status
	// Events is complete up to Version, which is at least Watch.After.
	Version uint64
	Events  []history.Event
}

// Code implements codec.Value.
func (r *WatchReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Status)
	codec.Uint(c, &r.Version)
	codec.Slice(c, &r.Events, (*history.Event).Code)
}
