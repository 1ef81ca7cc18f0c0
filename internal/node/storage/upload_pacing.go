package storage

// A small write waits for up to two frames, and a sync costs bandwidth unless its frame is large. So a frame takes
// minUploadShare of uploaded fragments while small writes are frequent, and otherwise maxUploadShare (journal/large-files.md).
const (
	minUploadShare = 512 << 10
	maxUploadShare = 2 << 20
	// smallWriteCost is the bulk volume for each small write below which small writes count as frequent.
	smallWriteCost = 1 << 20
	// maxUploadCredit lets the few small writes that commit an upload pass without effect.
	maxUploadCredit = 2*maxUploadShare + 4*smallWriteCost
)

// uploadCredit is the recent bulk volume in bytes, less smallWriteCost for each small write.
type uploadCredit int

func (c *uploadCredit) observeWrite(size int) {
	if size < bulkSize {
		size = -smallWriteCost
	}
	*c = min(max(*c+uploadCredit(size), 0), maxUploadCredit)
}

// getShare is half the credit, so that a frame's own fragments cannot keep raising its limit.
func (c *uploadCredit) getShare() int { return min(max(int(*c)/2, minUploadShare), maxUploadShare) }

// WaitForUploadCapacity delays an uploaded fragment of size bytes while the pending frame has its share of them. Unlike
// the wait in Write, it can precede the caller's locks, so it delays no other request for the same allocation.
func (s *Store) WaitForUploadCapacity(size int) {
	l := s.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for size >= bulkSize && l.pending.bulkBytes >= l.uploadCredit.getShare() && !l.isStopped {
		l.waitForNextFrame()
	}
}
