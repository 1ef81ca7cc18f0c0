package state

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"iter"
	"maps"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// ProcessName identifies a caller in messages.
type ProcessName struct {
	Role security.Role
	Name string
}

func (p ProcessName) String() string { return string(p.Role) + " " + p.Name }

// IsGatewayRemoved takes nil for a gateway that has not registered.
func IsGatewayRemoved(gateway *cluster.Gateway) bool { return gateway != nil && gateway.IsRemoved }

// ListGateways returns those that have registered, and are not removed.
func (s *State) ListGateways() []*cluster.Gateway {
	return slices.DeleteFunc(slices.Collect(maps.Values(s.Gateways)), IsGatewayRemoved)
}

// NameRecord is what a node's or gateway's name stands for. Only its latest certificate is valid.
type NameRecord struct {
	ID        uint32 `json:"id"`
	PublicKey []byte `json:"public_key"`
	// ReplacedKeys has the public keys of the earlier certificates, which every process refuses.
	ReplacedKeys [][]byte `json:"replaced_keys,omitempty"`
}

// NewReplacedError refuses a certificate that a later one has replaced.
func NewReplacedError(role security.Role, name string) error {
	return api.NewError(api.ErrCertificateReplaced, "%s %q has since joined with another certificate", role, name)
}

// FormatNameKey returns the key of a NameRecord.
func FormatNameKey(role security.Role, name string) string { return string(role) + "/" + name }

// ScanJoined iterates over the names that have obtained a certificate for role, each with its latest ID.
// A certificate grants access even if its holder never registers.
func (s *State) ScanJoined(role security.Role) iter.Seq2[string, uint32] {
	return func(yield func(string, uint32) bool) {
		for key, record := range s.Names {
			if name, hasRole := strings.CutPrefix(key, FormatNameKey(role, "")); hasRole && !yield(name, record.ID) {
				return
			}
		}
	}
}

// IsRevoked reports whether the node or gateway is removed.
func (t *Transaction) IsRevoked(role security.Role, id uint32) bool {
	if role == security.RoleNode {
		return t.IsRemoved(cluster.NodeID(id))
	}
	return IsGatewayRemoved(t.Gateways.Get(cluster.GatewayID(id)))
}

// AssignID issues the next ID of a node or a gateway.
func (t *Transaction) AssignID(role security.Role) uint32 {
	if role == security.RoleNode {
		t.Header.LastNodeID++
		return uint32(t.Header.LastNodeID)
	}
	t.Header.LastGatewayID++
	return uint32(t.Header.LastGatewayID)
}

// Process identifies a node or a gateway.
type Process struct {
	Role security.Role
	ID   uint32
}

// NewRemovedError refuses a removed node or gateway.
func NewRemovedError(role security.Role, name string) error {
	return api.NewError(api.ErrSuperseded, "%s %q was removed from the cluster; with an empty data directory it joins as a new %[1]s",
		role, name)
}

// IsRemoved is false for an unknown node.
func (t *Transaction) IsRemoved(id cluster.NodeID) bool {
	node := t.Nodes.Get(id)
	return node != nil && node.State == cluster.NodeRemoved
}

// DescribeNodes omits the removed nodes that have no slot.
func (s *State) DescribeNodes() *[]api.NodeInfo {
	infos := []api.NodeInfo{}
	for name, id := range s.ScanJoined(security.RoleNode) {
		if s.Nodes[cluster.NodeID(id)] == nil {
			infos = append(infos, api.NodeInfo{Node: cluster.Node{ID: cluster.NodeID(id), Name: name}})
		}
	}
	dataCounts := s.countDataAllocations()
	for id := range s.Nodes {
		if info := s.describeNode(id, dataCounts); info.State != cluster.NodeRemoved || info.Groups > 0 {
			infos = append(infos, info)
		}
	}
	slices.SortFunc(infos, func(a, b api.NodeInfo) int { return cmp.Compare(a.ID, b.ID) })
	return &infos
}

func (s *State) describeNode(id cluster.NodeID, dataCounts map[cluster.GroupID]int) api.NodeInfo {
	info := api.NodeInfo{Node: *s.Nodes[id]}
	if end := s.Header.MaintenanceEnds[id]; time.Now().Before(end) {
		info.MaintenanceUntil = end
	}
	for _, group := range s.GroupsByNode[id] {
		switch _, isMember := group.FindSlot(id); {
		case isMember:
			info.Groups++
			info.Allocations += s.countAllocations(group.ID) - dataCounts[group.ID]
		case group.Incoming.Node == id:
			info.IncomingGroups++
		default:
			info.FormerGroups++
		}
	}
	return info
}

// FindNode returns the latest node of that name, which may be removed. It has no address if it never registered.
func (t *Transaction) FindNode(name string) (cluster.Node, error) {
	if record := t.Names.Get(FormatNameKey(security.RoleNode, name)); record != nil {
		return *cmp.Or(t.Nodes.Get(cluster.NodeID(record.ID)), &cluster.Node{ID: cluster.NodeID(record.ID), Name: name}), nil
	}
	return cluster.Node{}, api.NewError(api.ErrNotFound, "node %.80q", name)
}

// IsReplaced reports whether a later certificate has replaced that of publicKey.
func (t *Transaction) IsReplaced(publicKey []byte) bool {
	return t.Base.ReplacedKeys[string(publicKey)] || t.ReplacedKeys.Get(hex.EncodeToString(publicKey)) != nil
}

// removeRegistryRecord applies a deletion of mergeOrigin. It logs no change, because every client gets a full map after it.
func (s *State) removeRegistryRecord(table, name string) error {
	if table == nameTable {
		delete(s.Names, name)
		return nil
	}
	id, err := strconv.ParseUint(name, 10, 32)
	if err != nil {
		return err
	}
	switch table {
	case nodeTable:
		delete(s.Nodes, cluster.NodeID(id))
		delete(s.RemovedNodes, cluster.NodeID(id))
	case diskTable:
		delete(s.Disks, cluster.NodeID(id))
	case gatewayTable:
		delete(s.Gateways, cluster.GatewayID(id))
	default:
		return fmt.Errorf("table %q has no deletions", table)
	}
	return nil
}

// labelPattern keeps process names and failure domains printable.
var labelPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:/-]{0,252}$`)

// ValidateLabel checks the name of a process or a failure domain.
func ValidateLabel(field, value string) error {
	if !labelPattern.MatchString(value) {
		return api.NewError(api.ErrInvalidArgument, "%s %.80q must match %s", field, value, labelPattern)
	}
	return nil
}

// ValidateAddress requires an address that other machines can dial.
func ValidateAddress(address string) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
		return api.NewError(api.ErrInvalidArgument, "advertise address %.80q must be a host:port that other machines can dial", address)
	}
	return nil
}
