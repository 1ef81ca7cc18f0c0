// Command crashwriter adds crashing clients to a benchmark. Once in each interval, a new
// coordinator takes over one of the benchmark's allocations and stops after 1 to 9 fragment writes.
package main

import (
	"context"
	"crypto/md5"
	"crypto/tls"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/codec"
	"github.com/picoleta/ostraka/internal/control"
	"github.com/picoleta/ostraka/internal/history"
	"github.com/picoleta/ostraka/internal/protocol"
	"github.com/picoleta/ostraka/internal/realtime"
	"github.com/picoleta/ostraka/internal/rpc"
	"github.com/picoleta/ostraka/internal/security"
)

// crashingTransport sends nothing after its last permitted Accept.
type crashingTransport struct {
	*rpc.Pool[cluster.NodeID]
	remainingAccepts atomic.Int32
}

func (t *crashingTransport) Call(node cluster.NodeID, class protocol.TrafficClass, request protocol.Request, reply codec.Value, done func(error)) {
	if t.remainingAccepts.Load() == 0 {
		return
	}
	if request.GetKind() == protocol.KindAccept {
		t.remainingAccepts.Add(-1)
	}
	t.Pool.Call(node, class, request, reply, done)
}

func (*crashingTransport) Send(cluster.NodeID, protocol.TrafficClass, protocol.Request) {}

func main() {
	configPath := flag.String("config", os.Getenv("OSTRAKA_CONFIG"), "client configuration with an admin key")
	prefix := flag.String("allocation-prefix", "bench-", "prefix of the allocations to write to")
	interval := flag.Duration("interval", time.Second, "time between crashes")
	duration := flag.Duration("duration", 5*time.Minute, "length of the run")
	flag.Parse()
	if err := runCrashes(*configPath, *prefix, *interval, *duration); err != nil {
		log.Fatal(err)
	}
}

func runCrashes(configPath, prefix string, interval, duration time.Duration) error {
	config, err := security.LoadClientConfig(configPath)
	if err != nil {
		return err
	}
	credentials, err := config.NewCredentials()
	if err != nil {
		return err
	}
	ctx := context.Background()
	directory, err := control.Connect(ctx, control.Config{Controllers: config.Controllers, Credentials: credentials})
	if err != nil {
		return err
	}
	defer directory.Close()
	var allocations []cluster.AllocationID
	for allocation, err := range directory.ScanAllocations(ctx, control.AllocationQuery{Prefix: prefix}) {
		if err != nil {
			return err
		}
		allocations = append(allocations, allocation.ID)
	}
	if len(allocations) == 0 {
		return fmt.Errorf("no allocation has the prefix %q", prefix)
	}
	pool := rpc.NewPool(rpc.PoolConfig[cluster.NodeID]{Resolve: func(node cluster.NodeID) (string, *tls.Config, error) {
		address, _ := directory.GetNodeAddress(node)
		return address, credentials.NewNodeClientConfig(node), nil
	}})
	defer pool.Close()
	for range duration / interval {
		crashDuringWrite(pool, directory, allocations[rand.IntN(len(allocations))])
		time.Sleep(interval)
	}
	return nil
}

func crashDuringWrite(pool *rpc.Pool[cluster.NodeID], directory protocol.Directory, allocation cluster.AllocationID) {
	transport := &crashingTransport{Pool: pool}
	transport.remainingAccepts.Store(1 + rand.Int32N(cluster.MemberCount-1))
	environment, content := realtime.NewEnvironment(transport, directory), make([]byte, 4096)
	change := history.Change{Kind: history.ChangePut, Path: "crashed", Content: history.Content{Size: int64(len(content)), ETag: history.ETag{MD5: md5.Sum(content)}}}
	operation := history.Operation{ID: environment.IDs.NewID(), Author: "crashwriter", Changes: []history.Change{change}}
	coordinator := protocol.NewCoordinator(environment, allocation, protocol.CoordinatorOptions{})
	coordinator.Submit(&protocol.Submission{Operation: operation, Payloads: [][]byte{content}}, func(history.Result, error) {})
}
