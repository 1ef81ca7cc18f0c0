package etcdmember

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// refusalNoticePeriod is how long the status shows a refusal that is not repeated.
const refusalNoticePeriod = 10 * time.Minute

const maxRefusalCount = 100

// Refusal is the last request of an incompatible process or client.
type Refusal struct {
	Role  security.Role `json:"role"`
	Name  string        `json:"name"`
	Build cluster.Build `json:"build"`
	Time  time.Time     `json:"time"`
}

// refusalLog has the recent refusals of one controller, the latest last. It is safe for concurrent use.
type refusalLog struct {
	mutex   sync.Mutex
	entries []Refusal
}

func (l *refusalLog) AddRefusal(caller state.ProcessName, build cluster.Build) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries = slices.DeleteFunc(l.entries,
		func(entry Refusal) bool { return state.ProcessName{Role: entry.Role, Name: entry.Name} == caller })
	l.entries = append(l.entries[max(0, len(l.entries)+1-maxRefusalCount):], Refusal{caller.Role, caller.Name, build, time.Now()})
}

func (l *refusalLog) listRefusals() []Refusal {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.entries), func(entry Refusal) bool { return time.Since(entry.Time) > refusalNoticePeriod })
}

// requireCompatiblePeer keeps an incompatible controller from starting etcd, and from rejoining.
func (p *PeerPort) requireCompatiblePeer(serve http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		api.SetBuildHeader(w.Header())
		build, err := api.ParseBuildHeader(r.Header)
		if err != nil {
			api.WriteError(w, err)
			return
		}
		// A controller without a state cannot tell that a peer is too new.
		version := max(wire.MinVersion, cmp.Or(p.Positions.Load().ClusterVersion, min(build.MinVersion, wire.MaxVersion)))
		caller := state.ProcessName{Role: security.RoleController, Name: r.TLS.PeerCertificates[0].Subject.CommonName}
		err = cmp.Or(state.CheckCommonVersion(caller.String(), build, wire.GetBuild()),
			state.CheckClusterVersion(caller.String(), build, version))
		if err != nil {
			p.Refusals.AddRefusal(caller, build)
			api.WriteError(w, err)
			return
		}
		serve.ServeHTTP(w, r)
	})
}

// checkPeerBuilds precedes any write to the data directory. It returns api.ErrIncompatible if no controller has accepted
// this one, and those that have refused it leave it no majority.
func checkPeerBuilds(ctx context.Context, config *Config, credentials *security.Credentials) (hasPeerWithState bool, err error) {
	transport := &http.Transport{TLSClientConfig: credentials.NewControllerClientConfig(), DisableKeepAlives: true}
	p := &PeerPort{Config: config, Positions: new(PositionFile), client: &http.Client{Transport: transport}}
	answers, failures := p.fetchPositions(ctx)
	for _, answer := range answers {
		hasPeerWithState = hasPeerWithState || answer.Position > 0
	}
	refusals := slices.DeleteFunc(failures, func(err error) bool { return !errors.Is(err, api.ErrIncompatible) })
	if len(answers) == 0 && len(config.Peers)-len(refusals) <= len(config.Peers)/2 {
		return false, refusals[0]
	}
	return hasPeerWithState, nil
}
