package faults

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/faults/record"
	"github.com/picoleta/ostraka/test/faults/workload"
)

// spreadRun records the workload on a cluster whose data groups have other nodes than their owners, which the injector's lacks.
type spreadRun struct {
	*clustertest.Cluster
	t                 *testing.T
	binary, directory string
	observer          *client.Client
	// hot is the allocation that all clients write to.
	hot       *client.Allocation
	startTime int64
	clients   []*exec.Cmd
}

func (r *spreadRun) waitUntil(description string, check func(context.Context) error) {
	ctx, cancel := context.WithTimeout(r.t.Context(), clustertest.ConvergenceTimeout)
	defer cancel()
	var failure error
	require.NoError(r.t, workload.RetryUntilSuccess(ctx, func() error {
		if err := check(ctx); ctx.Err() == nil || failure == nil {
			failure = err
		}
		return failure
	}), description)
	r.t.Logf("%v: %s", time.Duration(record.GetTime()-r.startTime).Round(time.Second/10), description)
}

func (r *spreadRun) startClients() {
	manifest := r.GetManifest()
	for index := range workload.ClientCount {
		command := exec.CommandContext(r.t.Context(), r.binary, "workload", "--config", manifest.Config, "--record", r.directory,
			"--endpoints", strings.Join(manifest.S3Endpoints, ","), "--rate=200", "--large-percent=5",
			fmt.Sprint("--client=", index), fmt.Sprint("--start-time=", r.startTime))
		require.NoError(r.t, command.Start())
		r.clients = append(r.clients, command)
	}
}

func (r *spreadRun) crashClients() {
	for _, command := range r.clients {
		require.NoError(r.t, command.Process.Kill())
		require.ErrorContains(r.t, command.Wait(), "killed")
	}
	r.clients = nil
}

func (r *spreadRun) waitForWrites(description string) {
	var first uint64
	r.waitUntil("writes succeed "+description, func(ctx context.Context) error {
		version, err := r.hot.GetVersion(ctx)
		if first == 0 {
			first = version
		}
		if err == nil && version < first+60 {
			return fmt.Errorf("the version has advanced from %d to %d", first, version)
		}
		return err
	})
}

// selectDataNodes returns the most members of one data group of hot that are not in its own group.
func (r *spreadRun) selectDataNodes() (selected []string) {
	inspection, err := r.hot.Inspect(r.t.Context())
	require.NoError(r.t, err)
	for _, group := range inspection.DataGroups {
		var names []string
		for _, member := range group.Members {
			if !slices.ContainsFunc(inspection.Members, func(own client.MemberReport) bool { return own.Node == member.Node }) {
				names = append(names, member.Node)
			}
		}
		if len(names) > len(selected) {
			selected = names
		}
	}
	require.Greater(r.t, len(selected), record.MemberCount-record.ReadQuorum)
	return selected
}

func (r *spreadRun) runCommand(arguments ...string) {
	output, err := exec.CommandContext(r.t.Context(), r.binary, append(arguments, "--record", r.directory)...).CombinedOutput()
	r.t.Logf("faulttest %s\n%s", arguments[0], output)
	require.NoError(r.t, err)
}

func TestPromisesHoldWhenDataGroupsFail(t *testing.T) {
	t.Parallel()
	environment := []string{"OSTRAKA_UPLOAD_TIMEOUT=5s", "OSTRAKA_STAGING_TIMEOUT=5s"}
	r := &spreadRun{t: t, binary: filepath.Join(t.TempDir(), "faulttest"), directory: t.TempDir()}
	require.NoError(t, clustertest.BuildCommand("./test/faults/cmd/faulttest", r.binary))
	r.Cluster = clustertest.Start(t, clustertest.Options{Nodes: 22, Gateways: 2, Environment: environment})
	r.WaitHealthy()
	r.observer, r.startTime = r.NewClient(), record.GetTime()
	r.hot = r.observer.Allocation(workload.ListAllocations()[1])
	r.waitUntil("the allocations exist", func(ctx context.Context) error { return workload.CreateAllocations(ctx, r.observer) })
	r.waitUntil("they are spread", func(ctx context.Context) error { return workload.SpreadAllocations(ctx, r.observer) })
	alternation, stopAlternation := context.WithCancel(t.Context())
	defer stopAlternation()
	go workload.AlternatePlacements(alternation, r.observer)
	r.startClients()
	r.waitForWrites("on a healthy cluster")

	dataNodes := r.selectDataNodes()
	r.Pause(dataNodes...)
	r.waitForWrites("while a data group is cut off")
	r.crashClients()
	r.Kill(append(dataNodes, "gateway-0")...)
	r.Up()
	r.WaitHealthy()
	r.startClients()

	r.MustRun("nodes", "remove", dataNodes[0])
	r.waitForWrites("after a drain")
	r.WaitHealthy()
	r.Kill(dataNodes[1])
	r.MustRun("nodes", "remove", "--force", dataNodes[1])
	r.WaitHealthy()
	r.waitForWrites("after a replacement")

	controllers := []string{"controller-0", "controller-1", "controller-2"}
	r.Wipe(controllers...)
	r.Start(controllers...)
	r.waitForWrites("after the loss of the controllers")
	r.crashClients()
	stopAlternation()
	r.waitUntil("no space is leaked", func(ctx context.Context) error { return workload.FindLeakedSpace(ctx, r.observer) })
	r.runCommand("converge", "--config", r.GetManifest().Config)
	r.Kill(r.selectDataNodes()[:record.MemberCount-record.ReadQuorum]...)
	r.runCommand("read-back", "--config", r.GetManifest().Config)
	r.runCommand("check")
}
