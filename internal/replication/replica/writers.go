package replica

import "github.com/picoleta/ostraka/internal/replication/history"

// VisitWriters calls visit with the process of each operation in the tentative batches above version. It omits the collectors.
func (r *Replica) VisitWriters(version uint64, visit func(origin uint64)) {
	for index := range r.tail {
		batch := r.tail[index].batch
		for operation := 0; batch.Version > version && operation < len(batch.Operations); operation++ {
			if batch.Operations[operation].Author != history.CollectorAuthor {
				visit(batch.Operations[operation].ID.Origin)
			}
		}
	}
}
