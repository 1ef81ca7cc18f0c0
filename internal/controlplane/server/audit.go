package server

import (
	"errors"
	"net/http"
	"slices"

	"github.com/picoleta/ostraka/internal/audit"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// isAudited selects every change that a person can cause, so that a new endpoint is logged without further code.
// The writes that only nodes and gateways may make are their routine reports. A backup has every key.
func isAudited[Request, Reply any](endpoint api.Endpoint[Request, Reply], allowed audience) bool {
	return endpoint.IsWrite && allowed&(admins|users|anonymous) != 0 || endpoint.Path == api.BackupEndpoint.Path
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
		request = new(security.DescribeKeyID(*id))
	}
	parameters := c.describeRequest(request)
	attributes = append(attributes, parameters...)
	return func(err error) {
		c.recordAction(path, address, from, parameters, err)
		if err != nil {
			c.logger.Warn(api.AuditMessage, append(attributes, "error", err)...)
		} else {
			c.logger.Info(api.AuditMessage, attributes...)
		}
	}
}

// recordRefusal records a caller that may not make the request r.
func (c *controller) recordRefusal(r *http.Request, from caller, err error) {
	if errors.Is(err, api.ErrPermission) {
		from.Peer, _ = getConnection(r.Context()).identifyPeer(c.credentials, r)
		c.recordAction(r.URL.Path, r.RemoteAddr, from, nil, err)
	}
}

// recordAction writes to the file of --audit-log. parameters alternates names and values.
func (c *controller) recordAction(path, address string, from caller, parameters []any, err error) {
	record := audit.Record{
		Address: address, Interface: "control", Action: audit.ActionAdmin, Call: path, Result: audit.ResultOK, Parameters: map[string]any{},
	}
	switch {
	case from.key != nil:
		record.Identity, record.IdentityName = from.key.ID, from.key.Name
	case from.Role == security.RoleAccessKey:
		record.ClaimedIdentity = security.DescribeKeyID(from.Name)
	case from.Name != "":
		record.Identity = from.String()
	}
	for pair := range slices.Chunk(parameters, 2) {
		record.Parameters[pair[0].(string)] = pair[1]
	}
	record.Allocation, _ = record.Parameters["allocation"].(string)
	delete(record.Parameters, "allocation")
	switch code, _ := errors.AsType[api.ErrorCode](err); {
	case errors.Is(err, api.ErrOutcomeUnknown):
		record.Result = audit.ResultUnknown
	case errors.Is(err, api.ErrPermission):
		record.Result = audit.ResultDenied
	case err != nil:
		record.Result, record.Reason = audit.ResultFailed, string(code)
	}
	c.peers.Config.AuditLog.Append(&record)
}

// describeRequest names each field, so that no secret of a request reaches the log by default.
func (c *controller) describeRequest(request any) []any {
	switch request := request.(type) {
	case *api.JoinRequest:
		return []any{"role", request.Role, "name", request.Name}
	case *api.KeyCreation:
		return append([]any{"access_key", request.ID}, describeKeyOptions(&request.KeyOptions)...)
	case *api.RoleCreation:
		return append([]any{"role_id", request.ID}, describeKeyOptions(&request.KeyOptions)...)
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
	case *api.RemovalRequest:
		return []any{"node", request.Name, "force", request.Force}
	case *api.AllocationAdoption:
		return []any{"allocation", request.ProvisionalName, "name", request.Name}
	case *api.DiscardRequest:
		return []any{"group", request.Group, "nodes", request.Nodes}
	case *string:
		return []any{"subject", *request}
	case *bool:
		return []any{"value", *request}
	default:
		return nil
	}
}

func describeKeyOptions(options *api.KeyOptions) []any {
	parameters := []any{"name", options.Name, "admin", options.Admin, "history", options.History, "grants", options.Grants}
	if len(options.Roles) > 0 {
		parameters = append(parameters, "roles", options.Roles)
	}
	if !options.ExpiresAt.IsZero() {
		parameters = append(parameters, "expires_at", options.ExpiresAt)
	}
	return parameters
}

func describeGrantUpdate(update *api.GrantUpdate) []any {
	parameters := []any{"access_key", security.DescribeKeyID(update.KeyID), "grants", update.Grants}
	if security.IsRoleID(update.KeyID) {
		parameters[0], parameters[1] = "role_id", update.KeyID
	}
	if update.History != nil {
		parameters = append(parameters, "history", *update.History)
	}
	if update.ExpiresAt != nil {
		parameters = append(parameters, "expires_at", *update.ExpiresAt)
	}
	if len(update.AddedRoles)+len(update.RemovedRoles) > 0 {
		parameters = append(parameters, "added_roles", update.AddedRoles, "removed_roles", update.RemovedRoles)
	}
	return parameters
}
