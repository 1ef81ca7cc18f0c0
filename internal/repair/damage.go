package repair

import (
	"errors"

	"github.com/picoleta/ostraka/internal/kv"
	"github.com/picoleta/ostraka/internal/protocol"
)

// A FetchFragments beyond maxFetchBytes is refused, because nil would mean that a fragment is absent.
const maxFetchBytes = 8 << 20

// ReadFragments returns only verified fragments, and has damaged ones replaced. It needs neither
// a membership nor a lock: fragments are immutable, and former members serve them too.
func (r *Repairer) ReadFragments(request *protocol.FetchFragments) protocol.FetchFragmentsReply {
	fragments, byteCount := make([][]byte, len(request.Addresses)), 0
	for i, address := range request.Addresses {
		fragment, err := protocol.ReadFragment(r.Store, request.Allocation, address)
		if errors.Is(err, kv.ErrFragmentDamaged) {
			r.replicas.WithReplica(request.Allocation, func(replica *protocol.Replica) { replica.ReportDamagedFragment(address) })
		}
		if byteCount += len(fragment); byteCount > maxFetchBytes {
			return protocol.FetchFragmentsReply{Status: protocol.StatusInvalid}
		}
		fragments[i] = fragment
	}
	return protocol.FetchFragmentsReply{Fragments: fragments}
}
