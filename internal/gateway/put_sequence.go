package gateway

import (
	"cmp"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/engine"
)

// ffmpeg reads no response. It rewrites a key, as for each frame of -update 1, on a new connection as soon as it has closed the last.
// Those PUTs overlap at the members, so the first would win. The gateway instead applies them in the order of their connections.

const (
	ffmpegUserAgentPrefix = "Lavf/"
	// minSequenceCount sequences are always retained. A PUT whose sequence was dropped can only get a conflict.
	minSequenceCount = 4096
)

var errSupersededPut = &apiError{http.StatusConflict, "OperationAborted", "the same client has begun a later PUT of this key"}

type putSequenceID struct{ host, accessKeyID, bucket, key string }

// putSequence orders the PUTs of one client to one key.
type putSequence struct {
	lastConnection atomic.Uint64
	// mutex is held during each PUT.
	mutex sync.Mutex
	// base includes the last PUT that was applied.
	base engine.BaseVersion
}

// putSequences retains finished sequences too, because the next PUT may have arrived before its handler starts.
type putSequences struct {
	mutex           sync.Mutex
	recent, earlier map[putSequenceID]*putSequence
}

func (s *putSequences) joinSequence(r *request) *putSequence {
	host, _, _ := net.SplitHostPort(r.GetPeerAddress())
	id := putSequenceID{host, r.accessKey.ID, strings.Clone(r.bucket), strings.Clone(r.key)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.recent == nil || len(s.recent) >= minSequenceCount {
		s.recent, s.earlier = map[putSequenceID]*putSequence{}, s.recent
	}
	sequence := cmp.Or(s.recent[id], s.earlier[id], new(putSequence))
	s.recent[id] = sequence
	sequence.lastConnection.Store(max(sequence.lastConnection.Load(), r.ConnectionNumber))
	return sequence
}

// putInOrder is putPayload without conflicts between the PUTs of one sequence. They still conflict with any other write.
func (s *putSequences) putInOrder(r *request, body *payload, options client.PutOptions) (client.WriteResult, error) {
	sequence := s.joinSequence(r)
	begun, err := (*engine.Handle)(r.allocation).BeginCall().BeginWrite(r.ctx, r.key)
	if err != nil {
		return client.WriteResult{}, err
	}
	sequence.mutex.Lock()
	defer sequence.mutex.Unlock()
	if r.ConnectionNumber < sequence.lastConnection.Load() {
		// The client sends its whole body in any case.
		_, _ = io.Copy(io.Discard, body)
		return client.WriteResult{}, errSupersededPut
	}
	r.allocation = (*client.Allocation)(begun.RaiseBase(sequence.base))
	result, err := r.putPayload(body, options)
	if err == nil {
		sequence.base = begun.MakeBaseAt(result.Version)
	}
	return result, err
}
