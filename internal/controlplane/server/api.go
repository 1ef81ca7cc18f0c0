package server

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

const (
	maxRequestBytes = 2 << 20
	// maxNodeRequestBytes covers a report with the most active allocations in each of a node's groups.
	maxNodeRequestBytes = 16 << 20
	// maxAnonymousRequestBytes is ample for a join.
	maxAnonymousRequestBytes = 4 << 10
)

// audience is a set of the kinds of caller.
type audience uint8

const (
	anonymous audience = 1 << iota
	nodes
	gateways
	admins
	users // access keys without admin rights

	authenticated = nodes | gateways | admins | users
)

// consistency is what must hold before a handler runs.
type consistency uint8

const (
	// linearizable requires a mirror with every committed write.
	linearizable consistency = iota
	// leaderOnly requires the leader, which has the writer and the soft state.
	leaderOnly
	// followed requires only a mirror that follows a majority, for a poll that returns each later change anyway.
	followed
)

func (c *controller) newHandler() http.Handler {
	mux := http.NewServeMux()
	addRoute(c, mux, api.JoinEndpoint, anonymous, leaderOnly, c.joinCluster)
	addRoute(c, mux, api.ConfirmCertificateEndpoint, nodes|gateways, linearizable, c.confirmCertificate)
	addRoute(c, mux, api.RegisterNodeEndpoint, nodes, leaderOnly, c.registerNode)
	addRoute(c, mux, api.ReportPositionEndpoint, nodes, leaderOnly, c.recordPosition)
	addRoute(c, mux, api.SubmitReportEndpoint, nodes|gateways, leaderOnly, c.recordReport)
	addRoute(c, mux, api.RegisterGatewayEndpoint, gateways, leaderOnly, c.registerGateway)
	addRoute(c, mux, api.GetMapEndpoint, authenticated, linearizable, c.getMap)
	addRoute(c, mux, api.WatchMapEndpoint, admins|users, followed, c.watchMap)
	addRoute(c, mux, api.HeartbeatEndpoint, nodes|gateways, leaderOnly, c.handleHeartbeat)
	addRoute(c, mux, api.CreateAllocationEndpoint, admins|gateways, leaderOnly, c.createAllocation)
	addRoute(c, mux, api.ResolveEndpoint, admins|users|gateways, linearizable, c.resolveAllocation)
	addRoute(c, mux, api.ListAllocationsEndpoint, authenticated, linearizable, c.listAllocations)
	addRoute(c, mux, api.DeleteAllocationEndpoint, admins|gateways|nodes, leaderOnly, c.deleteAllocation)
	addRoute(c, mux, api.CreateKeyEndpoint, admins, leaderOnly, addSyncRound(c, creationRecorders, c.createKey))
	addRoute(c, mux, api.GetKeyEndpoint, authenticated, linearizable, c.getKey)
	addRoute(c, mux, api.GetKeyNameEndpoint, admins|users, linearizable, c.getKeyName)
	addRoute(c, mux, api.ListKeysEndpoint, admins|gateways, linearizable, c.listKeys)
	addRoute(c, mux, api.UpdateGrantsEndpoint, admins, leaderOnly, c.updateGrants)
	addRoute(c, mux, api.RevokeKeyEndpoint, admins, leaderOnly, addSyncRound(c, revocationRecorders, c.revokeKey))
	addRoute(c, mux, api.CreateRoleEndpoint, admins, leaderOnly, addSyncRound(c, creationRecorders, c.createRole))
	addRoute(c, mux, api.UpdateRoleEndpoint, admins, leaderOnly, c.updateRole)
	addRoute(c, mux, api.DeleteRoleEndpoint, admins, leaderOnly, addSyncRound(c, revocationRecorders, c.deleteRole))
	addRoute(c, mux, api.ListRolesEndpoint, admins, linearizable, c.listRoles)
	addRoute(c, mux, api.FindOwnerEndpoint, nodes|gateways, linearizable, c.findOwner)
	addRoute(c, mux, api.ListNodesEndpoint, admins, leaderOnly, c.listNodes)
	addRoute(c, mux, api.UsageEndpoint, admins|users, leaderOnly, c.listUsage)
	addRoute(c, mux, api.DrainNodeEndpoint, admins, leaderOnly, addSyncRound(c, anyRecorders, c.drainNode))
	addRoute(c, mux, api.RemoveNodeEndpoint, admins, leaderOnly, addSyncRound(c, anyRecorders, c.removeNode))
	addRoute(c, mux, api.CheckStopEndpoint, admins, leaderOnly, c.checkStop)
	addRoute(c, mux, api.SetMaintenanceEndpoint, admins, leaderOnly, c.setMaintenance)
	addRoute(c, mux, api.ListGatewaysEndpoint, admins, linearizable, c.listGateways)
	addRoute(c, mux, api.RemoveGatewayEndpoint, admins, leaderOnly, addSyncRound(c, revocationRecorders, c.removeGateway))
	addRoute(c, mux, api.RepairStatusEndpoint, admins, leaderOnly, newQueryHandler(c.health.GetRepairStatus))
	addRoute(c, mux, api.PauseRepairEndpoint, admins, leaderOnly, addSyncRound(c, pauseRecorders, c.setRepairPaused))
	addRoute(c, mux, api.StartScrubEndpoint, admins, leaderOnly, c.startScrub)
	addRoute(c, mux, api.StatusEndpoint, admins, leaderOnly, newQueryHandler(c.health.GetStatus))
	addRoute(c, mux, api.WaitForRepairEndpoint, admins, leaderOnly, newQueryHandler(c.health.WaitForRepair))
	addRoute(c, mux, api.OverviewEndpoint, admins, leaderOnly, newQueryHandler(c.health.GetOverview))
	addRoute(c, mux, api.BeginTrafficEndpoint, admins, leaderOnly, c.beginTraffic)
	addRoute(c, mux, api.EndTrafficEndpoint, admins, leaderOnly, c.endTraffic)
	addRoute(c, mux, api.ListClientsEndpoint, admins, linearizable, c.listClients)
	addRoute(c, mux, api.BackupEndpoint, admins, linearizable, c.encodeBackup)
	addRoute(c, mux, api.SubmitRecordsEndpoint, nodes, leaderOnly, c.mergeRecords)
	addRoute(c, mux, api.SubmitCatalogEndpoint, nodes, leaderOnly, c.mergeCatalog)
	addRoute(c, mux, api.SubmitShardsEndpoint, nodes, leaderOnly, c.mergeShards)
	addRoute(c, mux, api.FetchShardsEndpoint, nodes, linearizable, c.fetchShards)
	addRoute(c, mux, api.ListCatalogEndpoint, nodes, linearizable, c.listCatalog)
	addRoute(c, mux, api.PlanLocationsEndpoint, nodes, leaderOnly, c.planLocations)
	addRoute(c, mux, api.PlanSpreadingEndpoint, nodes, leaderOnly, c.planSpreading)
	addRoute(c, mux, api.LookUpGroupEndpoint, nodes, leaderOnly, c.lookUpGroup)
	addRoute(c, mux, api.DiscardGroupEndpoint, admins, leaderOnly, c.discardGroup)
	addRoute(c, mux, api.AdoptAllocationEndpoint, admins, leaderOnly, c.adoptAllocation)
	addRoute(c, mux, api.UpgradeEndpoint, admins, leaderOnly, addSyncRound(c, keyRecorders, c.upgradeCluster))
	return c.requireCompatibleBuild(mux)
}

