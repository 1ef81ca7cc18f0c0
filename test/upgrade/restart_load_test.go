package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
	"github.com/picoleta/ostraka/test/harness"
)

const (
	restartedAllocation = "rolling"
	// requestInterval leaves CPU for the restarts on a machine with 2 cores.
	requestInterval = 10 * time.Millisecond
)

// newBalancedFrontend acts as a load balancer without retries: it takes the first gateway from firstIndex whose /readyz succeeds.
func newBalancedFrontend(t *testing.T, c *clustertest.Cluster, firstIndex int) harness.Frontend {
	frontends := []harness.Frontend{harness.NewS3Frontend(t, c, restartedAllocation, 0), harness.NewS3Frontend(t, c, restartedAllocation, 1)}
	first := c.GetProcess(fmt.Sprint("gateway-", firstIndex))
	selectFrontend := func() harness.Frontend {
		if status, _ := harness.FetchMonitoring(first, "/readyz"); status == http.StatusOK {
			return frontends[firstIndex]
		}
		return frontends[1-firstIndex]
	}
	return harness.Frontend{
		Name: fmt.Sprint("balanced-", firstIndex),
		Put: func(path string, content []byte, ifAbsent bool) error {
			return selectFrontend().Put(path, content, ifAbsent)
		},
		Get: func(path string) ([]byte, error) { return selectFrontend().Get(path) },
	}
}

// restartLoad repeats steps, each in its own goroutine, and fails the test at the first error.
type restartLoad struct {
	t       *testing.T
	ctx     context.Context
	cancel  func()
	workers sync.WaitGroup
	counts  []*atomic.Int64
	// files maps each path to its last acknowledged content.
	files sync.Map
}

func newRestartLoad(t *testing.T) *restartLoad {
	ctx, cancel := context.WithCancel(t.Context())
	return &restartLoad{t: t, ctx: ctx, cancel: cancel}
}

func (l *restartLoad) startWorker(name string, interval time.Duration, runStep func(index int64) error) {
	count := new(atomic.Int64)
	l.counts = append(l.counts, count)
	l.workers.Go(func() {
		for ; l.ctx.Err() == nil && assert.NoError(l.t, runStep(count.Load()), name); count.Add(1) {
			time.Sleep(interval)
		}
	})
}

func (l *restartLoad) startWriter(f harness.Frontend, size int64, interval time.Duration) {
	name := fmt.Sprint(f.Name, "-", size)
	l.startWorker(name, interval, func(index int64) error {
		path, content := fmt.Sprint(name, "/", index%16), harness.MakeContent(fmt.Sprint(name, index), size)
		if err := f.Put(path, content, false); err != nil {
			return err
		}
		l.files.Store(path, content)
		actual, err := f.Get(path)
		if err == nil && !bytes.Equal(content, actual) {
			return fmt.Errorf("%s differs from write %d", path, index)
		}
		return err
	})
}

// waitForProgress returns once every worker has finished another step.
func (l *restartLoad) waitForProgress() {
	for _, count := range l.counts {
		start := count.Load()
		require.Eventually(l.t, func() bool { return count.Load() > start || l.t.Failed() }, clustertest.ConvergenceTimeout, requestInterval)
	}
	require.False(l.t, l.t.Failed())
}

// startRestartLoad writes and reads through two gateways and the Go client, and creates allocations.
func startRestartLoad(t *testing.T, c *clustertest.Cluster) *restartLoad {
	harness.CreateAllocation(t, c, restartedAllocation)
	for _, name := range c.GetManifest().GetNames(devcluster.RoleGateway) {
		harness.WaitForReadiness(t, c.GetProcess(name), http.StatusOK)
	}
	load := newRestartLoad(t)
	for _, f := range []harness.Frontend{newBalancedFrontend(t, c, 0), newBalancedFrontend(t, c, 1),
		harness.NewGoFrontend(t, c, restartedAllocation)} {
		load.startWriter(f, harness.InlineSize, requestInterval)
		load.startWriter(f, harness.StagedSize/8, 10*requestInterval)
	}
	admin := c.NewClient()
	load.startWorker("catalog", 5*requestInterval, func(index int64) error {
		_, err := admin.CreateAllocation(t.Context(), fmt.Sprint("created-", index))
		return err
	})
	return load
}

func (l *restartLoad) stop() {
	l.cancel()
	l.workers.Wait()
}

func (l *restartLoad) getFiles() map[string][]byte {
	files := map[string][]byte{}
	for path, content := range l.files.Range {
		files[path.(string)] = content.([]byte)
	}
	return files
}
