package health

import (
	"log/slog"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
)

// Monitor owns the leader's soft state about nodes and gateways. It is safe for concurrent use.
type Monitor struct {
	logger *slog.Logger
	member *etcdmember.Member
	peers  *etcdmember.PeerPort
	mirror *etcdmember.Mirror
	writer *etcdmember.Writer
	// listOtherFindings returns those of the recovery and the membership.
	listOtherFindings func(*StatusInputs) []api.Finding

	Liveness      *liveness
	Reports       *ReportCollector
	GatewayRounds *ReportCollector // its keys are the IDs of gateways
	Repairing     repairingNodes
	Refusals      refusedRegistrations
	Overview      overviewState
}

// NewMonitor returns a monitor that has received no heartbeat.
func NewMonitor(
	peers *etcdmember.PeerPort, mirror *etcdmember.Mirror, writer *etcdmember.Writer, listOtherFindings func(*StatusInputs) []api.Finding,
) *Monitor {
	return &Monitor{
		logger: peers.Config.Logger, member: mirror.Member, peers: peers, mirror: mirror, writer: writer, listOtherFindings: listOtherFindings,
		Liveness: newLiveness(), Reports: newReportCollector(), GatewayRounds: newReportCollector(),
	}
}
