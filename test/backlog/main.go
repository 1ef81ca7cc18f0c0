// Command backlog writes one file to each allocation of which a named node is a member.
// scripts/bench-repair.sh runs it while those nodes are down, because in a large cluster
// most writes of a general load would go to other allocations.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/testing/apitest"
)

const (
	fileSize    = 4 << 10
	concurrency = 64
)

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: backlog CLIENT_CONFIG NODE...")
	}
	names, err := listAllocations(context.Background(), os.Args[1], os.Args[2:])
	if err == nil {
		err = writeFiles(context.Background(), os.Args[1], names)
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(len(names), "allocations are behind")
}

func listAllocations(ctx context.Context, configPath string, nodes []string) (names []string, _ error) {
	connection, err := apitest.Connect(ctx, configPath)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	clusterMap := connection.GetMap()
	isNamed := func(member cluster.Member) bool { return slices.Contains(nodes, clusterMap.Nodes[member.Node].Name) }
	for allocation, err := range connection.ScanAllocations(ctx, api.AllocationQuery{}) {
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(clusterMap.Groups[allocation.ID.Group].Members[:], isNamed) {
			names = append(names, allocation.Name)
		}
	}
	return names, nil
}

func writeFiles(ctx context.Context, configPath string, names []string) error {
	config, err := client.LoadConfig(configPath)
	if err != nil {
		return err
	}
	connection, err := client.Open(ctx, config)
	if err != nil {
		return err
	}
	defer func() { _ = connection.Close() }()
	var writes errgroup.Group
	writes.SetLimit(concurrency)
	for _, name := range names {
		writes.Go(func() error {
			content := make([]byte, fileSize)
			_, _ = rand.Read(content) // It never fails.
			_, err := connection.Allocation(name).PutBytes(ctx, "backlog/"+rand.Text(), content, client.PutOptions{})
			return err
		})
	}
	return writes.Wait()
}
