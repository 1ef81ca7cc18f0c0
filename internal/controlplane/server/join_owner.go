package server

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// checkStoreOwner refuses a node whose data directory belongs to another. It precedes the certificate,
// which would replace both the directory's identity and the valid certificate of the requested name.
func checkStoreOwner(t *state.Transaction, request *api.JoinRequest) error {
	if len(request.StoreOwnerIDs) == 0 || hasOwnStore(t, request) {
		return nil
	}
	ownerID := request.StoreOwnerIDs[0]
	for name, id := range t.Base.ScanJoined(request.Role) {
		if id == ownerID && !t.IsRevoked(request.Role, id) {
			return api.NewError(api.ErrInvalidArgument,
				"data directory has the store of node %q, and is unchanged; correct --name %q or --data-dir", name, request.Name)
		}
	}
	return api.NewError(api.ErrInvalidArgument,
		"data directory has the store of node %d, which is removed or unknown, and is unchanged; a new node needs an empty directory",
		ownerID)
}

// hasOwnStore reports whether the applicant has a store of the node that the state knows by its name.
func hasOwnStore(t *state.Transaction, request *api.JoinRequest) bool {
	stored := t.Names.Get(state.FormatNameKey(request.Role, request.Name))
	return request.Role == security.RoleNode && stored != nil && slices.Contains(request.StoreOwnerIDs, stored.ID) &&
		!t.IsRevoked(request.Role, stored.ID)
}
