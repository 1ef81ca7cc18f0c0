package localfs

import (
	"sync"
	"time"
)

// searchReuseFactor limits the searches to a tenth of a command's time.
const searchReuseFactor = 9

// WriterIndex finds writers on any filesystem, by a search of the processes that this account may inspect.
// A search takes milliseconds, so the targets of a command share each for a while. The zero value is ready.
type WriterIndex struct {
	mutex     sync.Mutex
	paths     map[string]bool
	expiresAt time.Time
}

func (w *WriterIndex) hasWriter(path string) bool {
	resolved, _ := ResolveDirectory(path)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if startedAt := time.Now(); startedAt.After(w.expiresAt) {
		w.paths = listWritablePaths()
		w.expiresAt = time.Now().Add(searchReuseFactor * time.Since(startedAt))
	}
	return w.paths[resolved]
}
