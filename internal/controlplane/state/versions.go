package state

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Builds has the build of each process.
type Builds map[ProcessName]cluster.Build

// ListBuilds returns what each node and gateway ran when it last registered. One that is down counts until it is removed.
func (t *Transaction) ListBuilds() Builds {
	listed := Builds{}
	for node := range t.Nodes.Scan(t.Base.Nodes) {
		if node.State != cluster.NodeRemoved {
			listed[ProcessName{security.RoleNode, node.Name}] = node.Build
		}
	}
	for gateway := range t.Gateways.Scan(t.Base.Gateways) {
		if !gateway.IsRemoved {
			listed[ProcessName{security.RoleGateway, gateway.Name}] = gateway.Build
		}
	}
	return listed
}

// RaiseClusterVersion does nothing unless version is higher. The new change serial makes each node store the version.
func (t *Transaction) RaiseClusterVersion(version wire.Version) {
	if version > t.Header.ClusterVersion {
		t.Header.ClusterVersion, t.Header.ChangeSerial = version, t.GetChangeSerial()
		t.PutHeader()
	}
}

// CheckClusterVersion returns api.ErrIncompatible unless a node, gateway or controller of build may run under version.
func CheckClusterVersion(subject string, build cluster.Build, version wire.Version) error {
	if build.Supports(version) {
		return nil
	}
	advice := "it is too old, so upgrade it"
	if build.MinVersion > version {
		advice = fmt.Sprintf("it is too new, so first upgrade the whole cluster to a release that has wire version %d", version+1)
	}
	return api.NewError(api.ErrIncompatible, "%s is release %s, and the cluster version is %d: %s", subject, build, version, advice)
}

// CheckClientVersion returns api.ErrIncompatible if the cluster version refuses a client of build.
func CheckClientVersion(build cluster.Build, version wire.Version) error {
	if build.MaxVersion >= wire.GetMinClientVersion(version) {
		return nil
	}
	return api.NewError(api.ErrIncompatible,
		"this client is release %s, and the cluster version is %d: it is too old, so upgrade it to release %s", build, version, wire.Release)
}

// CheckStoredVersion refuses a state that this controller could misread. Its first write raises an earlier version to wire.MinVersion.
func CheckStoredVersion(version wire.Version) error {
	return CheckClusterVersion("this controller", wire.GetBuild(), max(version, wire.MinVersion))
}

// CheckCommonVersion returns api.ErrIncompatible unless build and own share a wire version.
func CheckCommonVersion(subject string, build, own cluster.Build) error {
	if own.HasCommonVersion(build) {
		return nil
	}
	return api.NewError(api.ErrIncompatible, "%s is release %s, and the controller that it has called is release %s; upgrade the older one",
		subject, build, own)
}
