package deployment

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSystemdUnitsHaveOwnUsersAndAlwaysRestart(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("../../deploy/systemd/*.service")
	require.NoError(t, err)
	require.Len(t, paths, 4)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		role := regexp.MustCompile(`ostraka-(\w+)`).FindStringSubmatch(filepath.Base(path))[1]
		expected := []string{"User=ostraka-" + role, "UMask=0077", "Restart=always", "StartLimitIntervalSec=0"}
		require.Subset(t, strings.Split(string(content), "\n"), expected, path)
	}
}

// systemd never repeats a start whose requirement, assertion or condition has failed.
func TestNodeUnitRepeatsItsStartUntilItsDiskIsMounted(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile("../../deploy/systemd/ostraka-node@.service")
	require.NoError(t, err)
	require.NotRegexp(t, `(?m)^(Requires|Requisite|BindsTo|Assert|Condition)`, string(content))
	require.Contains(t, string(content), "\nExecStartPre=+mountpoint /mnt/%i\n")
}

func TestGatewayUnitEndsNoRunningTransfer(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile("../../deploy/systemd/ostraka-gateway.service")
	require.NoError(t, err)
	require.Contains(t, string(content), "\nTimeoutStopSec=infinity\n")
}
