package access

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/apitest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/internal/transport/clock"
	"github.com/picoleta/ostraka/internal/transport/rpc"
	"github.com/picoleta/ostraka/test/harness"
)

// user is an access key that may write one allocation.
type user struct {
	key        client.Key
	configPath string
	client     *client.Client
	allocation *client.Allocation
}

func createUser(t *testing.T, c *clustertest.Cluster, allocationName string) *user {
	u := &user{configPath: filepath.Join(t.TempDir(), "alice.toml")}
	c.MustRunJSON(&u.key, "key", "create", "alice", "--write", allocationName, "--output", u.configPath)
	config, err := client.LoadConfig(u.configPath)
	require.NoError(t, err)
	u.client, err = client.Open(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, u.client.Close()) })
	u.allocation = u.client.Allocation(allocationName)
	return u
}

func (u *user) newS3Frontend(t *testing.T, c *clustertest.Cluster, bucket string) harness.Frontend {
	return harness.NewS3FrontendWithKey(t, c, bucket, 0, u.key.ID, u.key.Secret.Reveal())
}

func TestAccessControl(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1, Environment: []string{"OSTRAKA_LOG_LEVEL=debug"}})
	secrets := []string{c.GetManifest().SecretKey}
	for name, check := range map[string]func(*testing.T, *clustertest.Cluster, *client.Allocation, *user){
		"revocation": checkRevocationOnOpenConnections,
		"admin":      checkUserIsNoAdmin,
		"reader":     checkReaderCannotForwardAWrite,
		"hidden":     checkOtherAllocationsAreHidden,
		"author":     checkAuthorIsTheKey,
		"traffic":    checkTopNamesALoopingClient,
		"refusals":   checkBadGrantsAreRefused,
		"quota":      checkQuotaThroughEachFrontend,
	} {
		t.Run(name, func(t *testing.T) {
			c := c.ForSubtest(t)
			allocation := harness.CreateAllocation(t, c, name)
			u := createUser(t, c, name)
			secrets = append(secrets, u.key.Secret.Reveal())
			check(t, c, allocation, u)
			requirePrivateSecrets(t, filepath.Dir(u.configPath), secrets)
		})
	}
	t.Run("kinds", func(t *testing.T) { checkEachKindOfKey(t, c) })
	for _, name := range []string{security.JoinTokenFileName, security.GatewayJoinTokenFileName} {
		token, err := os.ReadFile(filepath.Join(c.Directory, "credentials", name))
		require.NoError(t, err)
		secrets = append(secrets, strings.TrimSpace(string(token)))
	}
	requirePrivateSecrets(t, c.Directory, append(secrets, "PRIVATE KEY"))
}

// requirePrivateSecrets checks that no log has a secret, and that only its owner can read any other file that has one.
func requirePrivateSecrets(t *testing.T, directory string, secrets []string) {
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		isLog := strings.HasSuffix(path, ".log") && filepath.Base(filepath.Dir(path)) == "logs"
		if err != nil || !info.Mode().IsRegular() || (!isLog && info.Mode().Perm()&0o077 == 0) {
			return nil // A running process may have deleted the file.
		}
		content, _ := os.ReadFile(path)
		for _, secret := range secrets {
			require.False(t, strings.Contains(string(content), secret), "%s, with mode %v, has a secret", path, info.Mode())
		}
		return nil
	}))
}

