// Command crashwriter adds crashing clients to a benchmark. Once in each interval, a new
// coordinator takes over one of the benchmark's allocations and stops after 1 to 9 fragment writes.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/test/crashing"
)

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
	ctx := context.Background()
	connection, err := crashing.Connect(ctx, configPath)
	if err != nil {
		return err
	}
	defer connection.Close()
	var allocations []cluster.AllocationID
	for allocation, err := range connection.Control.ScanAllocations(ctx, api.AllocationQuery{Prefix: prefix}) {
		if err != nil {
			return err
		}
		allocations = append(allocations, allocation.ID)
	}
	if len(allocations) == 0 {
		return fmt.Errorf("no allocation has the prefix %q", prefix)
	}
	for range duration / interval {
		slots := rand.Perm(cluster.MemberCount)[:1+rand.IntN(cluster.MemberCount-1)]
		connection.NewWriter(allocations[rand.IntN(len(allocations))]).CrashDuringPut("crashed", make([]byte, 4096), slots)
		time.Sleep(interval)
	}
	return nil
}
