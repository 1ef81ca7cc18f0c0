package health

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// refusedRegistrations is the leader's soft state. It tells a node that runs and waits to register from one that is down.
type refusedRegistrations struct{ byNode sync.Map }

type refusedRegistration struct {
	cause  string
	expiry time.Time
}

// RecordResult takes the error of a registration, which a waiting node repeats several times within HeartbeatTimeout.
func (r *refusedRegistrations) RecordResult(id cluster.NodeID, err error) {
	if err == nil {
		r.byNode.Delete(id)
	} else {
		r.byNode.Store(id, refusedRegistration{err.Error(), time.Now().Add(HeartbeatTimeout)})
	}
}

// ListCauses returns why each waiting node was refused.
func (r *refusedRegistrations) ListCauses() map[cluster.NodeID]string {
	causes := map[cluster.NodeID]string{}
	for id, stored := range r.byNode.Range {
		if refusal := stored.(refusedRegistration); time.Now().Before(refusal.expiry) {
			causes[id.(cluster.NodeID)] = refusal.cause
		}
	}
	return causes
}
