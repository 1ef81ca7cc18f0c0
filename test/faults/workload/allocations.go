package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/test/faults/record"
)

const (
	// temporaryNameCount is the number of names that one run of a client creates and deletes repeatedly.
	temporaryNameCount  = 2
	allocationStepDelay = 300 * time.Millisecond
)

// temporaryAllocation is a name that only one worker uses.
type temporaryAllocation struct {
	// All temporary allocations have the same paths, so two that share an ID return each other's files.
	directory record.Directory
	// isPresent is what the latest answer implied. It only guides the choice of the next requests.
	isPresent bool
}

func makeTemporaryDirectory() record.Directory {
	return record.Directory{Allocation: fmt.Sprintf("%s%016x", record.TemporaryPrefix, drawSeed()), Name: "directory"}
}

// runAllocationWorker creates, uses and deletes allocations until ctx ends.
func (c *workloadClient) runAllocationWorker(ctx context.Context) error {
	// isS3 draws only values that both interfaces can store.
	requests := &generator{random: rand.New(rand.NewPCG(c.Seed, uint64(ClientCount*workerCount+c.index))), isS3: true}
	var allocations []*temporaryAllocation
	for range temporaryNameCount {
		allocations = append(allocations, &temporaryAllocation{directory: makeTemporaryDirectory()})
	}
	for Sleep(ctx, allocationStepDelay) {
		allocation := drawElement(requests.random, allocations)
		for _, request := range requests.drawAllocationStep(allocation) {
			var target frontend = c.native
			if !isLifecycleRequest(request) && len(c.gateways) > 0 && requests.drawChance(0.5) {
				gatewayIndex := requests.random.IntN(len(c.gateways))
				target, request.Gateway = c.gateways[gatewayIndex], formatGatewayName(gatewayIndex)
			}
			response, err := recordRequest(c.writer, target, request)
			if err != nil {
				return err
			}
			if !response.Outcome.IsAnswer() {
				break
			}
			allocation.isPresent = request.Kind != record.KindDeleteAllocation && response.Outcome != record.OutcomeNoAllocation
		}
	}
	return nil
}

func isLifecycleRequest(request *record.Request) bool {
	return request.Kind == record.KindCreateAllocation || request.Kind == record.KindDeleteAllocation
}

// drawAllocationStep returns the requests that create, write or delete allocation, with reads that observe the result.
func (g *generator) drawAllocationStep(allocation *temporaryAllocation) []*record.Request {
	directory, path := allocation.directory, g.drawPath()
	list := &record.Request{Kind: record.KindList, Directory: directory}
	get := makeGetRequest(directory, path)
	put := makeWriteRequest(record.KindPut, directory, g.drawChange(record.KindPut, []int{path}))
	switch {
	case !allocation.isPresent:
		return []*record.Request{{Kind: record.KindCreateAllocation, Directory: directory}, list, put}
	case g.drawChance(0.2):
		return []*record.Request{makeAllocationDeletion(directory), get}
	default:
		return []*record.Request{get, put, list}
	}
}

func makeGetRequest(directory record.Directory, path int) *record.Request {
	return &record.Request{Kind: record.KindGet, Directory: directory, Path: path}
}

func makeWriteRequest(kind record.Kind, directory record.Directory, change record.Change) *record.Request {
	return &record.Request{Kind: kind, Directory: directory, Changes: []record.Change{change}}
}

func makeAllocationDeletion(directory record.Directory) *record.Request {
	request := &record.Request{Kind: record.KindDeleteAllocation, Directory: directory}
	for path := range record.PathCount {
		request.Changes = append(request.Changes, record.Change{Kind: record.KindDelete, Path: path, IgnoreMissing: true})
	}
	return request
}

func listTemporaryAllocations(ctx context.Context, connection *client.Client) (names []string, err error) {
	for allocation, err := range connection.ListAllocations(ctx) {
		if err != nil {
			return nil, err
		}
		if record.IsTemporary(allocation.Name) {
			names = append(names, allocation.Name)
		}
	}
	return names, nil
}

// isDeleted reports whether allocation is gone. Its name stays listed for a while if the deleting client has crashed.
func isDeleted(ctx context.Context, allocation *client.Allocation, inspectionError error) bool {
	if inspectionError != nil {
		return errors.Is(inspectionError, client.ErrAllocationNotFound)
	}
	_, err := allocation.GetVersion(ctx)
	return errors.Is(err, client.ErrAllocationNotFound)
}
