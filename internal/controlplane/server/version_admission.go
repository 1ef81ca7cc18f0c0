package server

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// checkBuild decides whether a controller of build own serves a caller. A client only needs a common wire version,
// because nobody knows all clients. A process of the cluster must also support the cluster version.
func (s *state) checkBuild(own cluster.Build, caller processName, build cluster.Build) error {
	subject := fmt.Sprintf("%s %.80q", caller.role, caller.name)
	if caller.role == security.RoleAccessKey {
		subject = "this client"
	}
	if err := checkCommonVersion(subject, build, own); err != nil {
		return err
	}
	version := max(s.header.ClusterVersion, own.MinVersion)
	// A node must be able to show that the version is higher than an outdated state says. Its registration checks again.
	mayBeSupported := build.MinVersion > version && s.mayBeOutdated()
	if caller.role == security.RoleAccessKey || mayBeSupported {
		return nil
	}
	return checkClusterVersion(subject, build, version)
}

func checkCommonVersion(subject string, build, own cluster.Build) error {
	if own.HasCommonVersion(build) {
		return nil
	}
	return api.NewError(api.ErrIncompatible, "%s is release %s, and the controller that it has called is release %s; upgrade the older one",
		subject, build, own)
}

// requireCompatibleBuild refuses an incompatible caller before its request can have an effect.
func (c *controller) requireCompatibleBuild(endpoints http.Handler) http.Handler {
	endpoints = http.StripPrefix(api.PathPrefix, endpoints)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		api.SetBuildHeader(w.Header())
		if err := c.checkCallerBuild(r); err != nil {
			writeError(w, err)
			return
		}
		endpoints.ServeHTTP(w, r)
	})
}

func (c *controller) checkCallerBuild(r *http.Request) error {
	build, err := api.ParseBuildHeader(r.Header)
	if err != nil {
		return err
	}
	peer, err := getConnection(r.Context()).identifyPeer(c.credentials, r)
	if err != nil {
		return api.NewError(api.ErrPermission, "%v", err)
	}
	check := func(s *state) error { return s.checkBuild(wire.GetBuild(), processName{peer.Role, peer.Name}, build) }
	refusal := readState(c.mirror, check)
	if refusal != nil && wire.GetBuild().HasCommonVersion(build) {
		// A mirror that is behind would refuse a process that needs the latest raise.
		refusal = c.mirror.verify(r.Context(), check)
	}
	if !errors.Is(refusal, api.ErrIncompatible) {
		return refusal
	}
	_, err = c.authenticatePeer(peer)
	isAuthentic := err == nil
	if peer.Role == "" {
		peer, isAuthentic = c.identifyApplicant(r)
	}
	if isAuthentic {
		c.peers.refusals.addRefusal(processName{peer.Role, peer.Name}, build)
	}
	// The second check names an applicant.
	return cmp.Or(readState(c.mirror, check), refusal)
}

// identifyApplicant consumes the body of a join. Only an applicant with the join token may cause a finding.
func (c *controller) identifyApplicant(r *http.Request) (applicant security.Peer, hasToken bool) {
	var request api.JoinRequest
	err := json.NewDecoder(http.MaxBytesReader(nil, r.Body, maxAnonymousRequestBytes)).Decode(&request)
	hasRole := request.Role == security.RoleNode || request.Role == security.RoleGateway
	if err != nil || !hasRole || validateLabel("name", request.Name) != nil {
		return security.Peer{Role: "process"}, false
	}
	return security.Peer{Role: request.Role, Name: request.Name}, request.Secret.Equals(c.secrets.GetJoinToken(request.Role).Secret)
}

// requireCompatiblePeer keeps an incompatible controller from starting etcd, and from rejoining.
func (p *peerPort) requireCompatiblePeer(serve http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		api.SetBuildHeader(w.Header())
		build, err := api.ParseBuildHeader(r.Header)
		if err != nil {
			writeError(w, err)
			return
		}
		// A controller without a state cannot tell that a peer is too new.
		version := max(wire.MinVersion, cmp.Or(p.positions.load().ClusterVersion, min(build.MinVersion, wire.MaxVersion)))
		caller := processName{security.RoleController, r.TLS.PeerCertificates[0].Subject.CommonName}
		err = cmp.Or(checkCommonVersion(caller.String(), build, wire.GetBuild()), checkClusterVersion(caller.String(), build, version))
		if err != nil {
			p.refusals.addRefusal(caller, build)
			writeError(w, err)
			return
		}
		serve.ServeHTTP(w, r)
	})
}

// checkPeerBuilds precedes any write to the data directory. It returns api.ErrIncompatible if no controller has accepted
// this one, and those that have refused it leave it no majority.
func checkPeerBuilds(ctx context.Context, config *Config, credentials *security.Credentials) (hasPeerWithState bool, err error) {
	transport := &http.Transport{TLSClientConfig: credentials.NewControllerClientConfig(), DisableKeepAlives: true}
	p := &peerPort{config: config, positions: new(positionFile), client: &http.Client{Transport: transport}}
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
