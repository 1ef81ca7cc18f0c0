package server

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	positionsPath = "/ostraka/v1/positions"
	rejoinPath    = "/ostraka/v1/rejoin/"

	positionsTimeout = time.Second
	rejoinTimeout    = 4 * time.Second
)

// peerPort carries the traffic between controllers. It serves etcd's peer
// protocol, and before etcd starts, the calls that decide whether it may.
type peerPort struct {
	config    *Config
	positions *positionFile
	server    *http.Server
	client    *http.Client
	// member is nil until etcd runs.
	member atomic.Pointer[etcdMember]
	// damage is the errDamaged of an earlier attempt of startMember.
	damage error
	// rejoinMutex keeps the two steps of one rejoin together.
	rejoinMutex sync.Mutex
	// refusals has those of the API too, for this controller's report.
	refusals refusalLog
}

func openPeerPort(config *Config, tlsInfo transport.TLSInfo, positions *positionFile) (*peerPort, error) {
	if err := witnessFormerMembers(config, positions); err != nil {
		return nil, err
	}
	roundTripper, err := rafthttp.NewRoundTripper(tlsInfo, positionsTimeout)
	if err != nil {
		return nil, err
	}
	listener, err := rafthttp.NewListener(url.URL{Scheme: "https", Host: config.PeerListenAddress}, &tlsInfo)
	if err != nil {
		return nil, fmt.Errorf("listen for the other controllers: %w", err)
	}
	p := &peerPort{config: config, positions: positions, client: &http.Client{Transport: roundTripper}}
	mux := http.NewServeMux()
	servePositions := func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, http.StatusOK, positions.load()) }
	mux.Handle("GET "+positionsPath, p.requireCompatiblePeer(http.HandlerFunc(servePositions)))
	mux.Handle("POST "+rejoinPath+"{name...}", p.requireCompatiblePeer(p.requireMember(p.serveRejoin)))
	mux.Handle("GET "+reportPath, p.requireCompatiblePeer(p.requireMember(p.serveReport)))
	mux.Handle("/", p.requireMember(func(member *etcdMember, w http.ResponseWriter, r *http.Request) { member.peerHandler.ServeHTTP(w, r) }))
	p.server = &http.Server{
		Handler: mux, ReadHeaderTimeout: 10 * time.Second, ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	go p.server.Serve(listener) //nolint:errcheck // It retries temporary errors, and otherwise ends at close.
	return p, nil
}

func (p *peerPort) close() {
	_ = p.server.Close() // The error is that of closing the listener.
	p.client.CloseIdleConnections()
}

func (p *peerPort) requireMember(serve func(*etcdMember, http.ResponseWriter, *http.Request)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if member := p.member.Load(); member != nil {
			serve(member, w, r)
		} else {
			http.Error(w, "etcd has not started", http.StatusServiceUnavailable)
		}
	})
}

// rejoinAdmission describes the cluster that has admitted a learner.
type rejoinAdmission struct {
	Generation string   `json:"generation"`
	PeerURLs   []string `json:"peer_urls"`
}

// serveRejoin replaces the caller's member with a learner that has a new ID, so
// that nothing that the old member promised is expected of it. Both steps need a majority.
func (p *peerPort) serveRejoin(member *etcdMember, w http.ResponseWriter, r *http.Request) {
	p.rejoinMutex.Lock()
	defer p.rejoinMutex.Unlock()
	name := r.PathValue("name")
	if p.config.Peers[name] == "" || name == p.config.Name {
		http.Error(w, fmt.Sprintf("%q is not another controller in --peers", name), http.StatusBadRequest)
		return
	}
	if err := member.replaceWithLearner(r.Context(), name, url.URL{Scheme: "https", Host: p.config.Peers[name]}); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	admission := rejoinAdmission{Generation: p.positions.load().Generation}
	for _, current := range member.etcd.Server.Cluster().Members() {
		admission.PeerURLs = append(admission.PeerURLs, current.PeerURLs...)
	}
	writeJSON(w, http.StatusOK, admission)
}

func (m *etcdMember) replaceWithLearner(ctx context.Context, name string, peerURL url.URL) error {
	// Without this read, a proposal made during a loss of quorum could commit long after its caller has left.
	if _, err := m.client.Get(ctx, headerKey); err != nil {
		return err
	}
	server, now := m.etcd.Server, time.Now()
	for _, old := range server.Cluster().Members() {
		if old.Name == name || slices.Contains(old.PeerURLs, peerURL.String()) {
			if _, err := server.RemoveMember(ctx, uint64(old.ID)); err != nil {
				return err
			}
		}
	}
	// The third parameter only feeds the hash that gives the ID, whose time has whole seconds.
	_, err := server.AddMember(ctx, *membership.NewMemberAsLearner(name, types.URLs{peerURL}, now.Format(time.RFC3339Nano), &now))
	return err
}

func (p *peerPort) callPeer(ctx context.Context, method, name, path string, timeout time.Duration, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "https://"+p.config.Peers[name]+path, nil)
	if err != nil {
		return err
	}
	api.SetBuildHeader(request.Header)
	response, err := p.client.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if err := api.CheckResponder(response); err != nil {
		return err
	}
	var refusal api.Error
	if response.StatusCode == statusCodes[api.ErrIncompatible] && json.NewDecoder(response.Body).Decode(&refusal) == nil {
		return &refusal
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("controller %q answered %s", name, response.Status)
	}
	return json.NewDecoder(response.Body).Decode(reply)
}

// fetchPositions returns the answers of the other controllers that are reachable, by name.
func (p *peerPort) fetchPositions(ctx context.Context) map[string]positions {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	answers := map[string]positions{}
	for name := range p.config.Peers {
		if name == p.config.Name {
			continue
		}
		calls.Go(func() {
			var answer positions
			if p.callPeer(ctx, http.MethodGet, name, positionsPath, positionsTimeout, &answer) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				answers[name] = answer
			}
		})
	}
	calls.Wait()
	return answers
}

// requestRejoin returns once a majority has made this controller a learner.
func (p *peerPort) requestRejoin(ctx context.Context) (admission rejoinAdmission, err error) {
	for name := range p.config.Peers {
		if name == p.config.Name {
			continue
		}
		if err = p.callPeer(ctx, http.MethodPost, name, rejoinPath+url.PathEscape(p.config.Name), rejoinTimeout, &admission); err == nil {
			break
		}
	}
	return admission, err
}
