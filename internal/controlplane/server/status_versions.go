package server

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	findingUpgradePending      api.FindingKind = "upgrade_pending"
	findingIncompatibleVersion api.FindingKind = "incompatible_version"

	// refusalNoticePeriod is how long the status shows a refusal that is not repeated.
	refusalNoticePeriod = 10 * time.Minute
	maxRefusalCount     = 100
)

// refusal is the last request of an incompatible process or client.
type refusal struct {
	Role  security.Role `json:"role"`
	Name  string        `json:"name"`
	Build cluster.Build `json:"build"`
	Time  time.Time     `json:"time"`
}

// refusalLog has the recent refusals of one controller, the latest last. It is safe for concurrent use.
type refusalLog struct {
	mutex   sync.Mutex
	entries []refusal
}

func (l *refusalLog) addRefusal(caller processName, build cluster.Build) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries = slices.DeleteFunc(l.entries, func(entry refusal) bool { return processName{entry.Role, entry.Name} == caller })
	l.entries = append(l.entries[max(0, len(l.entries)+1-maxRefusalCount):], refusal{caller.role, caller.name, build, time.Now()})
}

func (l *refusalLog) listRefusals() []refusal {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.entries), func(entry refusal) bool { return time.Since(entry.Time) > refusalNoticePeriod })
}

// versionInputs is what the state says about versions.
type versionInputs struct {
	clusterVersion wire.Version
	builds         builds
}

func (s *state) copyVersions() versionInputs {
	return versionInputs{s.header.ClusterVersion, newTransaction(s, nil).listBuilds()}
}

func (b *statusBuilder) summarizeVersions(inputs versionInputs) {
	b.ClusterVersion = inputs.clusterVersion
	for name, report := range b.controllerReports {
		if report != nil {
			inputs.builds[processName{security.RoleController, name}] = report.Build
		}
	}
	b.Builds = inputs.builds.countProcesses()
	highest := b.Builds[len(b.Builds)-1].MaxVersion
	for process, build := range inputs.builds {
		if build.MaxVersion < highest {
			b.addFindings(api.Finding{
				Kind: findingUpgradePending, Severity: api.HealthHealthy, Subject: process.String(),
				Description: fmt.Sprintf("last ran release %s, which lacks wire version %d", build, highest),
				NextStep:    "start it with the new release, or remove it if it is lost",
			})
		}
	}
	b.summarizeRefusals()
}

// countProcesses returns the builds in ascending order of version.
func (b builds) countProcesses() []api.BuildCount {
	counts := map[cluster.Build]api.BuildCount{}
	for process, build := range b {
		count := counts[build]
		count.Build = build
		switch process.role {
		case security.RoleController:
			count.Controllers++
		case security.RoleNode:
			count.Nodes++
		default:
			count.Gateways++
		}
		counts[build] = count
	}
	return slices.SortedFunc(maps.Values(counts), func(a, b api.BuildCount) int {
		return cmp.Or(cmp.Compare(a.MaxVersion, b.MaxVersion), cmp.Compare(a.MinVersion, b.MinVersion), cmp.Compare(a.Release, b.Release))
	})
}

// summarizeRefusals leaves out the processes that have since started with a compatible build.
func (b *statusBuilder) summarizeRefusals() {
	latest := map[processName]refusal{}
	for _, report := range b.controllerReports {
		for _, entry := range cmp.Or(report, &controllerReport{}).Refusals {
			if caller := (processName{entry.Role, entry.Name}); entry.Time.After(latest[caller].Time) {
				latest[caller] = entry
			}
		}
	}
	for _, node := range b.view.nodes {
		if node.Up {
			delete(latest, processName{security.RoleNode, node.Name})
		}
	}
	for _, gateway := range b.gateways {
		if gateway.Up {
			delete(latest, processName{security.RoleGateway, gateway.Name})
		}
	}
	for caller, entry := range latest {
		if caller.role == security.RoleController && b.controllerReports[caller.name] != nil {
			continue
		}
		b.addFindings(api.Finding{
			Kind: findingIncompatibleVersion, Severity: api.HealthHealthy, Subject: caller.String(),
			Description: fmt.Sprintf("was refused at %s with release %s; the controllers are release %s, and the cluster version is %d",
				entry.Time.UTC().Format(time.RFC3339), entry.Build, wire.GetBuild(), b.ClusterVersion),
			NextStep: "run it with the controllers' release",
		})
	}
}
