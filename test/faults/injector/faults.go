package injector

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/test/faults/checker"
	"github.com/picoleta/ostraka/test/faults/record"
	"github.com/picoleta/ostraka/test/faults/workload"
)

// fault is an injected fault that has not been healed.
type fault struct {
	outages []*record.Outage
	// processes must serve again before the fault counts as recovered.
	processes []*process
	undo      func() error
}

// runStep calls step unless an earlier one has failed, so an episode reads as a plain sequence.
func (i *injector) runStep(step func(context.Context) error) {
	if i.err == nil {
		ctx, cancel := context.WithTimeout(i.ctx, i.config.RecoveryTimeout)
		defer cancel()
		i.err = errors.Join(step(ctx), i.ctx.Err())
	}
}

// retryStep repeats step until it succeeds.
func (i *injector) retryStep(step func(context.Context) error) {
	i.runStep(func(ctx context.Context) error {
		var failure error
		_ = workload.RetryUntilSuccess(ctx, func() error {
			err := step(ctx)
			// An attempt that the timeout has interrupted says less than the one before it.
			if err == nil || failure == nil || ctx.Err() == nil {
				failure = err
			}
			return err
		})
		return failure
	})
}

// runAction repeats an operator's action until it succeeds, and counts it and its failed attempts.
func (i *injector) runAction(name, subject string, action func(context.Context) error) {
	i.retryStep(func(ctx context.Context) error {
		err := action(ctx)
		if err != nil {
			i.logEvent("  %s %s failed: %v", name, subject, err)
			i.timeline.Actions["failed "+name]++
		}
		return err
	})
	if i.err == nil {
		i.logEvent("  %s %s", name, subject)
		i.timeline.Actions[name]++
	}
}

// runCheckedAction is runAction for an action that needs only the controllers. It records each failed attempt for the checker.
func (i *injector) runCheckedAction(name, subject string, action func(context.Context) error) {
	i.runAction(name, subject, func(ctx context.Context) error {
		begun := record.GetTime()
		err := action(ctx)
		if err != nil {
			period := record.Period{Begun: begun, Ended: record.GetTime()}
			i.timeline.FailedActions = append(i.timeline.FailedActions, record.FailedAction{Period: period, Name: name, Error: err.Error()})
		}
		return err
	})
}

func (i *injector) logEvent(format string, arguments ...any) {
	fmt.Fprintf(i.log, "%s %d %s\n", time.Now().Format("15:04:05.000"), record.GetTime(), fmt.Sprintf(format, arguments...))
}

func (i *injector) sleep(duration time.Duration) {
	if i.err == nil {
		workload.Sleep(i.ctx, duration)
	}
}

// injectFault records the times around apply, and adds the fault to the active ones.
func (i *injector) injectFault(injected *fault, description string, apply func() error) *fault {
	i.runStep(func(context.Context) error {
		i.logEvent("  %s", description)
		i.faultCount++
		begun := record.GetTime()
		err := apply()
		for _, outage := range injected.outages {
			outage.Fault, outage.Begun, outage.Injected = i.faultCount, begun, record.GetTime()
		}
		i.timeline.Outages = append(i.timeline.Outages, injected.outages...)
		i.activeFaults = append(i.activeFaults, injected)
		return err
	})
	return injected
}

func (i *injector) injectProcessFault(kind record.OutageKind, target *process, apply, undo func() error) *fault {
	outages := []*record.Outage{{Kind: kind, Process: target.name}}
	return i.injectFault(&fault{outages, []*process{target}, undo}, fmt.Sprint(kind, " ", target.name), apply)
}

func (i *injector) killProcess(target *process) *fault {
	return i.injectProcessFault(record.OutageKill, target, target.kill, target.start)
}

func (i *injector) pauseProcess(target *process) *fault {
	return i.injectProcessFault(record.OutagePause, target, target.pause, target.resume)
}

// killTogether is one fault. It pauses all targets first, so that none sees another die.
func (i *injector) killTogether(targets []*process) *fault {
	crash := &fault{processes: targets, undo: func() error { return applyToAll(targets, (*process).start) }}
	for _, target := range targets {
		crash.outages = append(crash.outages, &record.Outage{Kind: record.OutageGroupKill, Process: target.name})
	}
	return i.injectFault(crash, "kill "+joinNames(targets), func() error {
		return errors.Join(applyToAll(targets, (*process).pause), applyToAll(targets, (*process).kill))
	})
}

// replaceDisk gives a killed server the disk in image, or an empty one if image is empty. The fault ends with endDataLosses.
func (i *injector) replaceDisk(server *process, image string) {
	i.runStep(func(context.Context) error { return i.checkLossBudget(server) })
	kind := record.OutageOldDisk
	if image == "" {
		kind = record.OutageWipe
	}
	loss := i.injectProcessFault(kind, server, func() error {
		if err := os.RemoveAll(server.dataDirectory); err != nil || image == "" {
			return err
		}
		return os.Rename(image, server.dataDirectory)
	}, nil)
	i.activeFaults = slices.DeleteFunc(i.activeFaults, func(active *fault) bool { return active == loss })
	i.dataLosses = append(i.dataLosses, loss.outages...)
}

