package etcdmember

import (
	"os"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

// etcd replicates each member's peer address, and changes it only through a quorum, which controllers that have
// all moved cannot form. So Config.Peers alone says where a member is, and each controller corrects its own copy
// of the membership by name. No change of address enters the Raft log, whose replay would undo a later change.

// peerAddresses maps the name of each controller to its host:port.
type peerAddresses map[string]string

func (p peerAddresses) getURLs(name string) []string { return []string{"https://" + p[name]} }

func (p peerAddresses) hasMoved(member *membership.Member) bool {
	return p[member.Name] != "" && !slices.Equal(member.PeerURLs, p.getURLs(member.Name))
}

// rewriteStoredMembers must precede the start of etcd, which dials the addresses in its database.
func (p peerAddresses) rewriteStoredMembers(etcdDirectory string, logger *zap.Logger) error {
	path := datadir.ToBackendFileName(etcdDirectory)
	if _, err := os.Stat(path); err != nil {
		return nil //nolint:nilerr // etcd creates an absent database, and reports any other error.
	}
	database := backend.NewDefaultBackend(logger, path)
	store := schema.NewMembershipBackend(logger, database)
	store.MustCreateBackendBuckets()
	members, _ := store.MustReadMembersFromBackend()
	for _, member := range members {
		if p.hasMoved(member) {
			member.PeerURLs = p.getURLs(member.Name)
			store.MustSaveMemberToBackend(member)
		}
	}
	return database.Close()
}

// correctRunningMembers undoes the earlier addresses that a rejoined controller finds in the Raft log.
// It changes only memory, because only etcd's applier may write the database of a running member.
func (p peerAddresses) correctRunningMembers(member *Member) {
	members := member.Etcd.Server.Cluster().(*membership.RaftCluster)
	for _, current := range members.Members() {
		if p.hasMoved(current) {
			members.UpdateRaftAttributes(current.ID, membership.RaftAttributes{PeerURLs: p.getURLs(current.Name)}, membership.ShouldApplyV3(false))
		}
	}
}
