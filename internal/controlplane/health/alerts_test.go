package health

import (
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

var repository = os.DirFS("../../..")

// findSubmatches returns the first group of each match of pattern in a file of the repository.
func findSubmatches(t *testing.T, path, pattern string) (values []string) {
	content, err := fs.ReadFile(repository, path)
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(content), -1) {
		values = append(values, match[1])
	}
	return values
}

// listFindingKinds searches the source code, because each package declares its own kinds.
func listFindingKinds(t *testing.T) (kinds []string) {
	paths, err := fs.Glob(repository, "internal/*/*/*.go")
	require.NoError(t, err)
	gatewayPaths, err := fs.Glob(repository, "internal/gateway/*.go")
	require.NoError(t, err)
	for _, path := range append(paths, gatewayPaths...) {
		if !strings.HasSuffix(path, "_test.go") {
			kinds = append(kinds, findSubmatches(t, path, `FindingKind\s+= "([^"]+)"`)...)
		}
	}
	require.Contains(t, kinds, string(findingNodeDown))
	return kinds
}

func TestEachFindingKindIsDocumented(t *testing.T) {
	documented := findSubmatches(t, "docs/operations.md", "(?m)^\\| `(\\w+)` \\| (?:notice|degraded|unavailable)")
	require.ElementsMatch(t, listFindingKinds(t), documented, "the table of findings needs one row for each kind")
}

// statusSource exports one status.
type statusSource struct{ status *api.Status }

func (statusSource) IsReady() bool { return true }

func (s statusSource) WriteMetrics(w monitoring.Writer) { writeStatusMetrics(w, s.status) }

func TestEachFindingFiresAnAlert(t *testing.T) {
	// A rule of this form fires for each positive sample that has the label.
	selectors := findSubmatches(t, "deploy/prometheus/alerts.yml",
		`(?m)expr: max by \(kind\) \(ostraka_cluster_findings\{(\w+="\w+")\}\) > 0$`)
	for _, kind := range listFindingKinds(t) {
		for _, severity := range severities {
			b := &statusBuilder{Status: &api.Status{}}
			b.addFindings(api.Finding{Kind: api.FindingKind(kind), Severity: severity})
			monitor, response := new(monitoring.Monitor), httptest.NewRecorder()
			monitor.SetSource(statusSource{b.finishStatus()})
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil)
			monitor.NewHandler("controller", "").ServeHTTP(response, request)
			pattern := regexp.MustCompile(fmt.Sprintf(`(?m)^ostraka_cluster_findings\{kind=%q,.*\} 1$`, kind))
			sample := pattern.FindString(response.Body.String())
			isFiring := slices.ContainsFunc(selectors, func(selector string) bool { return strings.Contains(sample, selector) })
			assert.True(t, isFiring, "no alert fires for the kind %s with the severity %s", kind, severity)
		}
	}
}

func TestAlertsNameExistingKinds(t *testing.T) {
	selected := findSubmatches(t, "deploy/prometheus/alerts.yml", `kind=~?"([^"]+)"`)
	require.Subset(t, listFindingKinds(t), strings.Split(strings.Join(selected, "|"), "|"))
}