func addRoute[Request, Reply any](c *controller, mux *http.ServeMux, endpoint api.Endpoint[Request, Reply],
	allowed audience, level consistency, handle func(context.Context, caller, *Request) (*Reply, error),
) {
	bodyLimit := int64(maxRequestBytes)
	if allowed&anonymous != 0 {
		bodyLimit = maxAnonymousRequestBytes
	} else if allowed == nodes || endpoint.Path == api.SubmitReportEndpoint.Path {
		bodyLimit = maxNodeRequestBytes
	}
	mux.HandleFunc("POST "+endpoint.Path, func(w http.ResponseWriter, r *http.Request) {
		from, err := c.admitRequest(r, allowed, level)
		if err != nil {
			api.WriteError(w, err)
			return
		}
		var request Request
		if err := decodeRequest(w, r, from, bodyLimit, &request); err != nil {
			api.WriteError(w, api.NewError(api.ErrInvalidArgument, "decode request: %v", err))
			return
		}
		if err := c.checkCallerIsStillValid(from, endpoint.Path); err != nil {
			api.WriteError(w, err)
			return
		}
		if isAudited(endpoint, allowed) {
			logOutcome := c.beginAudit(endpoint.Path, r.RemoteAddr, from, &request)
			defer func() { logOutcome(err) }()
		}
		// The reply is encoded within the limit and sent after it, so a paused gateway holds no slot.
		var body []byte
		serve := func() { body, err = encodeReply(handle(r.Context(), from, &request)) }
		if !isGatewayScan(from, &request) {
			serve()
		} else if limitErr := c.scans.runPage(r.Context(), serve); limitErr != nil {
			err = limitErr
		}
		if err != nil {
			api.WriteError(w, err)
			return
		}
		writeReply(w, from, body)
	})
}

func encodeReply[Reply any](reply *Reply, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return json.Marshal(reply)
}

