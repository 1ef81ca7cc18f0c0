package replica

import (
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// ConcurrentReader answers a read without the replica's lock.
// It reads the live store, so the replica must not commit, install or erase anything meanwhile.
type ConcurrentReader struct{ copied Replica }

// NewConcurrentReader requires the replica's lock.
func (r *Replica) NewConcurrentReader() *ConcurrentReader {
	return &ConcurrentReader{Replica{
		store: &switchableStore{r.store.GetCachedView()}, allocation: r.allocation, header: r.header,
		isTruncated: r.isTruncated, isReadOnly: true,
	}}
}

// TryFinishRead is FinishRead. It leaves reply unchanged after a cache miss, and after a finding that only the replica can record.
func (c *ConcurrentReader) TryFinishRead(request *wire.Read, reply *wire.ReadReply) (isCached, isFinished bool) {
	original := *reply
	var err error
	isCached = kv.TryCached(func() { err = c.copied.FinishRead(request, reply) })
	if isFinished = isCached && err == nil && !c.copied.isTruncated; !isFinished {
		*reply = original
	}
	return isCached, isFinished
}
