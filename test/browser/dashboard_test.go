package browser

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestDashboardInChromium(t *testing.T) {
	chromium, err := exec.LookPath(cmp.Or(os.Getenv("CHROMIUM"), "chromium"))
	if err == nil {
		err = exec.Command("node", "--eval", `require.resolve("playwright-core")`).Run()
	}
	if err != nil {
		message := fmt.Sprintf("Chromium, Node.js or playwright-core is missing; run scripts/install-browser-tools.sh: %v", err)
		require.Empty(t, os.Getenv("OSTRAKA_REQUIRE_BROWSER"), message)
		t.Skip(message)
	}
	c := clustertest.Start(t, clustertest.Options{})
	command := exec.CommandContext(t.Context(), "node", "dashboard.test.js")
	command.Env = c.NewCommand().Env
	command.Env = append(command.Env, "HOME="+t.TempDir(), "CHROMIUM="+chromium, "CLUSTER_DIRECTORY="+c.Directory,
		"PROGRAM="+clustertest.GetBinary(t))
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
}
