package coordinator

import (
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A frame is a file of one staged stripe. The first K members that its lookup asks add their fragments to their answers. The read
// does not wait for those: the fetch of the stripe adopts the requests, with its own hedges. See journal/frames-in-two-rounds.md.
const (
	// maxBufferedFrames bounds the memory of frames that nobody fetches, and the bytes that delay other foreground replies.
	maxBufferedFrames = 16
	frameLifetime     = time.Second
	// While fragments take longer than maxFrameDelay plus frameRoundCount reads, one round is a small part of an open.
	maxFrameDelay   = 100 * time.Millisecond
	frameRoundCount = 4
	// Beyond maxPeriodFrames in one framePeriod the process is bound by bytes, and the bulk connections need a sixth less CPU time.
	maxPeriodFrames = 32
	framePeriod     = 50 * time.Millisecond
)

// FrameBuffer passes the fragments of lookups to FetchStripe. It is safe for concurrent use.
type FrameBuffer struct {
	// Latencies must be set before the first use.
	Latencies *MemberLatencies

	mutex sync.Mutex
	// readCount is the number of reads that may add to frames.
	readCount int
	frames    []*frameReplies
	// periodFrameCount frames were added in the period that ends at periodEnd.
	periodFrameCount int
	periodEnd        time.Duration
}

// frameReplies has the requests of one read that asked for a fragment.
type frameReplies struct {
	// blob and expiresAt belong to the FrameBuffer.
	blob      cluster.UniqueID
	expiresAt time.Duration

	mutex sync.Mutex
	// asked omits the members whose requests have failed.
	asked   cluster.SlotSet
	replies [cluster.MemberCount]frameReply
	// adopt, unless nil, receives the further replies.
	adopt func(cluster.Slot, frameReply)
}

type frameReply struct {
	node            cluster.NodeID
	sentAt, endedAt time.Duration
	hasEnded        bool
	fragment        []byte
}

// beginRead returns nil if the read should ask for no fragment. Otherwise endRead must follow.
func (b *FrameBuffer) beginRead(now time.Duration) *frameReplies {
	if b == nil || b.Latencies.getTypicalLatency() > maxFrameDelay+frameRoundCount*b.Latencies.getReadLatency() {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.frames = slices.DeleteFunc(b.frames, func(frame *frameReplies) bool { return frame.expiresAt <= now })
	if now >= b.periodEnd {
		b.periodFrameCount, b.periodEnd = 0, now+framePeriod
	}
	if b.readCount+len(b.frames) >= maxBufferedFrames || b.periodFrameCount >= maxPeriodFrames {
		return nil
	}
	b.readCount++
	return new(frameReplies)
}

// endRead sets result.HasFrame if it keeps frame.
func (b *FrameBuffer) endRead(frame *frameReplies, result *ReadResult, cachedBlob cluster.UniqueID, now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.readCount--
	if result == nil {
		return
	}
	if blob, isFrame := result.Answer.GetFrameBlob(); isFrame && blob.ID != cachedBlob {
		frame.blob, frame.expiresAt, result.HasFrame = blob.ID, now+frameLifetime, true
		b.frames = append(b.frames, frame)
		b.periodFrameCount++
	}
}

// takeFrame returns nil unless a read has asked for the fragments of blob.
func (b *FrameBuffer) takeFrame(blob cluster.UniqueID) *frameReplies {
	if b == nil {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := slices.IndexFunc(b.frames, func(frame *frameReplies) bool { return frame.blob == blob })
	if index < 0 {
		return nil
	}
	frame := b.frames[index]
	b.frames = slices.Delete(b.frames, index, index+1)
	return frame
}

// addRequest reports whether a request that is sent now should ask for the member's fragment. A nil frame asks for none.
func (f *frameReplies) addRequest(slot cluster.Slot, node cluster.NodeID, now time.Duration) bool {
	if f == nil {
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.asked.Count() == cluster.DataCount || f.replies[slot].node != 0 {
		return false
	}
	f.asked.Add(slot)
	f.replies[slot] = frameReply{node: node, sentAt: now}
	return true
}

func (f *frameReplies) addReply(slot cluster.Slot, reply *wire.ReadReply, err error, now time.Duration) {
	f.mutex.Lock()
	if f.replies[slot].hasEnded, f.replies[slot].endedAt = true, now; wire.GetReplyError(reply.Status, err) == nil {
		f.replies[slot].fragment = reply.Fragment
	} else {
		f.asked.Remove(slot)
	}
	added, adopt := f.replies[slot], f.adopt
	f.mutex.Unlock()
	if adopt != nil {
		adopt(slot, added)
	}
}

// adoptFrame makes the requests of frame those of the stripe's sources. It requires the mutex, and precedes all other requests.
func (f *stripeFetch) adoptFrame(frame *frameReplies) {
	var adopted [cluster.MemberCount]*fragmentSource
	frame.mutex.Lock()
	defer frame.mutex.Unlock()
	for _, source := range f.sources {
		if reply := frame.replies[source.Slot]; frame.asked.Has(source.Slot) && reply.node == source.Node {
			adopted[source.Slot] = source
			source.isAsked, source.isPending, source.wasSent, source.askedAt, source.sentAt = true, true, true, reply.sentAt, reply.sentAt
			if reply.hasEnded {
				f.handleFrameReply(source, reply)
			}
		}
	}
	frame.adopt = func(slot cluster.Slot, reply frameReply) {
		f.mutex.Lock()
		defer f.endEvent()
		if adopted[slot] != nil {
			f.handleFrameReply(adopted[slot], reply)
		}
	}
}

// handleFrameReply lets the stripe ask a member again that sent no fragment of its blob, as one below version 5 does.
func (f *stripeFetch) handleFrameReply(source *fragmentSource, reply frameReply) {
	isDelivered := f.verifyReply(wire.FragmentAddress{Blob: f.request.Blob, Slot: source.Slot}, &reply.fragment)
	source.isPending, source.isAsked, source.wasSent = false, isDelivered, isDelivered
	f.recordReply(source, isDelivered, reply.endedAt)
	if isDelivered {
		f.addFragment(source.Slot, reply.fragment, nil, reply.endedAt)
	}
}
