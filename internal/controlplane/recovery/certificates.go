package recovery

import (
	"bytes"
	"cmp"
	"encoding/hex"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// replaceOutdatedCertificate lets the holder of a node's latest disk keep the name. A lost history that had itself
// recovered the name without a public key could not list the state's certificate as replaced.
func replaceOutdatedCertificate(t *state.Transaction, peer security.Peer, progress api.Progress) {
	id := cluster.NodeID(peer.ID)
	name, disk := t.Names.Get(state.FormatNameKey(peer.Role, peer.Name)), t.Disks.Get(id)
	hasOtherCertificate := name != nil && name.ID == peer.ID && name.PublicKey != nil && !bytes.Equal(name.PublicKey, peer.PublicKey[:])
	hasLatestDisk := disk != nil && disk.Incarnation == progress.Disks[id].Incarnation
	if hasOtherCertificate && hasLatestDisk && !t.IsReplaced(peer.PublicKey[:]) && !t.Base.IncludesPosition(progress.Position) {
		t.ReplacedKeys.Put(hex.EncodeToString(name.PublicKey), name.PublicKey)
	}
}

// AdoptCertificate binds a name to a certificate that the authority issued in a lost history. It writes nothing after an error.
func AdoptCertificate(t *state.Transaction, peer security.Peer) error {
	key := state.FormatNameKey(peer.Role, peer.Name)
	record := *cmp.Or(t.Names.Get(key), &state.NameRecord{})
	isSameID := record.ID == peer.ID
	if isSameID && bytes.Equal(record.PublicKey, peer.PublicKey[:]) {
		return nil
	}
	hasOtherCertificate := isSameID && record.PublicKey != nil && !t.IsReplaced(record.PublicKey)
	if record.ID > peer.ID || hasOtherCertificate || t.IsReplaced(peer.PublicKey[:]) {
		return state.NewReplacedError(peer.Role, peer.Name)
	}
	for other := range t.Base.ScanJoined(peer.Role) {
		if holder := t.Names.Get(state.FormatNameKey(peer.Role, other)); holder != nil && holder.ID == peer.ID && other != peer.Name {
			return api.NewError(api.ErrPermission, "ID %d of %s belongs to %q; start it with an empty data directory", peer.ID, peer, other)
		}
	}
	if peer.Role == security.RoleGateway && !isSameID && record.ID != 0 {
		// A command finds only the latest gateway of a name, so nothing else could remove the earlier one.
		earlier := cluster.Gateway{ID: cluster.GatewayID(record.ID), Name: peer.Name, IsRemoved: true}
		t.Gateways.Put(earlier.ID, earlier)
	}
	record.ID, record.PublicKey = peer.ID, peer.PublicKey[:]
	t.Names.Put(key, record)
	if peer.Role == security.RoleNode {
		t.Header.LastNodeID = max(t.Header.LastNodeID, cluster.NodeID(peer.ID))
	} else {
		t.Header.LastGatewayID = max(t.Header.LastGatewayID, cluster.GatewayID(peer.ID))
	}
	return nil
}