// diagnosticPaths has the calls with which an admin, whose key may be revoked, finds out what the controllers wait for.
var diagnosticPaths = map[string]bool{
	api.GetMapEndpoint.Path: true, api.WatchMapEndpoint.Path: true, api.StatusEndpoint.Path: true, api.OverviewEndpoint.Path: true,
	api.ListNodesEndpoint.Path: true, api.ListGatewaysEndpoint.Path: true, api.RepairStatusEndpoint.Path: true,
	api.WaitForRepairEndpoint.Path: true, api.GetKeyEndpoint.Path: true, api.GetKeyNameEndpoint.Path: true,
}

func (c *controller) admitRequest(r *http.Request, allowed audience, level consistency) (caller, error) {
	peer, err := getConnection(r.Context()).identifyPeer(c.credentials, r)
	if err != nil {
		return caller{}, api.NewError(api.ErrPermission, "%v", err)
	}
	if err := c.checkReadiness(level); err != nil {
		return caller{}, err
	}
	// An access key is checked against the latest state, so that its creation and revocation take effect at once.
	if (level != leaderOnly || peer.Role == security.RoleAccessKey) && (level != followed || !c.isAuthentic(peer)) {
		if err := c.mirror.Synchronize(r.Context()); err != nil {
			return caller{}, err
		}
	}
	if peer.Role == security.RoleAccessKey && !c.writer.IsInitialized() {
		// The first write of a new cluster stores the first admin key.
		if err := c.writer.Write(r.Context(), func(*state.Transaction) error { return nil }); err != nil {
			return caller{}, err
		}
	}
	// This precedes the authentication, because an earlier state may lack the caller's key. A node's other requests lead to a recovery.
	if peer.Role != security.RoleNode || r.URL.Path == api.GetKeyEndpoint.Path || r.URL.Path == api.FindOwnerEndpoint.Path {
		if err := c.checkClientPosition(r); err != nil {
			return caller{}, err
		}
	}
	from, err := c.authenticatePeer(peer)
	from.build, _ = api.ParseBuildHeader(r.Header) // requireCompatibleBuild has checked it.
	c.recordClient(r, from)
	if err := c.checkRevocationsAreKnown(from, r.URL.Path); err != nil {
		return caller{}, err
	}
	if err == nil && from.kind&allowed == 0 {
		err = api.NewError(api.ErrPermission, "%s may not call %s", peer, r.URL.Path)
	}
	return from, err
}

func (c *controller) isAuthentic(peer security.Peer) bool {
	_, err := c.authenticatePeer(peer)
	return err == nil
}

func (c *controller) checkReadiness(level consistency) error {
	if level == leaderOnly {
		return c.peers.CheckLeading()
	}
	return c.peers.CheckServing()
}

// newQueryHandler serves a query that needs neither the caller nor a request.
func newQueryHandler[Reply any](query func(context.Context) (*Reply, error)) func(context.Context, caller, *api.Empty) (*Reply, error) {
	return func(ctx context.Context, _ caller, _ *api.Empty) (*Reply, error) { return query(ctx) }
}

func (c *controller) checkClientPosition(r *http.Request) error {
	encoded := r.Header.Get(api.PositionHeader)
	if encoded == "" {
		return nil
	}
	var position api.HistoryPosition
	if err := json.Unmarshal([]byte(encoded), &position); err != nil {
		return api.NewError(api.ErrInvalidArgument, "decode header %s: %v", api.PositionHeader, err)
	}
	return c.mirror.Verify(r.Context(), func(s *state.State) error { return checkClientPosition(s, position) })
}

// checkRevocationsAreKnown refuses a caller that a lost change may have revoked.
func (c *controller) checkRevocationsAreKnown(from caller, path string) error {
	if from.kind&(gateways|users) == 0 && (from.kind != admins || diagnosticPaths[path]) {
		return nil
	}
	err := etcdmember.ReadState(c.mirror, recovery.UseKeys.CheckState)
	switch {
	case err == nil || from.kind != admins || path != api.RemoveNodeEndpoint.Path:
		return err
	case from.Name == c.trustedKeyID:
		return nil
	default:
		return api.NewError(api.ErrUnavailable, "too few nodes have been heard to know whether access key %s is revoked. "+
			"Start the nodes; if they are lost, restart every controller with --trusted-key %[1]s", from.Name)
	}
}

// checkCallerIsStillValid follows the body of a request, which a client can withhold until after its revocation.
func (c *controller) checkCallerIsStillValid(from caller, path string) error {
	if from.kind&(admins|gateways) == 0 {
		return nil
	}
	_, err := c.authenticatePeer(from.Peer)
	return cmp.Or(c.checkRevocationsAreKnown(from, path), err)
}