func checkRevocationOnOpenConnections(t *testing.T, c *clustertest.Cluster, _ *client.Allocation, u *user) {
	s3, direct := u.newS3Frontend(t, c, "revocation"), harness.NewCrashingClientWithConfig(t, u.configPath, "revocation")
	harness.PutFile(t, u.allocation, "large", harness.MakeContent("large", harness.StagedSize))
	file, err := u.allocation.Open(t.Context(), "large")
	require.NoError(t, err)
	defer file.Close()
	writes := []func() error{
		func() error { return s3.Put("file", nil, false) },
		func() error { return <-direct.StartPut("file", []byte("content")) },
		func() error {
			return u.forwardChange(t, "", history.Change{Kind: history.ChangePut, Path: "forwarded"})
		},
	}
	reads := []func() error{
		func() error { _, err := s3.Get("file"); return err },
		func() error { _, err := file.ReadAt(make([]byte, 1), 0); return err },
	}
	waitUntilDenied := func(calls []func() error) {
		for _, call := range calls {
			require.EventuallyWithT(t, func(collect *assert.CollectT) {
				require.Regexp(collect, "permission denied|StatusCode: 403", call())
			}, clustertest.ConvergenceTimeout, harness.PollInterval)
		}
	}
	for _, call := range append(writes, reads...) {
		require.NoError(t, call())
	}

	startTime := time.Now()
	c.MustRun("key", "grant", u.key.ID, "--read=revocation")
	waitUntilDenied(writes)
	for _, read := range reads {
		require.NoError(t, read())
	}
	c.MustRun("key", "revoke", u.key.ID)
	waitUntilDenied(reads)
	t.Logf("the change of the grant and the revocation took %v together", time.Since(startTime))
}

// forwardChange sends change to the gateway's forwarding port, as a client does under contention.
func (u *user) forwardChange(t *testing.T, author string, change history.Change) error {
	directory, err := apitest.Connect(t.Context(), u.configPath)
	require.NoError(t, err)
	defer directory.Close()
	allocation, err := directory.ResolveAllocation(t.Context(), u.allocation.GetName())
	require.NoError(t, err)
	gateways := rpc.NewPool(rpc.PoolConfig[cluster.GatewayID]{Resolve: directory.ResolveGateway})
	defer gateways.Close()
	// Without a route to the nodes, the router cannot fall back to coordinating by itself.
	nodes := rpc.NewPool(rpc.PoolConfig[cluster.NodeID]{
		Resolve: func(cluster.NodeID) (string, *tls.Config, error) { return "", nil, errors.ErrUnsupported },
	})
	defer nodes.Close()
	environment := clock.NewEnvironment(nodes, directory)
	operation := history.Operation{Author: author, Changes: []history.Change{change}}
	origin := router.New(router.Config{
		Environment: environment, Gateways: gateways, ListGateways: directory.ListCachedGateways,
		Self: wire.Home{Node: 1}, CoordinatorCapacity: 1,
	})
	write, done := router.Write{Allocation: allocation.ID, Submission: coordinator.Submission{Operation: operation}}, make(chan error, 1)
	origin.Commit(write, func(_ history.Result, err error) { done <- err })
	return <-done
}

func checkUserIsNoAdmin(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation, u *user) {
	c.MustRun("allocation", "set", "admin", "--quota=1MiB")
	for _, commandLine := range []string{
		"allocation create other", "allocation delete admin --force", "allocation set admin --quota=0",
		"allocation set admin --retention=0s --force",
		"allocation set admin --conflict-mode=last-writer-wins",
		"key create", "key list", "key grant " + u.key.ID + " --write=admin", "key revoke " + u.key.ID,
		"status", "nodes list", "nodes drain node-0", "repair pause", "top", "clients list", "nodes ok-to-stop node-0",
		"nodes maintenance node-0 --for=1h",
	} {
		require.Contains(t, c.Run(append(strings.Fields(commandLine), "--config", u.configPath)...).Stderr, "permission denied", commandLine)
	}

	// Gateways and nodes refuse too, when the client's own check is missing.
	removeQuota := history.Change{Kind: history.ChangeSettings, Settings: history.SettingsUpdate{QuotaBytes: new(int64(0))}}
	require.ErrorIs(t, u.forwardChange(t, "", removeQuota), wire.ErrPermission)
	require.ErrorIs(t, u.forwardChange(t, "", history.Change{Kind: history.ChangeDeleteAllocation}), wire.ErrPermission)
	require.ErrorContains(t, <-harness.NewCrashingClientWithConfig(t, u.configPath, "admin").StartChange(removeQuota),
		wire.StatusInvalid.String())
	prune := history.Change{Kind: history.ChangePrune, Version: 1}
	require.ErrorIs(t, u.forwardChange(t, "", prune), wire.ErrPermission)
	require.ErrorContains(t, <-harness.NewCrashingClientWithConfig(t, u.configPath, "admin").StartChange(prune), wire.StatusInvalid.String())
	summary, err := allocation.GetSummary(t.Context())
	require.NoError(t, err)
	require.Zero(t, summary.OldestVersion)
	require.EqualValues(t, 1<<20, summary.Settings.QuotaBytes)
}

