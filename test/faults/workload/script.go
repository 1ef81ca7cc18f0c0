package workload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/test/faults/record"
)

const (
	// streamSize leaves bytes after stallOffset.
	streamSize = stallOffset + 200_000
	stagedSize = inlineLimit + 50_000
	inlineSize = 1000
)

// Script sends and records requests at the points of an episode that the injector chooses. Each use has its own directories.
// Its errors are those of the record. One goroutine calls its methods.
type Script struct {
	writer         *record.Writer
	native         nativeFrontend
	gateways       []s3Frontend
	directoryCount int
	// gatewayUseCount selects the gateways in turn.
	gatewayUseCount int
}

// NewScript adds a file to the record in config.RecordDirectory.
func NewScript(config Config, connection *client.Client) (*Script, error) {
	clientConfig, err := client.LoadConfig(config.ClientConfig)
	if err != nil {
		return nil, err
	}
	script := &Script{native: nativeFrontend{connection}}
	for _, endpoint := range config.Endpoints {
		script.gateways = append(script.gateways, newS3Frontend(endpoint, clientConfig))
	}
	script.writer, err = record.NewWriter(config.RecordDirectory, record.ScriptClient)
	return script, err
}

// Close closes the record's file.
func (s *Script) Close() error { return s.writer.Close() }

// allocateDirectory returns an unused directory, in each shared allocation in turn but the last, which has no conflicts.
func (s *Script) allocateDirectory() record.Directory {
	s.directoryCount++
	allocation := sharedAllocations[s.directoryCount%(len(sharedAllocations)-1)]
	return record.Directory{Allocation: allocation, Name: fmt.Sprint("script-", s.directoryCount)}
}

// selectFrontend sets request.Gateway if isS3.
func (s *Script) selectFrontend(request *record.Request, isS3 bool) frontend {
	if !isS3 {
		return s.native
	}
	s.gatewayUseCount++
	index := s.gatewayUseCount % len(s.gateways)
	request.Gateway = formatGatewayName(index)
	return s.gateways[index]
}

func makePutRequest(kind record.Kind, directory record.Directory, size int64) *record.Request {
	value := makeValue(drawSeed(), size, kind == record.KindMultipart)
	return makeWriteRequest(kind, directory, record.Change{Kind: record.KindPut, Value: value})
}

// sendRequests sends requests concurrently, through the Go client unless they name a gateway.
func (s *Script) sendRequests(requests []*record.Request) error {
	var group errgroup.Group
	for _, request := range requests {
		target := s.selectFrontend(request, request.Gateway != "")
		group.Go(func() error {
			_, err := recordRequest(s.writer, target, request)
			return err
		})
	}
	return group.Wait()
}

// PendingWrites is a set of writes whose content is on the nodes, and which have not made it current yet.
type PendingWrites struct {
	script *Script
	// overlappingPuts precede the resumption, and must make the uploads to their paths fail.
	overlappingPuts []*record.Request
	// sharingWrites are copies and restores.
	sharingWrites []*record.Request
	reads         []*record.Request

	resumed    chan struct{}
	resumeOnce sync.Once
	resumeTime atomic.Int64
	// ctx bounds the uploads, from their resumption.
	ctx     context.Context
	cancel  context.CancelFunc
	uploads errgroup.Group
}

// StallUploads starts a streaming put and a multipart upload through each interface, and returns once all have stalled or failed.
// If hasOverlap, Finish first writes their paths.
func (s *Script) StallUploads(hasOverlap bool) *PendingWrites {
	pending := &PendingWrites{script: s, resumed: make(chan struct{})}
	pending.ctx, pending.cancel = context.WithCancel(context.Background())
	var stalls sync.WaitGroup
	for kind, size := range map[record.Kind]int64{record.KindPut: streamSize, record.KindMultipart: stagedSize} {
		for _, isS3 := range []bool{false, true} {
			request := makePutRequest(kind, s.allocateDirectory(), size)
			request.IsStalled = true
			target := s.selectFrontend(request, isS3)
			stalls.Add(1)
			pending.uploads.Go(func() error { return pending.recordUpload(target, request, stalls.Done) })
			pending.reads = append(pending.reads, makeGetRequest(request.Directory, 0))
			if hasOverlap {
				pending.overlappingPuts = append(pending.overlappingPuts, makePutRequest(record.KindPut, request.Directory, inlineSize))
			}
		}
	}
	stalls.Wait()
	return pending
}

