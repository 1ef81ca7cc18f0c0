package server

import (
	"sync"
	"time"
)

// fileCheckReuseFactor is how many times as long as a check took its result is reused.
// It limits the checks to 1% of a core, because a full node has tens of thousands of segments.
const fileCheckReuseFactor = 100

// fileCheck has the last result of storage.Store.CheckFiles.
type fileCheck struct {
	mutex  sync.Mutex
	err    error
	expiry time.Time
}

func (c *fileCheck) loadResult(checkFiles func() error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if start := time.Now(); start.After(c.expiry) {
		c.err = checkFiles()
		c.expiry = start.Add(min(fileCheckReuseFactor*time.Since(start), diskProbeInterval))
	}
	return c.err
}
