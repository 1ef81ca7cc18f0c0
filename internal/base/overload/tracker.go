package overload

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// reportLifetime exceeds the longest interval between a paced client's calls.
	reportLifetime = 12 * time.Second
	// typicalLifetime bounds the cost of GetTypicalReport for a client with hundreds of peers.
	typicalLifetime = 5 * time.Millisecond
)

// Tracker has the last reports of the servers that K identifies. It is safe for concurrent use.
// The zero value is ready, and a nil Tracker answers as if no server had reported any load.
type Tracker[K comparable] struct {
	shared sharedState
	peers  sync.Map // K to *Peer
}

// sharedState is the part of a Tracker that its peers use.
type sharedState struct {
	// loadedUntil is the expiry of the last report that was not zero.
	loadedUntil atomic.Int64

	mutex     sync.Mutex
	peers     []*Peer
	codes     []Code
	typical   Report
	typicalAt time.Duration
}

// Peer has the last report of one server.
type Peer struct {
	shared *sharedState
	// state is the expiry in milliseconds, followed by the Code.
	state atomic.Int64
}

// GetPeer creates the peer if necessary.
func (t *Tracker[K]) GetPeer(key K) *Peer {
	stored, isLoaded := t.peers.Load(key)
	if !isLoaded {
		if stored, isLoaded = t.peers.LoadOrStore(key, &Peer{shared: &t.shared}); !isLoaded {
			t.shared.mutex.Lock()
			defer t.shared.mutex.Unlock()
			t.shared.peers = append(t.shared.peers, stored.(*Peer))
		}
	}
	return stored.(*Peer)
}

// HasLoad reports whether any report is not zero. It is cheaper than the other queries.
func (t *Tracker[K]) HasLoad(now time.Duration) bool { return t != nil && t.shared.hasLoad(now) }

func (s *sharedState) hasLoad(now time.Duration) bool { return int64(now) < s.loadedUntil.Load() }

// GetRankedReport returns the delay and the interval that rank of the servers reach or exceed.
func (t *Tracker[K]) GetRankedReport(keys []K, rank int, now time.Duration) Report {
	if !t.HasLoad(now) {
		return Report{}
	}
	codes := make([]Code, 0, 16)
	for _, key := range keys {
		code, _ := t.GetPeer(key).getCode(now)
		codes = append(codes, code)
	}
	return findRankedReport(codes, rank)
}

// GetTypicalReport returns the load that at least half of the servers with a recent report have.
func (t *Tracker[K]) GetTypicalReport(now time.Duration) Report {
	if !t.HasLoad(now) {
		return Report{}
	}
	s := &t.shared
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now-s.typicalAt >= typicalLifetime {
		s.codes = s.codes[:0]
		for _, peer := range s.peers {
			if code, isRecent := peer.getCode(now); isRecent {
				s.codes = append(s.codes, code)
			}
		}
		s.typical, s.typicalAt = findRankedReport(s.codes, max((len(s.codes)+1)/2, 1)), now
	}
	return s.typical
}

// RecordReport takes the code of each reply.
func (p *Peer) RecordReport(code Code, now time.Duration) {
	expiry := now + reportLifetime
	p.state.Store(expiry.Milliseconds()<<8 | int64(code))
	if code != 0 {
		p.shared.loadedUntil.Store(int64(expiry))
	}
}

// GetReport returns zero if the last report has expired.
func (p *Peer) GetReport(now time.Duration) Report {
	code, _ := p.getCode(now)
	return code.Decode()
}

func (p *Peer) getCode(now time.Duration) (code Code, isRecent bool) {
	if state := p.state.Load(); now.Milliseconds() < state>>8 {
		return Code(state), true
	}
	return 0, false
}