// checkLossBudget returns an error if P2 does not cover the loss of the disk of server. The controllers may lose all of theirs.
func (i *injector) checkLossBudget(server *process) error {
	budget := record.WriteQuorum - record.ReadQuorum
	if i.isQuiescent {
		budget = record.MemberCount - record.ReadQuorum
	}
	if server.role == roleNode && len(i.dataLosses) >= budget {
		return fmt.Errorf("the episode exceeds the fault budget: %s would be lost beside %d unrepaired disks", server.name, len(i.dataLosses))
	}
	return nil
}

func getImagePath(server *process) string { return server.dataDirectory + ".image" }

// copyDisks stores an image of the disk of each of servers at getImagePath, as of a power cut that loses no write.
func (i *injector) copyDisks(servers ...*process) {
	pauses := i.injectIntoEach(servers, i.pauseProcess)
	i.runStep(func(context.Context) error {
		return applyToAll(servers, func(server *process) error {
			return runProgram("cp", "-a", server.dataDirectory, getImagePath(server))
		})
	})
	i.healFaults(pauses...)
}

func runProgram(arguments ...string) error {
	if output, err := newCommand(nil, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

type direction string

const (
	bothDirections direction = "both directions"
	outgoing       direction = "outgoing"
	incoming       direction = "incoming"
)

// partitionNetwork drops packets between side and others. Either direction suffices to prevent calls in both.
func (i *injector) partitionNetwork(side, others []*process, dropped direction) *fault {
	var links []link
	priority := 1 + i.faultCount%maxRulePriority
	partition := &fault{undo: func() error { return changeRules("delete", priority, links) }}
	for _, member := range side {
		for _, other := range others {
			if dropped != incoming {
				links = append(links, link{member, other})
			}
			if dropped != outgoing {
				links = append(links, link{other, member})
			}
		}
	}
	for _, pair := range [][2][]*process{{side, others}, {others, side}} {
		for _, member := range pair[0] {
			outage := &record.Outage{Kind: record.OutagePartition, Process: member.name}
			// A client that is cut off from everything has no fault of its own: its writes must still return in time.
			if len(pair[1]) < len(i.getProcesses())-1 || member.role != roleNode {
				outage.Peers = listNames(pair[1])
			}
			partition.outages = append(partition.outages, outage)
		}
	}
	description := fmt.Sprintf("partition (%s) %s from %s", dropped, joinNames(side), joinNames(others))
	return i.injectFault(partition, description, func() error { return changeRules("add", priority, links) })
}

func listNames(processes []*process) (names []string) {
	for _, element := range processes {
		names = append(names, element.name)
	}
	return names
}

func joinNames(processes []*process) string { return strings.Join(listNames(processes), ",") }

// undoFaults ends faults, without waiting for their processes.
func (i *injector) undoFaults(faults ...*fault) {
	for _, healed := range faults {
		i.runStep(func(context.Context) error {
			i.logEvent("  heal fault %d (%s %s)", healed.outages[0].Fault, healed.outages[0].Kind, healed.outages[0].Process)
			for _, outage := range healed.outages {
				outage.Healing = record.GetTime()
			}
			i.activeFaults = slices.DeleteFunc(i.activeFaults, func(active *fault) bool { return active == healed })
			i.healingFaults = append(i.healingFaults, healed)
			return healed.undo()
		})
	}
}

// healFaults ends faults, and waits until their processes serve, and those of earlier calls of undoFaults.
func (i *injector) healFaults(faults ...*fault) {
	i.undoFaults(faults...)
	i.runStep(func(ctx context.Context) error {
		var processes []*process
		for _, healed := range i.healingFaults {
			processes = append(processes, healed.processes...)
		}
		if err := i.waitUntilServing(ctx, processes); err != nil {
			return err
		}
		for _, healed := range i.healingFaults {
			for _, outage := range healed.outages {
				outage.Recovered = record.GetTime()
			}
		}
		i.healingFaults = nil
		return nil
	})
}

func (i *injector) healAllFaults() { i.healFaults(slices.Clone(i.activeFaults)...) }

// waitForRepair returns once all 10 nodes have everything that was written so far, so that the promises cover a further lost disk.
func (i *injector) waitForRepair() {
	i.runStep(i.waitUntilRepaired)
	i.endDataLosses()
}

func (i *injector) endDataLosses() {
	i.runStep(func(context.Context) error {
		for _, loss := range i.dataLosses {
			loss.Healing, loss.Recovered = record.GetTime(), record.GetTime()
		}
		i.dataLosses = nil
		return nil
	})
}

// waitForReconnection returns once no earlier fault can excuse a failure, so that the checker holds the next episode to P6.
func (i *injector) waitForReconnection() {
	var end int64
	for _, outage := range i.timeline.Outages {
		end = max(end, checker.GetReconnectTime(outage))
	}
	i.sleep(time.Duration(end - record.GetTime()))
}
