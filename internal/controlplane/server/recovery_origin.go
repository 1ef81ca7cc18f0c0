package server

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// Controllers that have lost everything look like a new cluster until the first node with data calls. A node or gateway
// with an empty data directory may call before it, and gets an ID that belongs to another.

// mergeOrigin makes a state that began empty continue the node's history, and withdraws what that state has issued.
func (t *transaction) mergeOrigin(from caller, submission *api.WitnessSubmission, controllerCount int) error {
	progress := submission.Progress
	if progress.Origin == t.header.Origin || t.base.includesPosition(progress.Position) {
		return nil
	}
	// The node's other controllers may be running, and two sets of controllers would issue the same epochs.
	if controllerCount == 1 && submission.ControllerCount > 1 {
		return api.NewError(api.ErrUnavailable,
			"%s has %d addresses in --controllers, and this controller began empty with only itself in --peers; correct either flag",
			from.Peer, submission.ControllerCount)
	}
	if t.header.LastGroupID != 0 {
		return api.NewError(api.ErrUnavailable,
			"%s and the controllers belong to two clusters that were started from the same secrets; empty the data directories of the wrong one",
			from.Peer)
	}
	for _, key := range slices.Concat(slices.Collect(maps.Keys(t.base.names)), slices.Collect(maps.Keys(t.names.pending))) {
		if record := t.names.get(key); record != nil {
			t.replacedKeys.put(hex.EncodeToString(record.PublicKey), record.PublicKey)
			t.names.remove(key)
		}
	}
	for _, node := range slices.Collect(t.nodes.scan(t.base.nodes)) {
		t.nodes.remove(node.ID)
		t.disks.remove(node.ID)
	}
	for _, gateway := range slices.Collect(t.gateways.scan(t.base.gateways)) {
		t.gateways.remove(gateway.ID)
	}
	t.header.Origin = progress.Origin
	return nil
}

// removeRegistryRecord applies a deletion of mergeOrigin. It logs no change, because every client gets a full map after it.
func (s *state) removeRegistryRecord(table, name string) error {
	if table == nameTable {
		delete(s.names, name)
		return nil
	}
	id, err := strconv.ParseUint(name, 10, 32)
	if err != nil {
		return err
	}
	switch table {
	case nodeTable:
		delete(s.nodes, cluster.NodeID(id))
		delete(s.removedNodes, cluster.NodeID(id))
	case diskTable:
		delete(s.disks, cluster.NodeID(id))
	case gatewayTable:
		delete(s.gateways, cluster.GatewayID(id))
	default:
		return fmt.Errorf("table %q has no deletions", table)
	}
	return nil
}
