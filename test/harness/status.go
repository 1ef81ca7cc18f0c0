package harness

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/tools/devcluster"
)

// ListSubjects returns the subjects of the findings of kind.
func ListSubjects(status *client.Status, kind client.FindingKind) (subjects []string) {
	for _, finding := range status.Findings {
		if finding.Kind == kind {
			subjects = append(subjects, finding.Subject)
		}
	}
	return subjects
}

// WaitForSubjects returns the first status whose findings of kind have exactly the expected subjects.
func WaitForSubjects(t *testing.T, c *clustertest.Cluster, kind client.FindingKind, expected ...string) (status *client.Status) {
	t.Helper()
	connection := c.NewClient()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		var err error
		status, err = connection.GetStatus(t.Context())
		require.NoError(collect, err)
		require.ElementsMatch(collect, expected, ListSubjects(status, kind), "%v", status.Findings)
	}, clustertest.ConvergenceTimeout, 2*PollInterval)
	return status
}

// SendRequest returns status 0 and the error's text if there is no response.
func SendRequest(method, url, token, body string) (status int, responseBody string) {
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(content)
}

// FetchMonitoring requests path from the process's monitoring port.
func FetchMonitoring(process *devcluster.Process, path string) (status int, body string) {
	return SendRequest(http.MethodGet, "http://"+process.MetricsAddress+path, "", "")
}

// WaitForReadiness polls /readyz until it returns expectedStatus.
func WaitForReadiness(t *testing.T, process *devcluster.Process, expectedStatus int) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		status, body := FetchMonitoring(process, "/readyz")
		require.Equal(collect, expectedStatus, status, "%s: %s", process.Name, body)
	}, clustertest.ConvergenceTimeout, PollInterval/5)
}
