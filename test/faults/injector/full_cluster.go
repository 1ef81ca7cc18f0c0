package injector

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
)

const (
	fillerAllocation = "filler"
	// The filler is so large that the rest of the usable capacity takes the workload's files during the episode.
	fillerFileCount    = 150
	fillerBytesPerNode = 213 << 20
	fillPercent        = 85
	domainSize         = 2
)

// loseDomainOfFullCluster destroys a failure domain while the nodes are fillPercent full. Their successors are equally small.
func (i *injector) loseDomainOfFullCluster() {
	i.quiesce()
	i.runStep(func(ctx context.Context) error {
		_, err := i.observer.CreateAllocation(ctx, fillerAllocation)
		return err
	})
	i.visitFillerFiles(func(ctx context.Context, allocation *client.Allocation, path string, content []byte) error {
		_, err := allocation.PutBytes(ctx, path, content, client.PutOptions{})
		return err
	})
	i.waitForRepair()
	i.retryStep(i.limitCapacity)
	i.restartNodes()
	i.waitUntilHealthy()
	i.changeMembership(func() {
		first := domainSize * i.random.IntN(len(i.nodes)/domainSize)
		lost := append([]*process(nil), i.nodes[first:first+domainSize]...)
		kills := i.injectIntoEach(lost, i.destroyNode)
		i.resumeLoad()
		i.sleepBetween(500*time.Millisecond, 2*time.Second)
		for _, node := range lost {
			i.removeLostNode(node)
		}
		i.undoFaults(kills...)
		i.addNodes(domainSize)
	})
	// The successors are last, so these reads need their fragments.
	i.injectIntoEach(i.nodes[:toleratedCount], i.killProcess)
	i.visitFillerFiles(func(ctx context.Context, allocation *client.Allocation, path string, expected []byte) error {
		actual, _, err := allocation.Get(ctx, path)
		if err == nil && !bytes.Equal(actual, expected) {
			return fmt.Errorf("%s/%s has other content than was written", fillerAllocation, path)
		}
		return err
	})
	i.capacity, i.failureDomains = i.config.Capacity, nil
	i.healAllFaults()
	i.restartNodes()
	i.runAction("delete", fillerAllocation, func(ctx context.Context) error {
		return i.observer.DeleteAllocation(ctx, fillerAllocation, client.DeleteAllocationOptions{Force: true})
	})
}

// visitFillerFiles passes files of 4 KiB to 64 MiB, with the same content in each call.
func (i *injector) visitFillerFiles(visit func(ctx context.Context, allocation *client.Allocation, path string, content []byte) error) {
	i.runStep(func(ctx context.Context) error {
		var group errgroup.Group
		group.SetLimit(2)
		for index := range fillerFileCount {
			group.Go(func() error {
				content := make([]byte, 4<<10<<(index%15))
				_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(content) // It never fails.
				return visit(ctx, i.observer.Allocation(fillerAllocation), fmt.Sprint(index), content)
			})
		}
		return group.Wait()
	})
}

// limitCapacity chooses the flags with which the fullest node is fillPercent full, and pairs the nodes in failure domains.
func (i *injector) limitCapacity(ctx context.Context) error {
	infos, err := i.observer.ListNodes(ctx)
	var usedBytes int64
	for _, info := range infos {
		usedBytes = max(usedBytes, info.UsedBytes)
	}
	if usedBytes < fillerBytesPerNode {
		return errors.Join(err, fmt.Errorf("the nodes report at most %d used bytes, expected %d", usedBytes, fillerBytesPerNode))
	}
	usableBytes := usedBytes * 100 / fillPercent
	// A node keeps two reserves, each of 1/64 of its capacity and at least 8 MiB.
	i.capacity, i.failureDomains = fmt.Sprint(usableBytes+max(usableBytes/31, 16<<20)), map[*process]string{}
	for index, node := range i.nodes {
		i.failureDomains[node] = fmt.Sprint("rack-", index/domainSize)
	}
	i.logEvent("  the fullest node uses %d bytes, and gets a capacity of %s", usedBytes, i.capacity)
	return err
}

// restartNodes applies the present flags.
func (i *injector) restartNodes() {
	kill := i.killTogether(i.nodes)
	for _, node := range i.nodes {
		node.arguments = append([]string{i.config.Binary}, i.makeServerArguments(node)...)
	}
	i.healFaults(kill)
}