// The gateway coordinates with its own rights, so the members cannot refuse this write.
func checkReaderCannotForwardAWrite(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation, u *user) {
	reader := &user{configPath: filepath.Join(t.TempDir(), "bob.toml"), allocation: u.allocation}
	c.MustRunJSON(&reader.key, "key", "create", "bob", "--read", "reader", "--output", reader.configPath)
	put := history.Change{Kind: history.ChangePut, Path: "forwarded"}
	require.ErrorIs(t, reader.forwardChange(t, "", put), wire.ErrPermission)
	_, err := allocation.Stat(t.Context(), put.Path)
	require.ErrorIs(t, err, client.ErrNotFound)
	require.NoError(t, u.forwardChange(t, "", put))
}

func checkOtherAllocationsAreHidden(t *testing.T, c *clustertest.Cluster, _ *client.Allocation, u *user) {
	harness.PutFile(t, harness.CreateAllocation(t, c, "secret-project"), "file", []byte("content"))
	require.NotContains(t, c.MustRun("--config", u.configPath, "ls"), "secret-project")
	describeRefusals := func(name string) string {
		_, s3Err := u.newS3Frontend(t, c, name).Get("file")
		require.ErrorContains(t, s3Err, "StatusCode: 403")
		refusals := c.Run("--config", u.configPath, "log", name).Stderr + c.Run("--config", u.configPath, "cp", name+"/file", "hidden/").Stderr
		return strings.ReplaceAll(refusals, name, "NAME")
	}
	require.Equal(t, describeRefusals("absent-project"), describeRefusals("secret-project"))
	require.Empty(t, harness.ListPaths(c, "hidden"))
}

func checkAuthorIsTheKey(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation, u *user) {
	harness.PutFile(t, u.allocation, "direct", nil)
	require.NoError(t, u.newS3Frontend(t, c, "author").Put("s3", nil, false))
	require.NoError(t, u.forwardChange(t, c.GetManifest().AccessKey, history.Change{Kind: history.ChangePut, Path: "forwarded"}))
	require.Contains(t, c.MustRun("log", "author", "--config", u.configPath), "put s3  [applied, by alice ("+u.key.ID+")]")

	c.MustRun("key", "revoke", u.key.ID)
	authors := map[string]string{}
	for record, err := range allocation.Log(t.Context()) {
		require.NoError(t, err)
		for _, operation := range record.Operations {
			authors[operation.Changes[0].Path] = operation.Author + operation.AuthorName
		}
	}
	expected := u.key.ID + "alice"
	require.Equal(t, map[string]string{"direct": expected, "s3": expected, "forwarded": expected}, authors)
}

func checkQuotaThroughEachFrontend(t *testing.T, c *clustertest.Cluster, _ *client.Allocation, u *user) {
	c.MustRun("allocation", "set", "quota", "--quota=1000")
	for _, frontend := range harness.NewFrontends(t, c, "quota") {
		require.NoError(t, frontend.Put("file", harness.MakeContent(frontend.Name, 1000), false), frontend.Name)
		for _, size := range []int64{1, harness.StagedSize} {
			require.ErrorContains(t, frontend.Put("excess", harness.MakeContent("excess", size), false), "quota exceeded", frontend.Name)
		}
	}
	require.Contains(t, c.Run("cp", "quota/file", "quota/copy").Stderr, "quota exceeded")
	_, err := u.allocation.Put(t.Context(), "huge", iotest.ErrReader(errors.New("the body was read")), client.PutOptions{Size: 1 << 40})
	require.ErrorIs(t, err, client.ErrQuotaExceeded)
	c.MustRun("rm", "quota/file")
	harness.PutFile(t, u.allocation, "excess", []byte("content"))
}
