package access

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestGatewayWithoutControllersLearnsOfARevocationFromTheNodes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	harness.PutFile(t, harness.CreateAllocation(t, c, "film"), "scene", []byte("content"))
	revoked, kept := createUser(t, c, "film"), createUser(t, c, "film")
	download := func(u *user) error {
		_, err := u.newS3Frontend(t, c, "film").Get("scene")
		return err
	}
	require.NoError(t, download(revoked))
	require.NoError(t, download(kept))

	c.Pause("gateway-0")
	harness.WaitUntilTrue(t, "the gateway's last heartbeat has ended", func() bool {
		return strings.Contains(c.MustRun("gateways", "list"), "down")
	})
	c.MustRun("key", "revoke", revoked.key.ID)
	c.Kill("controller-0")
	c.Resume("gateway-0")
	harness.WaitUntilTrue(t, "the key is refused", func() bool {
		return strings.Contains(fmt.Sprint(download(revoked)), "InvalidAccessKeyId")
	})
	require.NoError(t, download(kept))
}
