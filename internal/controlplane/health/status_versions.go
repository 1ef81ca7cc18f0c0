package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	findingUpgradePending api.FindingKind = "upgrade_pending"
	// FindingIncompatibleVersion names a caller that was refused for its release.
	FindingIncompatibleVersion api.FindingKind = "incompatible_version"
)

// versionInputs is what the state says about versions.
type versionInputs struct {
	clusterVersion wire.Version
	builds         state.Builds
	// isNew means that the controllers will raise the version by themselves.
	isNew bool
}

func copyVersions(s *state.State) versionInputs {
	return versionInputs{s.Header.ClusterVersion, state.NewTransaction(s, nil).ListBuilds(), s.Header.IsNew}
}

func (b *statusBuilder) summarizeVersions(inputs versionInputs) {
	b.ClusterVersion = inputs.clusterVersion
	for name, report := range b.controllerReports {
		if report != nil {
			inputs.builds[state.ProcessName{Role: security.RoleController, Name: name}] = report.Build
		}
	}
	b.Builds = countProcesses(inputs.builds)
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
	if lowest := b.Builds[0].MaxVersion; lowest == highest && lowest > b.ClusterVersion && !inputs.isNew {
		b.addUpgradeFinding(highest)
	}
	b.summarizeRefusals()
}

// addUpgradeFinding adds none while a controller does not answer, because its release is unknown.
func (b *statusBuilder) addUpgradeFinding(version wire.Version) {
	finding := api.Finding{
		Kind: api.FindingUpgradePossible, Severity: api.HealthHealthy, Subject: "cluster",
		Description: fmt.Sprintf("its version is %d, and every process supports %d", b.ClusterVersion, version),
		NextStep:    "run `ostraka cluster upgrade`, after which no process can return to an earlier release",
	}
	oldClientCount := 0
	for _, report := range b.controllerReports {
		if report == nil {
			return
		}
		oldClientCount += report.OldClientCount
	}
	if oldClientCount > 0 {
		finding.Description += fmt.Sprintf(", which would refuse the clients of %d open connections", oldClientCount)
		finding.NextStep = "upgrade those clients, which the command names; then " + finding.NextStep
	}
	b.addFindings(finding)
}

// countProcesses returns the builds in ascending order of version.
func countProcesses(b state.Builds) []api.BuildCount {
	counts := map[cluster.Build]api.BuildCount{}
	for process, build := range b {
		count := counts[build]
		count.Build = build
		switch process.Role {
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
	latest := map[state.ProcessName]etcdmember.Refusal{}
	for _, report := range b.controllerReports {
		for _, entry := range cmp.Or(report, &etcdmember.ControllerReport{}).Refusals {
			if caller := (state.ProcessName{Role: entry.Role, Name: entry.Name}); entry.Time.After(latest[caller].Time) {
				latest[caller] = entry
			}
		}
	}
	for _, node := range b.View.Nodes {
		if node.Up {
			delete(latest, state.ProcessName{Role: security.RoleNode, Name: node.Name})
		}
	}
	for _, gateway := range b.gateways {
		if gateway.Up {
			delete(latest, state.ProcessName{Role: security.RoleGateway, Name: gateway.Name})
		}
	}
	for caller, entry := range latest {
		if caller.Role == security.RoleController && b.controllerReports[caller.Name] != nil {
			continue
		}
		b.addFindings(api.Finding{
			Kind: FindingIncompatibleVersion, Severity: api.HealthHealthy, Subject: caller.String(),
			Description: fmt.Sprintf("was refused at %s with release %s; the controllers are release %s, and the cluster version is %d",
				entry.Time.UTC().Format(time.RFC3339), entry.Build, wire.GetBuild(), b.ClusterVersion),
			NextStep: "run it with the controllers' release",
		})
	}
}
