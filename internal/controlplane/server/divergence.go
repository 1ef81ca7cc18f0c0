package server

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// A majority that starts on old disks issues Raft's terms and indexes again. Raft would take the log of a controller that was absent
// meanwhile for a part of the new one, and then diverge or panic. So two controllers compare their histories before they
// exchange a message of Raft, and again with each position. One that conflicts with a majority rejoins it.

var errDiverged = errors.New("the other controllers have gone on without changes that this one has applied")

// logIdentity is what a controller asks the others to judge.
type logIdentity struct {
	// History is the position of its mirror.
	History  api.HistoryPosition `json:"history,omitzero"`
	MemberID uint64              `json:"member_id,omitempty"`
}

// peerReply is the part of an answer that describes the running process, and its verdict on the caller's logIdentity.
type peerReply struct {
	ProcessID string `json:"process_id"`
	// IsRunning means that etcd has started.
	IsRunning    bool `json:"is_running,omitempty"`
	LacksHistory bool `json:"lacks_history,omitempty"`
	IsRemoved    bool `json:"is_removed,omitempty"`
	// StartTerm is state.startTerm.
	StartTerm uint64 `json:"start_term,omitempty"`
}

func (p *peerPort) servePositions(w http.ResponseWriter, r *http.Request) {
	reply := peerReply{ProcessID: p.processID}
	var caller logIdentity
	if member := p.member.Load(); member != nil && json.Unmarshal([]byte(r.URL.Query().Get(identityParameter)), &caller) == nil {
		reply.IsRunning, reply.LacksHistory = true, p.lacksHistory(r.Context(), caller.History)
		reply.IsRemoved = member.etcd.Server.IsIDRemoved(caller.MemberID)
	}
	if m := p.mirror.Load(); m != nil {
		reply.StartTerm = readState(m, func(s *state) uint64 { return s.startTerm })
	}
	answer := p.positions.load()
	answer.Reply = reply
	writeJSON(w, http.StatusOK, answer)
}

// lacksHistory reports whether this controller will never include position, which another has applied. It is false in doubt.
func (p *peerPort) lacksHistory(ctx context.Context, position api.HistoryPosition) bool {
	m := p.mirror.Load()
	isLacking := func(s *state) bool { return s.revision != 0 && !s.includesPosition(position) }
	if m == nil || !readState(m, isLacking) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, positionsTimeout/2)
	defer cancel()
	isBranchClosed := readState(m, func(s *state) bool { return s.branches[position.Branch] != nil })
	isFinal := isBranchClosed || (m.member.checkQuorum() == nil && m.synchronize(ctx) == nil)
	return isFinal && readState(m, isLacking)
}

// isVoter is false for an answer of a release that does not compare histories.
func (p positions) isVoter() bool { return p.Reply.IsRunning && !p.IsRejoining }

// hasConflict takes an answer of the same generation. own must have been loaded before that was requested.
func (p *peerPort) hasConflict(ctx context.Context, own positions, name string, answer positions) bool {
	return answer.isVoter() && (answer.Position < own.Witnessed[name] || answer.Reply.LacksHistory || p.lacksHistory(ctx, answer.History))
}

// checkDivergence returns errDiverged if a majority conflicts with this controller. It also updates isDisputed.
func (p *peerPort) checkDivergence(ctx context.Context, own positions, answers map[string]positions) error {
	conflictCount, agreementCount := 0, 0
	for name, answer := range answers {
		if p.hasConflict(ctx, own, name, answer) {
			conflictCount++
		} else if answer.isVoter() {
			agreementCount++
		}
	}
	p.isDisputed.Store(conflictCount > agreementCount)
	if conflictCount > len(p.config.Peers)/2 {
		return errDiverged
	}
	return nil
}

// serveEtcd passes messages of Raft only from a controller that had no conflict with this one when the connection began.
func (p *peerPort) serveEtcd(member *etcdMember, w http.ResponseWriter, r *http.Request) {
	name := r.TLS.PeerCertificates[0].Subject.CommonName
	if isCompared := getComparisonFlag(r.Context()); !isCompared.Load() && strings.HasPrefix(r.URL.Path, rafthttp.RaftPrefix) {
		own := p.positions.load()
		answer, err := p.fetchPosition(r.Context(), name, rejoinTimeout)
		if err != nil || answer.Generation != own.Generation || p.hasConflict(r.Context(), own, name, answer) {
			http.Error(w, "the caller's Raft log may have diverged from this controller's", http.StatusServiceUnavailable)
			return
		}
		isCompared.Store(true)
	}
	if r.URL.Path == rafthttp.RaftSnapshotPrefix && p.isPeerDamaged(r.Context(), name) {
		http.Error(w, "the caller's database is damaged", http.StatusServiceUnavailable)
		return
	}
	member.peerHandler.ServeHTTP(w, r)
}
