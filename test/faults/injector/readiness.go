package injector

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/test/faults/record"
	"github.com/picoleta/ostraka/test/faults/workload"
)

// applyToAll calls action for all processes at once.
func applyToAll(processes []*process, action func(*process) error) error {
	var group sync.WaitGroup
	failures := make([]error, len(processes))
	for index, target := range processes {
		group.Go(func() { failures[index] = action(target) })
	}
	group.Wait()
	return errors.Join(failures...)
}

// waitUntilServing returns once each of processes does its job. A node then votes, but may still be behind.
func (c *cluster) waitUntilServing(ctx context.Context, processes []*process) error {
	nodes := slices.DeleteFunc(slices.Clone(processes), func(p *process) bool { return p.role != roleNode })
	if len(nodes) > 0 {
		if err := workload.RetryUntilSuccess(ctx, func() error { return c.checkVoting(ctx, nodes) }); err != nil {
			return errors.Join(err, applyToAll(c.getProcesses(), (*process).checkRunning))
		}
	}
	return applyToAll(processes, func(target *process) (err error) {
		switch target.role {
		case roleController:
			err = workload.RetryUntilSuccess(ctx, func() error {
				_, err := c.observer.GetStatus(ctx)
				return err
			})
		case roleGateway:
			err = workload.WaitForGateway(ctx, c.clientConfig, getEndpoint(target))
		case roleClient:
			select {
			case <-target.ready:
			case <-ctx.Done():
				err = ctx.Err()
			}
		case roleMount:
			err = waitForMount(ctx, target)
		case roleNode:
		}
		if err != nil {
			err = fmt.Errorf("%s does not serve: %w", target.name, err)
		}
		return errors.Join(err, target.checkRunning())
	})
}

func (c *cluster) checkVoting(ctx context.Context, nodes []*process) error {
	inspections, err := workload.InspectAllocations(ctx, c.observer)
	if err != nil {
		return err
	}
	for _, inspection := range inspections {
		for _, node := range nodes {
			index := slices.IndexFunc(inspection.Members, func(member record.Member) bool { return member.Node == node.name })
			isVoting := index >= 0 && inspection.Members[index].State == record.StateVoting
			mayBeNoMember := index < 0 && len(c.nodes) > record.MemberCount
			if !isVoting && !mayBeNoMember {
				return fmt.Errorf("%s does not vote in %s: %+v", node.name, inspection.Allocation, inspection.Members)
			}
		}
	}
	if len(c.nodes) > record.MemberCount {
		return c.checkReporting(ctx, nodes)
	}
	return nil
}

// checkReporting requires that each of nodes is registered and answers a survey. It also applies to a node without any group.
func (c *cluster) checkReporting(ctx context.Context, nodes []*process) error {
	for _, node := range nodes {
		info, err := c.getNodeInfo(ctx, node)
		if err != nil {
			return err
		}
		if !info.Up {
			return fmt.Errorf("%s is not up", node.name)
		}
	}
	status, err := c.observer.GetStatus(ctx)
	if err == nil && slices.ContainsFunc(nodes, func(node *process) bool { return slices.Contains(status.DownNodes, node.name) }) {
		return fmt.Errorf("the nodes %v do not report", status.DownNodes)
	}
	return err
}

func (c *cluster) getNodeInfo(ctx context.Context, node *process) (client.Node, error) {
	infos, err := c.observer.ListNodes(ctx)
	if err != nil {
		return client.Node{}, err
	}
	index := slices.IndexFunc(infos, func(info client.Node) bool { return info.Name == node.name })
	if index < 0 {
		return client.Node{}, fmt.Errorf("%s is not registered", node.name)
	}
	return infos[index], nil
}

// getVersionBound returns at least the last acknowledged version. No client can read that of a data allocation.
func (c *cluster) getVersionBound(ctx context.Context, inspection *record.Inspection) (version uint64, err error) {
	if !workload.IsDataInspection(inspection) {
		return c.observer.Allocation(inspection.Allocation).GetVersion(ctx)
	}
	for _, member := range inspection.Members {
		version = max(version, member.Version+member.TentativeBatches)
	}
	return version, nil
}

// waitUntilRepaired returns once every member has had all versions from before the call, with their fragments.
// Under load the members are never all equal at one instant.
func (c *cluster) waitUntilRepaired(ctx context.Context) error {
	type replica struct{ allocation, node string }
	requiredVersions, isRepaired := map[string]uint64{}, map[replica]bool{}
	return workload.RetryUntilSuccess(ctx, func() error {
		inspections, err := workload.InspectAllocations(ctx, c.observer)
		if err != nil {
			return err
		}
		for _, inspection := range inspections {
			name := inspection.Allocation
			// A temporary allocation may have been created again, with fewer versions. A data allocation may have undone a batch.
			if required, found := requiredVersions[name]; !found || record.IsTemporary(name) || workload.IsDataInspection(inspection) {
				current, err := c.getVersionBound(ctx, inspection)
				if err != nil {
					return err
				}
				if !found || current < required {
					requiredVersions[name] = current
				}
			}
			for _, member := range inspection.Members {
				if member.State == record.StateVoting && member.Version >= requiredVersions[name] && member.MissingFragments == 0 {
					isRepaired[replica{name, member.Node}] = true
				} else if !isRepaired[replica{name, member.Node}] {
					err = fmt.Errorf("%s is not repaired to version %d: %+v", name, requiredVersions[name], member)
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
