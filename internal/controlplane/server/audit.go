package server

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// isAudited selects every change that a person can cause, so that a new endpoint is logged without further code.
// The writes that only nodes and gateways may make are their routine reports.
func isAudited[Request, Reply any](endpoint api.Endpoint[Request, Reply], allowed audience) bool {
	return endpoint.IsWrite && allowed&(admins|users|anonymous) != 0
}

// beginAudit describes a request before it runs, while its subject still exists. The result logs it with its outcome.
func (c *controller) beginAudit(path, address string, from caller, request any) (logOutcome func(error)) {
	attributes := []any{"action", path, "address", address}
	if from.key != nil {
		attributes = append(attributes, "caller", from.key.ID, "caller_name", from.key.Name)
	} else if from.kind != anonymous {
		attributes = append(attributes, "caller", from.String())
	}
	if id, isText := request.(*string); isText && path == api.RevokeKeyEndpoint.Path {
		request = new(describeKeyID(*id))
	}
	attributes = append(attributes, c.describeRequest(request)...)
	return func(err error) {
		if err != nil {
			c.logger.Warn(api.AuditMessage, append(attributes, "error", err)...)
		} else {
			c.logger.Info(api.AuditMessage, attributes...)
		}
	}
}

// describeRequest names each field, so that no secret of a request reaches the log by default.
func (c *controller) describeRequest(request any) []any {
	switch request := request.(type) {
	case *api.JoinRequest:
		return []any{"role", request.Role, "name", request.Name}
	case *api.KeyCreation:
		return describeCreation(request.ID, &request.KeyOptions)
	case *api.RoleCreation:
		return describeCreation(request.ID, &request.KeyOptions)
	case *api.GrantUpdate:
		return describeGrantUpdate(request)
	case *api.AllocationCreation:
		return []any{"allocation", request.Name}
	case *cluster.AllocationID:
		record := etcdmember.ReadState(c.mirror, func(s *state.State) *state.AllocationRecord { return s.GetAllocationByID(*request) })
		if record == nil {
			return []any{"allocation_id", request.String()}
		}
		return []any{"allocation", record.Name, "allocation_id", request.String()}
	case *api.DrainRequest:
		return []any{"node", request.Name, "cancel", request.Cancel}
	case *api.MaintenanceRequest:
		return []any{"failure_domain", request.FailureDomain, "nodes", request.Names, "period", request.Period}
	case *api.RemovalRequest:
		return []any{"node", request.Name, "force", request.Force}
	case *api.AllocationAdoption:
		return []any{"allocation", request.ProvisionalName, "name", request.Name}
	case *api.DiscardRequest:
		return []any{"group", request.Group, "nodes", request.Nodes}
	case *api.UpgradeOptions:
		return []any{"force", request.Force}
	case *string:
		return []any{"subject", *request}
	case *bool:
		return []any{"value", *request}
	default:
		return nil
	}
}

func describeCreation(id string, options *api.KeyOptions) []any {
	update := api.MakeInitialUpdate(options, nil)
	if update.KeyID = id; options.ExpiresAt.IsZero() {
		update.ExpiresAt = nil
	}
	return slices.Insert(describeGrantUpdate(update), 2, []any{"name", options.Name, "admin", options.Admin}...)
}

func describeGrantUpdate(update *api.GrantUpdate) []any {
	attributes := []any{"access_key", describeKeyID(update.KeyID), "grants", update.Grants}
	if security.IsRoleID(update.KeyID) {
		attributes[0] = "role_id"
	}
	if update.History != nil {
		attributes = append(attributes, "history", *update.History)
	}
	if update.ExpiresAt != nil {
		attributes = append(attributes, "expires_at", *update.ExpiresAt)
	}
	if len(update.AddedRoles)+len(update.RemovedRoles) > 0 {
		attributes = append(attributes, "added_roles", update.AddedRoles, "removed_roles", update.RemovedRoles)
	}
	return attributes
}
