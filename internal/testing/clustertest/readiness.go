package clustertest

import (
	"net/http"
	"time"

	"github.com/stretchr/testify/require"
)

// WaitReady returns once /readyz of each named process succeeds. Start returns earlier: a node listens before it has registered.
// Unlike WaitHealthy, it needs no repair.
func (c *Cluster) WaitReady(names ...string) {
	c.t.Helper()
	httpClient := &http.Client{Timeout: 10 * time.Second}
	for _, name := range names {
		request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, "http://"+c.GetProcess(name).MetricsAddress+"/readyz", nil)
		require.NoError(c.t, err)
		require.Eventually(c.t, func() bool {
			response, err := httpClient.Do(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}, ConvergenceTimeout, 20*time.Millisecond, "%s is not ready", name)
	}
}
