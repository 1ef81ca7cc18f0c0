package server

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/recovery"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// checkBuild decides whether a controller of build own serves a caller. Each needs a common wire version.
// A process of the cluster must also support the cluster version, and a client must be able to coordinate under it.
func checkBuild(s *state.State, own cluster.Build, caller state.ProcessName, build cluster.Build) error {
	subject := fmt.Sprintf("%s %.80q", caller.Role, caller.Name)
	if caller.Role == security.RoleAccessKey {
		subject = "this client"
	}
	if err := state.CheckCommonVersion(subject, build, own); err != nil {
		return err
	}
	version := max(s.Header.ClusterVersion, own.MinVersion)
	if caller.Role == security.RoleAccessKey {
		return state.CheckClientVersion(build, version)
	}
	// A node must be able to show that the version is higher than an outdated state says. Its registration checks again.
	if build.MinVersion > version && !recovery.RaiseVersion.IsPermitted(s) {
		return nil
	}
	return state.CheckClusterVersion(subject, build, version)
}

// checkBuildMayStart precedes the answer after which a process changes its data directory. The state may have lost a raise of the
// cluster version, so an earlier build waits until the running nodes have had time to show that. It cannot wait for the
// verification, which may need that build's own nodes.
func (c *controller) checkBuildMayStart(from caller, name state.ProcessName) error {
	return etcdmember.ReadState(c.mirror, func(s *state.State) error {
		// requireCompatibleBuild may have read a mirror that was behind.
		if err := checkBuild(s, wire.GetBuild(), name, from.build); err != nil {
			return err
		}
		if from.build.MaxVersion < wire.MaxVersion && !recovery.RaiseVersion.IsPermitted(s) {
			c.earlierBuildWaitEnd.CompareAndSwap(nil, new(time.Now().Add(recoveryQuietPeriod)))
			if time.Now().Before(*c.earlierBuildWaitEnd.Load()) {
				return api.NewError(api.ErrUnavailable, "the controllers wait for the nodes to show the cluster version")
			}
		}
		return nil
	})
}

// requireCompatibleBuild refuses an incompatible caller before its request can have an effect.
func (c *controller) requireCompatibleBuild(endpoints http.Handler) http.Handler {
	endpoints = http.StripPrefix(api.PathPrefix, endpoints)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		api.SetBuildHeader(w.Header())
		if err := c.checkCallerBuild(r); err != nil {
			api.WriteError(w, err)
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
	check := func(s *state.State) error {
		return checkBuild(s, wire.GetBuild(), state.ProcessName{Role: peer.Role, Name: peer.Name}, build)
	}
	refusal := etcdmember.ReadState(c.mirror, check)
	if refusal != nil && wire.GetBuild().HasCommonVersion(build) {
		// A mirror that is behind would refuse a process that needs the latest raise.
		refusal = c.mirror.Verify(r.Context(), check)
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
		c.peers.Refusals.AddRefusal(state.ProcessName{Role: peer.Role, Name: peer.Name}, build)
	}
	// The second check names an applicant.
	return cmp.Or(etcdmember.ReadState(c.mirror, check), refusal)
}

// identifyApplicant consumes the body of a join. Only an applicant with the join token may cause a finding.
func (c *controller) identifyApplicant(r *http.Request) (applicant security.Peer, hasToken bool) {
	var request api.JoinRequest
	err := json.NewDecoder(http.MaxBytesReader(nil, r.Body, maxAnonymousRequestBytes)).Decode(&request)
	hasRole := request.Role == security.RoleNode || request.Role == security.RoleGateway
	if err != nil || !hasRole || state.ValidateLabel("name", request.Name) != nil {
		return security.Peer{Role: "process"}, false
	}
	return security.Peer{Role: request.Role, Name: request.Name}, request.Secret.Equals(c.secrets.GetJoinToken(request.Role).Secret)
}