// recordUpload calls onStall once: when the upload stalls, returns or has run for operationTimeout.
func (p *PendingWrites) recordUpload(target frontend, request *record.Request, onStall func()) error {
	onStall = sync.OnceFunc(onStall)
	defer onStall()
	defer time.AfterFunc(operationTimeout, onStall).Stop()
	_, err := p.script.writer.Record(request, func() record.Response {
		gate := &stallGate{stalled: make(chan int64, 1), resumed: p.resumed}
		responses := make(chan record.Response, 1)
		go func() { responses <- sendRequest(context.WithValue(p.ctx, stallGateKey{}, gate), target, request) }()
		select {
		case response := <-responses:
			return response
		case stallTime := <-gate.stalled:
			onStall()
			response := <-responses
			response.Stall = record.Period{Begun: stallTime, Ended: record.GetTime()}
			if resumeTime := p.resumeTime.Load(); resumeTime != 0 {
				response.Stall.Ended = max(stallTime, resumeTime)
			}
			return response
		}
	})
	return err
}

// AddSharingWrites stores small and staged files. Finish copies them through each interface, and restores replaced ones.
func (p *PendingWrites) AddSharingWrites() error {
	for _, size := range []int64{inlineSize, stagedSize} {
		for _, gateway := range []string{"", formatGatewayName(0)} {
			directory := p.script.allocateDirectory()
			if _, err := recordRequest(p.script.writer, p.script.native, makePutRequest(record.KindPut, directory, size)); err != nil {
				return err
			}
			request := makeWriteRequest(record.KindCopy, directory, record.Change{Kind: record.KindCopy, Source: 0, Path: 1})
			request.Gateway = gateway
			p.sharingWrites, p.reads = append(p.sharingWrites, request), append(p.reads, makeGetRequest(directory, 1))
		}
		if err := p.addRestore(size); err != nil {
			return err
		}
	}
	return nil
}

func (p *PendingWrites) addRestore(size int64) error {
	directory := p.script.allocateDirectory()
	put := makePutRequest(record.KindPut, directory, size)
	response, err := recordRequest(p.script.writer, p.script.native, put)
	if err != nil || response.Outcome != record.OutcomeOK {
		return err
	}
	change := makeRestoreChange(record.File{Value: put.Changes[0].Value, Version: response.Version})
	p.sharingWrites = append(p.sharingWrites, makeWriteRequest(record.KindRestore, directory, change))
	p.reads = append(p.reads, makeGetRequest(directory, 0))
	_, err = recordRequest(p.script.writer, p.script.native, makePutRequest(record.KindPut, directory, inlineSize))
	return err
}

// Resume lets the uploads continue. Any goroutine may call it, any number of times.
func (p *PendingWrites) Resume() {
	p.resumeOnce.Do(func() {
		p.resumeTime.Store(record.GetTime())
		time.AfterFunc(operationTimeout, p.cancel)
		close(p.resumed)
	})
}

// Finish sends the remaining writes, and returns once all have a response. A further call has no effect.
func (p *PendingWrites) Finish() error {
	err := p.script.sendRequests(p.overlappingPuts)
	p.Resume()
	err = errors.Join(err, p.script.sendRequests(p.sharingWrites), p.uploads.Wait())
	p.overlappingPuts, p.sharingWrites = nil, nil
	return err
}

// ReadFiles gets the file that each of the writes has stored.
func (p *PendingWrites) ReadFiles() error { return p.script.sendRequests(p.reads) }

// CreateAllocation creates a temporary allocation with one file.
func (s *Script) CreateAllocation() (record.Directory, error) {
	directory := makeTemporaryDirectory()
	err := s.sendRequests([]*record.Request{{Kind: record.KindCreateAllocation, Directory: directory}})
	return directory, errors.Join(err, s.sendRequests([]*record.Request{makePutRequest(record.KindPut, directory, inlineSize)}))
}

// DeleteAllocation deletes a result of CreateAllocation.
func (s *Script) DeleteAllocation(directory record.Directory) error {
	return s.sendRequests([]*record.Request{makeAllocationDeletion(directory)})
}

// ReadAllocation gets the file of a result of CreateAllocation.
func (s *Script) ReadAllocation(directory record.Directory) error {
	return s.sendRequests([]*record.Request{makeGetRequest(directory, 0)})
}
