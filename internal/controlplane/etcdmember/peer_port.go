package etcdmember

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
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
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

const (
	// PositionsPath serves the controller's Positions.
	PositionsPath = "/ostraka/v1/positions"
	rejoinPath    = "/ostraka/v1/rejoin/"
	// The query parameters have the caller's logIdentity in JSON, and its processID.
	identityParameter = "identity"
	processParameter  = "process"

	maxErrorBytes    = 4 << 10
	positionsTimeout = time.Second
	rejoinTimeout    = 4 * time.Second
)

// PeerPort carries the traffic between controllers. It serves etcd's peer
// protocol, and before etcd starts, the calls that decide whether it may.
type PeerPort struct {
	Config    *Config
	Positions *PositionFile
	server    *http.Server
	client    *http.Client
	// processID is random.
	processID string
	// member is nil until etcd runs, and mirror until any backup is imported.
	member atomic.Pointer[Member]
	mirror atomic.Pointer[Mirror]
	// isDisputed is set while more of the running controllers conflict with this one than agree with it.
	isDisputed atomic.Bool
	// hasLostState is set while the start waits for a rejoin whose cause is not a torn log.
	hasLostState atomic.Bool
	// majorityStartTerm is that of the last attempt of StartMember.
	majorityStartTerm uint64
	// databaseDamage is the error of the running member's database, once a check has found one.
	databaseDamage atomic.Pointer[error]
	// truncation is the result of CheckRaftLog for the present directory.
	truncation error
	// damage is the ErrDamaged of an earlier attempt of StartMember.
	damage error
	// rejoinMutex keeps the two steps of one rejoin together.
	rejoinMutex sync.Mutex
	// Refusals has those of the API too, for this controller's report.
	Refusals refusalLog
	// Refreshes are those of the API, for this controller's report.
	Refreshes refreshLog
	Clients   clientLog
}

// OpenPeerPort serves the other controllers until Close.
func OpenPeerPort(config *Config, tlsInfo transport.TLSInfo, positions *PositionFile) (*PeerPort, error) {
	if err := observeFormerMembers(config, positions); err != nil {
		return nil, err
	}
	roundTripper, err := rafthttp.NewRoundTripper(tlsInfo, positionsTimeout)
	if err != nil {
		return nil, err
	}
	listener, err := listenForPeers(config.PeerListenAddress, tlsInfo)
	if err != nil {
		return nil, err
	}
	p := &PeerPort{Config: config, Positions: positions, client: &http.Client{Transport: roundTripper}, processID: rand.Text()}
	mux := http.NewServeMux()
	mux.Handle("GET "+PositionsPath, p.requireCompatiblePeer(http.HandlerFunc(p.servePositions)))
	mux.Handle("POST "+rejoinPath+"{name...}", p.requireCompatiblePeer(p.requireMember(p.serveRejoin)))
	mux.Handle("GET "+reportPath, p.requireCompatiblePeer(p.requireMember(p.serveReport)))
	mux.Handle("GET "+clientsPath, p.requireCompatiblePeer(http.HandlerFunc(p.serveClients)))
	mux.Handle("POST "+databaseCheckPath, p.requireCompatiblePeer(p.requireMember(p.serveDatabaseCheck)))
	mux.Handle("/", p.requireMember(p.serveEtcd))
	p.server = &http.Server{
		Handler: mux, ReadHeaderTimeout: 10 * time.Second, ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
		ConnContext: attachComparisonFlag,
	}
	go p.server.Serve(listener) //nolint:errcheck // It retries temporary errors, and otherwise ends at close.
	return p, nil
}

// Close ends all connections of the port.
func (p *PeerPort) Close() {
	_ = p.server.Close() // The error is that of closing the listener.
	p.client.CloseIdleConnections()
}

func (p *PeerPort) requireMember(serve func(*Member, http.ResponseWriter, *http.Request)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if member := p.member.Load(); member != nil {
			serve(member, w, r)
		} else {
			refuseRequest(w, r, "etcd has not started")
		}
	})
}

// refuseRequest first reads the body. After an earlier answer, etcd would close a snapshot while its HTTP client still reads it.
func refuseRequest(w http.ResponseWriter, r *http.Request, reason string) {
	_, _ = io.Copy(io.Discard, r.Body) // A caller that has gone gets no answer either.
	http.Error(w, reason, http.StatusServiceUnavailable)
}

// RejoinAdmission describes the cluster that has admitted a learner.
type RejoinAdmission struct {
	Generation string   `json:"generation"`
	PeerURLs   []string `json:"peer_urls"`
}

