package gateway

import (
	"cmp"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/gateway/http1"
)

// ffmpeg reads no response. It rewrites a key, as for each frame of -update 1, on a new connection as soon as it has closed the last.
// Those PUTs overlap at the members, so the first would win. The gateway instead applies them in the order in which they began.

const (
	ffmpegUserAgentPrefix = "Lavf/"
	// minSequenceCount sequences are always retained. A PUT whose sequence was dropped can only get a conflict.
	minSequenceCount = 4096
)

var errSupersededPut = &apiError{http.StatusConflict, "OperationAborted", "the same client has begun a later PUT of this key"}

type putSequenceID struct{ host, accessKeyID, bucket, key string }

// putSequence orders the PUTs of one client to one key.
type putSequence struct {
	// last is the position of the PUT that began last. putSequences.mutex guards it.
	last http1.Position
	// mutex is held during each PUT.
	mutex sync.Mutex
	// base includes the last PUT that was applied.
	base engine.BaseVersion
}

// putSequences retains finished sequences too, because the next PUT may have arrived before its handler starts.
type putSequences struct {
	mutex     sync.Mutex
	sequences recentMap[putSequenceID, *putSequence]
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

func (s *putSequences) joinSequence(r *request) *putSequence {
	id := putSequenceID{strings.Clone(r.getClientHost()), r.accessKey.ID, strings.Clone(r.bucket), strings.Clone(r.key)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sequence, isFound := s.sequences.findValue(id)
	if !isFound {
		sequence = new(putSequence)
	}
	s.sequences.setValue(id, sequence, minSequenceCount)
	if !r.Position.IsBefore(sequence.last) {
		sequence.last = r.Position
	}
	return sequence
}

func (s *putSequences) isSuperseded(r *request, sequence *putSequence) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return r.Position.IsBefore(sequence.last)
}

// putInOrder is putPayload without conflicts between the PUTs of one sequence. They still conflict with any other write.
func (s *putSequences) putInOrder(r *request, body *payload, options client.PutOptions) (client.WriteResult, error) {
	sequence := s.joinSequence(r)
	begun, err := r.getHandle().BeginCall().BeginWrite(r.ctx, r.key)
	if err != nil {
		return client.WriteResult{}, err
	}
	sequence.mutex.Lock()
	defer sequence.mutex.Unlock()
	if s.isSuperseded(r, sequence) {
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
