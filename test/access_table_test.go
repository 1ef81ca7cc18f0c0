package test

import (
	"errors"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// kindsWithoutGrant reveal nothing of an allocation. Every other kind, and so each new one, must be denied to a key without a grant.
var kindsWithoutGrant = []wire.Kind{wire.KindFetchGroup, wire.KindProbe}

// nativeCaller sends requests for one allocation to one of its members, without the checks of the client.
type nativeCaller struct {
	engine     *engine.Engine
	configPath string
	allocation cluster.AllocationID
	node       cluster.NodeID
}

// newNativeCaller creates a key with the name of the allocation.
func newNativeCaller(t *testing.T, c *clustertest.Cluster, name string, flags ...string) *nativeCaller {
	control, configPath := (*engine.Engine)(c.NewClient()).GetControl(), filepath.Join(t.TempDir(), "client.toml")
	entry, err := control.ResolveAllocation(t.Context(), name)
	require.NoError(t, err)
	c.MustRun(append([]string{"key", "create", name, "--output", configPath}, flags...)...)
	config, err := client.LoadConfig(configPath)
	require.NoError(t, err)
	connection, err := client.Open(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	e := (*engine.Engine)(connection)
	require.NoError(t, e.GetControl().LoadGroupOf(t.Context(), entry.ID))
	return &nativeCaller{e, configPath, entry.ID, e.GetControl().GetGroup(entry.ID.Group).Members[0].Node}
}

func (n *nativeCaller) startRequest(kind wire.Kind) <-chan error {
	request, reply, result := wire.GetMessage(kind).NewRequest(), wire.GetMessage(kind).NewReply(), make(chan error, 1)
	fields := reflect.ValueOf(request).Elem()
	if field := fields.FieldByName("Allocation"); field.IsValid() {
		field.Set(reflect.ValueOf(n.allocation))
	}
	if naming, isNaming := request.(*wire.NameAllocation); isNaming {
		naming.Name = "renamed"
	}
	n.engine.GetNodePool().Call(n.node, wire.ClassForeground, request, reply, func(err error) {
		if written, isWrite := reply.(*wire.WriteReply); isWrite && err == nil {
			err = written.Err
		}
		result <- wire.GetReplyError(wire.GetReplyStatus(reply), err)
	})
	return result
}

// waitForDenials repeats a request whose connection failed, or that arrived before the change of the key.
func (n *nativeCaller) waitForDenials(t *testing.T) {
	remaining := slices.DeleteFunc(wire.ListKinds(), func(kind wire.Kind) bool { return slices.Contains(kindsWithoutGrant, kind) })
	for deadline := time.Now().Add(clustertest.ConvergenceTimeout); len(remaining) > 0; time.Sleep(pollInterval) {
		results, failures := map[wire.Kind]<-chan error{}, map[string]error{}
		for _, kind := range remaining {
			results[kind] = n.startRequest(kind)
		}
		remaining = slices.DeleteFunc(remaining, func(kind wire.Kind) bool {
			err := <-results[kind]
			if !errors.Is(err, wire.ErrPermission) {
				failures[wire.GetMessage(kind).Name] = err
			}
			return errors.Is(err, wire.ErrPermission)
		})
		require.True(t, len(remaining) == 0 || time.Now().Before(deadline), "requests that are not denied: %v", failures)
	}
}

func (n *nativeCaller) waitForAccess(t *testing.T) {
	waitUntilTrue(t, "the member serves the key", func() bool { return <-n.startRequest(wire.KindInspect) == nil })
}

func checkPrefixKeyIsNotNative(t *testing.T, c *clustertest.Cluster, _ *client.Allocation, _ *user) {
	caller := newNativeCaller(t, c, "prefix", "--write=prefix/deliveries/,prefix/plates/")
	caller.waitForDenials(t)
	require.Contains(t, c.Run("--config", caller.configPath, "ls", "prefix/deliveries/").Stderr, "only through S3")
	require.NotContains(t, c.MustRun("--config", caller.configPath, "allocation", "list", "--usage"), "prefix")
	require.Contains(t, c.Run("key", "grant", "prefix", "--read=prefix/plates").Stderr, `must end with "/"`)
	require.Contains(t, c.Run("key", "grant", "prefix", "--remove=prefix/plates/reel-1/").Stderr, "a wider grant covers")
	var key client.Key
	c.MustRunJSON(&key, "key", "grant", "prefix", "--remove=prefix")
	require.Empty(t, key.PrefixGrants)
	c.MustRun("key", "create", "prefix")
	require.Contains(t, c.Run("key", "revoke", "prefix").Stderr, "ambiguous")
	require.NotContains(t, c.Run("key", "revoke", "--", c.GetManifest().SecretKey).Stderr, c.GetManifest().SecretKey)
}

func checkExpiredKey(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation, _ *user) {
	putFile(t, allocation, "file", nil)
	caller := newNativeCaller(t, c, "expiry", "--write=expiry", "--expires=7d")
	caller.waitForAccess(t)
	// The controllers refuse an expiry that passes before they receive it.
	waitUntilTrue(t, "the expiry is set", func() bool { return c.Run("key", "grant", "expiry", "--expires=1s").ExitCode == 0 })
	caller.waitForDenials(t)
	require.Contains(t, c.Run("--config", caller.configPath, "ls").Stderr, "expired at")
	require.Contains(t, c.MustRun("key", "list"), "expiry:write (expired ")
	require.Contains(t, c.Run("key", "create", "--expires=2001-01-01T00:00:00Z").Stderr, "is not after")
	require.Contains(t, c.Run("key", "grant", c.GetManifest().AccessKey, "--expires=7d").Stderr, "last admin key")
}

func checkDeletedRole(t *testing.T, c *clustertest.Cluster, _ *client.Allocation, u *user) {
	c.MustRun("role", "create", "editors", "--write=role")
	require.Contains(t, c.Run("role", "create", "editors").Stderr, "exists")
	require.Contains(t, c.MustRun("__complete", "role", "delete", "ed"), "editors")
	caller := newNativeCaller(t, c, "role", "--role=editors")
	putFile(t, (*client.Client)(caller.engine).Allocation("role"), "file", nil)
	caller.waitForAccess(t)
	for _, commandLine := range []string{"role create other", "role list", "role grant editors --write=role", "role delete editors"} {
		require.Contains(t, c.Run(append(strings.Fields(commandLine), "--config", u.configPath)...).Stderr, "permission denied", commandLine)
	}
	c.MustRun("role", "delete", "editors")
	caller.waitForDenials(t)
}

func TestRolesSurviveTheLossOfTheControllers(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	putFile(t, createAllocation(t, c, "kept"), "file", nil)
	createAllocation(t, c, "deleted")
	c.MustRun("role", "create", "kept", "--write=kept", "--read=deleted/plates/", "--expires=7d")
	c.MustRun("role", "create", "deleted", "--write=deleted")
	kept, deleted := newNativeCaller(t, c, "kept", "--role=kept"), newNativeCaller(t, c, "deleted", "--role=deleted")
	c.MustRun("role", "delete", "deleted")
	expected := c.MustRun("role", "list")
	c.Wipe("controller-0")
	c.Start("controller-0")
	waitUntilTrue(t, "the controller has recovered", func() bool { return countLogMatches(t, c, "controller-0", recoveredMessage) > 0 })
	waitUntilTrue(t, "the roles are recovered", func() bool { return c.Run("role", "list").Stdout == expected })
	waitUntilTrue(t, "the role permits a listing", func() bool { return c.Run("--config", kept.configPath, "ls", "kept").ExitCode == 0 })
	deleted.waitForDenials(t)
}