// serveRejoin replaces the caller's member with a learner that has a new ID, so
// that nothing that the old member promised is expected of it. Both steps need a majority.
func (p *PeerPort) serveRejoin(member *Member, w http.ResponseWriter, r *http.Request) {
	p.rejoinMutex.Lock()
	defer p.rejoinMutex.Unlock()
	name := r.PathValue("name")
	if p.Config.Peers[name] == "" || name == p.Config.Name {
		http.Error(w, fmt.Sprintf("%q is not another controller in --peers", name), http.StatusBadRequest)
		return
	}
	if err := p.checkApplicant(r.Context(), name, r.URL.Query().Get(processParameter)); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	if err := member.replaceWithLearner(r.Context(), name, url.URL{Scheme: "https", Host: p.Config.Peers[name]}); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	admission := RejoinAdmission{Generation: p.Positions.Load().Generation}
	for _, current := range member.Etcd.Server.Cluster().Members() {
		admission.PeerURLs = append(admission.PeerURLs, current.PeerURLs...)
	}
	api.WriteJSON(w, http.StatusOK, admission)
}

// checkApplicant keeps a process with a copied name from evicting the controller that runs at that name's address.
func (p *PeerPort) checkApplicant(ctx context.Context, name, processID string) error {
	answer, err := p.fetchPosition(ctx, name, positionsTimeout)
	if err == nil && answer.Reply.ProcessID != processID {
		return fmt.Errorf("another process runs as controller %q at %s; check --name", name, p.Config.Peers[name])
	}
	return err
}

func (m *Member) replaceWithLearner(ctx context.Context, name string, peerURL url.URL) error {
	// Without this read, a proposal made during a loss of quorum could commit long after its caller has left.
	if _, err := m.client.Get(ctx, state.HeaderKey); err != nil {
		return err
	}
	server, now := m.Etcd.Server, time.Now()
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

func (p *PeerPort) callPeer(ctx context.Context, method, name, path string, timeout time.Duration, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "https://"+p.Config.Peers[name]+path, nil)
	if err != nil {
		return err
	}
	api.SetBuildHeader(request.Header)
	response, err := p.client.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	var refusal api.Error
	if response.StatusCode == api.StatusCodes[api.ErrIncompatible] && json.NewDecoder(response.Body).Decode(&refusal) == nil {
		return &refusal
	}
	if response.StatusCode != http.StatusOK {
		cause, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // The status suffices.
		return fmt.Errorf("controller %q answered %s: %s", name, response.Status, bytes.TrimSpace(cause))
	}
	return json.NewDecoder(response.Body).Decode(reply)
}

func (p *PeerPort) fetchPosition(ctx context.Context, name string, timeout time.Duration) (answer Positions, err error) {
	query := url.Values{identityParameter: {state.EncodeRecord(p.Positions.Load().logIdentity)}}
	err = p.callPeer(ctx, http.MethodGet, name, PositionsPath+"?"+query.Encode(), timeout, &answer)
	if failure, isURLError := errors.AsType[*url.Error](err); isURLError {
		err = fmt.Errorf("controller %q at %s: %w", name, p.Config.Peers[name], failure.Err)
	}
	return answer, err
}

// fetchPositions returns the answers of the other controllers that are reachable, by name, and the errors of the rest.
func (p *PeerPort) fetchPositions(ctx context.Context) (answers map[string]Positions, failures []error) {
	var mutex sync.Mutex
	var calls sync.WaitGroup
	answers = map[string]Positions{}
	for name := range p.Config.Peers {
		if name == p.Config.Name {
			continue
		}
		calls.Go(func() {
			answer, err := p.fetchPosition(ctx, name, positionsTimeout)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				answers[name] = answer
			} else {
				failures = append(failures, err)
			}
		})
	}
	calls.Wait()
	return answers, failures
}

// RequestRejoin returns once a majority has made this controller a learner.
func (p *PeerPort) RequestRejoin(ctx context.Context) (admission RejoinAdmission, err error) {
	path := rejoinPath + url.PathEscape(p.Config.Name) + "?" + processParameter + "=" + p.processID
	var failures []error
	for name := range p.Config.Peers {
		if name == p.Config.Name {
			continue
		}
		if err = p.callPeer(ctx, http.MethodPost, name, path, rejoinTimeout, &admission); err == nil {
			return admission, nil
		}
		failures = append(failures, err)
	}
	return admission, errors.Join(failures...)
}
