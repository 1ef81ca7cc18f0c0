package etcdmember

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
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
	// HasLostState means that the controller cannot vote before others have admitted it.
	HasLostState bool `json:"has_lost_state,omitempty"`
	// StartTerm is state.StartTerm.
	StartTerm uint64 `json:"start_term,omitempty"`
}

func (p *PeerPort) servePositions(w http.ResponseWriter, r *http.Request) {
	reply := peerReply{ProcessID: p.processID, HasLostState: p.hasLostState.Load()}
	var caller logIdentity
	if member := p.member.Load(); member != nil && json.Unmarshal([]byte(r.URL.Query().Get(identityParameter)), &caller) == nil {
		reply.IsRunning, reply.LacksHistory = true, p.lacksHistory(r.Context(), caller.History)
		reply.IsRemoved = member.Etcd.Server.IsIDRemoved(caller.MemberID)
	}
	if m := p.mirror.Load(); m != nil {
		reply.StartTerm = ReadState(m, func(s *state.State) uint64 { return s.StartTerm })
	}
	answer := p.Positions.Load()
	answer.Reply = reply
	api.WriteJSON(w, http.StatusOK, answer)
}

// lacksHistory reports whether this controller will never include position, which another has applied. It is false in doubt.
func (p *PeerPort) lacksHistory(ctx context.Context, position api.HistoryPosition) bool {
	m := p.mirror.Load()
	isLacking := func(s *state.State) bool { return s.Revision != 0 && !s.IncludesPosition(position) }
	if m == nil || !ReadState(m, isLacking) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, positionsTimeout/2)
	defer cancel()
	isBranchClosed := ReadState(m, func(s *state.State) bool { return s.Branches[position.Branch] != nil })
	isFinal := isBranchClosed || (m.Member.checkQuorum() == nil && m.Synchronize(ctx) == nil)
	return isFinal && ReadState(m, isLacking)
}

// IsVoter is false for an answer of a release that does not compare histories.
func (p Positions) isVoter() bool { return p.Reply.IsRunning && !p.IsRejoining }

// HasConflict takes an answer of the same generation. own must have been loaded before that was requested.
func (p *PeerPort) hasConflict(ctx context.Context, own Positions, name string, answer Positions) bool {
	return answer.isVoter() && (answer.Position < own.Observed[name] || answer.Reply.LacksHistory || p.lacksHistory(ctx, answer.History))
}

// checkDivergence returns errDiverged if a majority conflicts with this controller. It also updates isDisputed.
func (p *PeerPort) checkDivergence(ctx context.Context, own Positions, answers map[string]Positions) error {
	conflictCount, agreementCount := 0, 0
	for name, answer := range answers {
		if p.hasConflict(ctx, own, name, answer) {
			conflictCount++
		} else if answer.isVoter() {
			agreementCount++
		}
	}
	p.isDisputed.Store(conflictCount > agreementCount)
	if conflictCount > len(p.Config.Peers)/2 {
		return errDiverged
	}
	return nil
}

// serveEtcd passes messages of Raft only from a controller that had no conflict with this one when the connection began.
func (p *PeerPort) serveEtcd(member *Member, w http.ResponseWriter, r *http.Request) {
	name := r.TLS.PeerCertificates[0].Subject.CommonName
	if isCompared := getComparisonFlag(r.Context()); !isCompared.Load() && strings.HasPrefix(r.URL.Path, rafthttp.RaftPrefix) {
		own := p.Positions.Load()
		answer, err := p.fetchPosition(r.Context(), name, rejoinTimeout)
		if err != nil || answer.Generation != own.Generation || p.hasConflict(r.Context(), own, name, answer) {
			refuseRequest(w, r, "the caller's Raft log may have diverged from this controller's")
			return
		}
		isCompared.Store(true)
	}
	if r.URL.Path == rafthttp.RaftSnapshotPrefix && p.isPeerDamaged(r.Context(), name) {
		refuseRequest(w, r, "the caller's database is damaged")
		return
	}
	member.peerHandler.ServeHTTP(w, r)
}
