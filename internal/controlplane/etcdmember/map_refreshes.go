package etcdmember

import (
	"maps"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// refreshLifetime ends before the lease of a process that hangs after a refresh, since its last heartbeat began at most 3 s earlier.
const refreshLifetime = 5 * time.Second

// MapRefresh is a request for the map, which any controller serves. A node or gateway sends one each second while its heartbeats fail.
type MapRefresh struct {
	Role    security.Role   `json:"role"`
	ID      uint32          `json:"id"`
	Request *api.MapRequest `json:"request"`

	deadline      time.Time
	remoteAddress string
}

// refreshLog has the last MapRefresh of each process at this controller.
type refreshLog struct {
	mutex     sync.Mutex
	refreshes map[state.Process]MapRefresh
}

// RecordRefresh ignores every caller but a node or a gateway.
func (l *refreshLog) RecordRefresh(from state.Process, remoteAddress string, request *api.MapRequest) {
	if from.Role != security.RoleNode && from.Role != security.RoleGateway {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.refreshes == nil {
		l.refreshes = map[state.Process]MapRefresh{}
	}
	l.refreshes[from] = MapRefresh{from.Role, from.ID, request, time.Now().Add(refreshLifetime), remoteAddress}
}

func (l *refreshLog) ForgetConnection(remoteAddress string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.refreshes, func(_ state.Process, refresh MapRefresh) bool { return refresh.remoteAddress == remoteAddress })
}

func (l *refreshLog) listRefreshes(now time.Time) (current []MapRefresh) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, refresh := range l.refreshes {
		if now.Before(refresh.deadline) {
			current = append(current, refresh)
		}
	}
	return current
}
