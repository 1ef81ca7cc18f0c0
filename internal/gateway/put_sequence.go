package gateway

import (
	"cmp"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/gateway/http1"
)

// ffmpeg reads no response. It rewrites a key, as for each frame of -update 1, on a new connection as soon as it has closed the last.
// Those PUTs overlap at the members, so the first would win. The gateways instead apply them in the order in which they began:
// each runs one at a time, and asks the others after a conflict.

const (
	ffmpegUserAgentPrefix = "Lavf/"
	// minSequenceCount sequences are always retained. A PUT whose sequence was dropped can only get a conflict.
	minSequenceCount = 4096
	// A PUT with a conflict asks again after commitPollInterval while another gateway commits one, for up to maxCommitWait.
	commitPollInterval = 5 * time.Millisecond
	maxCommitWait      = 10 * time.Second
)

var errSupersededPut = &apiError{http.StatusConflict, "OperationAborted", "the same client has begun a later PUT of this key"}

// putSequence orders the PUTs of one client to one key. putSequences.mutex guards it.
type putSequence struct {
	// last is the position of the PUT that began last.
	last      http1.Position
	isRunning bool
	// applied describes the last PUT that this gateway has applied.
	applied engine.ClientWrite
	// changed signals a change of last or isRunning.
	changed wait.Broadcast
}

// putSequences retains finished sequences too, because the next PUT may have arrived before its handler starts.
type putSequences struct {
	mutex     sync.Mutex
	sequences recentMap[cluster.UniqueID, *putSequence]
}

func (r *request) isFromFFmpeg() bool {
	return strings.HasPrefix(r.Header.Get("user-agent"), ffmpegUserAgentPrefix)
}

// getClientHost names the client's machine, also behind a proxy. A forged header can only change which PUTs of its key conflict.
func (r *request) getClientHost() string {
	forwarded, _, _ := strings.Cut(r.Header.Get("x-forwarded-for"), ",")
	address := cmp.Or(strings.TrimSpace(forwarded), r.GetPeerAddress())
	if host, _, err := net.SplitHostPort(address); err == nil {
		return host
	}
	return address
}

func (s *putSequences) joinSequence(r *request, id cluster.UniqueID) *putSequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sequence, isFound := s.sequences.findValue(id)
	if !isFound {
		sequence = new(putSequence)
	}
	s.sequences.setValue(id, sequence, minSequenceCount)
	if !r.Position.IsBefore(sequence.last) {
		sequence.last = r.Position
		sequence.changed.Notify()
	}
	return sequence
}

// waitForTurn returns the last applied PUT once r may run, after which endTurn must follow.
// A PUT stops waiting as soon as it is superseded, or a fast client would fill its bucket's share of the requests.
func (s *putSequences) waitForTurn(r *request, sequence *putSequence) (applied engine.ClientWrite, isSuperseded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !r.Position.IsBefore(sequence.last) {
		if !sequence.isRunning {
			sequence.isRunning = true
			return sequence.applied, false
		}
		changed := sequence.changed.GetChannel()
		s.mutex.Unlock()
		<-changed
		s.mutex.Lock()
	}
	return applied, true
}

func (s *putSequences) endTurn(sequence *putSequence, applied engine.ClientWrite) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sequence.isRunning, sequence.applied = false, applied
	sequence.changed.Notify()
}

func (s *putSequences) setCommitting(sequence *putSequence, isCommitting bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sequence.applied.IsCommitting = isCommitting
}

func (s *putSequences) findLastWrite(id cluster.UniqueID) engine.ClientWrite {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if sequence, isFound := s.sequences.findValue(id); isFound {
		return sequence.applied
	}
	return engine.ClientWrite{}
}

// putInOrder is putPayload without conflicts between the PUTs of one sequence. They still conflict with any other write.
func (s *putSequences) putInOrder(r *request, body *payload, options client.PutOptions) (client.WriteResult, error) {
	id := hashFields(r.getClientHost(), r.accessKey.ID, r.bucket, r.key)
	sequence := s.joinSequence(r, id)
	begun, err := r.getHandle().BeginCall().BeginWrite(r.ctx, r.key)
	if err != nil {
		return client.WriteResult{}, err
	}
	applied, isSuperseded := s.waitForTurn(r, sequence)
	if isSuperseded {
		// The client sends its whole body in any case.
		_, _ = io.Copy(io.Discard, body)
		return client.WriteResult{}, errSupersededPut
	}
	defer func() { s.endTurn(sequence, applied) }()
	verifyBody := options.BeforeCommit
	options.BeforeCommit = func(content *client.Content) error {
		s.setCommitting(sequence, true)
		return verifyBody(content)
	}
	r.findPredecessor = func(allocation cluster.AllocationID, base uint64) (uint64, error) {
		// Two gateways must not wait for each other.
		s.setCommitting(sequence, false)
		defer s.setCommitting(sequence, true)
		return r.findRemotePredecessor(id, allocation, base)
	}
	r.allocation = (*client.Allocation)(begun.RaiseBase(applied))
	result, err := r.putPayload(body, options)
	if err == nil {
		applied = begun.DescribeWrite(result.Version)
	}
	return result, err
}

// findRemotePredecessor returns the last version above base at which another gateway has applied an earlier PUT of the sequence id, or 0.
// No other client's write lies between the two versions, because that PUT would have had a conflict with it.
func (r *request) findRemotePredecessor(id cluster.UniqueID, allocation cluster.AllocationID, base uint64) (version uint64, err error) {
	for deadline := time.Now().Add(maxCommitWait); ; {
		isCommitting := false
		for _, write := range r.getHandle().BeginCall().FetchClientWrites(r.ctx, id) {
			if isCommitting = isCommitting || write.IsCommitting; write.Allocation != allocation || write.Version <= base {
				continue
			}
			if write.EstimatedStartTime.After(r.startTime) {
				return 0, errSupersededPut
			}
			version = max(version, write.Version)
		}
		if version != 0 || !isCommitting || time.Now().After(deadline) || !wait.Sleep(r.ctx, commitPollInterval) {
			return version, nil
		}
	}
}
