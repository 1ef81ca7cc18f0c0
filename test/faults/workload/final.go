package workload

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/test/faults/record"
)

const (
	verifierName        = "verifier"
	readBackConcurrency = 8
	// inspectionConcurrency is high, because an inspection waits 2 s for a member that is down.
	inspectionConcurrency = 256
)

// InspectAllocations asks the members of each of the workload's allocations for their state.
func InspectAllocations(ctx context.Context, connection *client.Client) ([]*record.Inspection, error) {
	temporaryNames, err := listTemporaryAllocations(ctx, connection)
	if err != nil {
		return nil, err
	}
	names := append(ListAllocations(), temporaryNames...)
	inspections := make([][]*record.Inspection, len(names))
	var group errgroup.Group
	group.SetLimit(inspectionConcurrency)
	for index, name := range names {
		group.Go(func() error {
			inspection, err := connection.Allocation(name).Inspect(ctx)
			if record.IsTemporary(name) && isDeleted(ctx, connection.Allocation(name), err) {
				return nil
			}
			inspections[index] = append(inspections[index], makeInspection(name, inspection.Members))
			for _, data := range inspection.DataGroups {
				inspections[index] = append(inspections[index], makeInspection(fmt.Sprint(name, dataGroupInfix, data.Group), data.Members))
			}
			return err
		})
	}
	err = group.Wait()
	return slices.Concat(inspections...), err
}

// dataGroupInfix follows the owner's name in that of a data allocation.
const dataGroupInfix = " in group "

// IsDataInspection reports whether a result of InspectAllocations is that of a data allocation.
func IsDataInspection(inspection *record.Inspection) bool {
	return strings.Contains(inspection.Allocation, dataGroupInfix)
}

func makeInspection(name string, members []client.MemberReport) *record.Inspection {
	inspection := &record.Inspection{Allocation: name}
	for _, member := range members {
		inspection.Members = append(inspection.Members, record.Member{
			Node: member.Node, State: member.State, Version: member.Version, HistoryHash: member.HistoryHash,
			TentativeBatches: member.TentativeBatches, MissingFragments: member.MissingFragments,
		})
	}
	return inspection
}

// CheckConvergence returns an error unless all members of allocation agree.
func CheckConvergence(ctx context.Context, allocation *client.Allocation) error {
	report, err := allocation.Inspect(ctx)
	if inspection := makeInspection(allocation.GetName(), report.Members); err == nil && !inspection.IsConverged() {
		return fmt.Errorf("the members have not converged: %+v", inspection)
	}
	return err
}

// WaitForConvergence returns the first inspections in which all members agree, or the last ones before ctx ends.
func WaitForConvergence(ctx context.Context, connection *client.Client) (inspections []*record.Inspection, isConverged bool) {
	for {
		// The deadline must not cut off the last inspection, which is the evidence of a failure.
		callContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), operationTimeout)
		inspections, err := InspectAllocations(callContext, connection)
		cancel()
		isConverged = err == nil
		for _, inspection := range inspections {
			isConverged = isConverged && inspection.IsConverged()
		}
		if isConverged || !Sleep(ctx, retryDelay) {
			return inspections, isConverged
		}
	}
}

// RecordConvergence adds the result of WaitForConvergence to the record.
func RecordConvergence(ctx context.Context, connection *client.Client, recordDirectory string) (isConverged bool, err error) {
	inspections, isConverged := WaitForConvergence(ctx, connection)
	writer, err := record.NewWriter(recordDirectory, verifierName)
	if err != nil {
		return false, err
	}
	for _, inspection := range inspections {
		err = errors.Join(err, writer.Append(&record.Event{Inspection: inspection}))
	}
	return isConverged, errors.Join(err, writer.Close())
}

// RecordReadBack lists each directory that the record has a write for, reads all its paths once, and adds that to the record.
func RecordReadBack(ctx context.Context, connection *client.Client, recordDirectory string) error {
	directories, mountedAllocations := map[record.Directory]bool{}, map[string]bool{}
	err := record.Scan(recordDirectory, record.Visitor{OnInvoke: func(operation *record.Operation) {
		if operation.Request.IsWrite() {
			directories[operation.Request.Directory] = true
		}
	}, OnMount: func(operation *record.MountOperation) {
		mountedAllocations[filepath.Dir(operation.Path)] = true
	}})
	if err != nil {
		return err
	}
	inspections, err := InspectAllocations(ctx, connection)
	if err != nil {
		return err
	}
	writer, err := record.NewWriter(recordDirectory, verifierName)
	if err != nil {
		return err
	}
	for _, inspection := range inspections {
		inspection.IsReadBack = true
		err = errors.Join(err, writer.Append(&record.Event{Inspection: inspection}))
	}
	var group errgroup.Group
	group.SetLimit(readBackConcurrency)
	for directory := range directories {
		group.Go(func() error { return readDirectory(ctx, writer, nativeFrontend{connection}, directory) })
	}
	for name := range mountedAllocations {
		group.Go(func() error { return readMountFiles(ctx, writer, connection.Allocation(name)) })
	}
	return errors.Join(err, group.Wait(), ctx.Err(), writer.Close())
}

func readDirectory(ctx context.Context, writer *record.Writer, target frontend, directory record.Directory) error {
	requests := []*record.Request{{Kind: record.KindList, Directory: directory, IsFinal: true}}
	for path := range record.PathCount {
		requests = append(requests, &record.Request{Kind: record.KindGet, Directory: directory, Path: path, IsFinal: true})
	}
	for _, request := range requests {
		if ctx.Err() != nil {
			break
		}
		if _, err := recordRequest(writer, target, request); err != nil {
			return err
		}
	}
	return nil
}
