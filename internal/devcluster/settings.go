package devcluster

import (
	"fmt"
	"math"

	"github.com/picoleta/ostraka/internal/cluster"
)

// Settings is the shape of a cluster. It determines every name and port.
type Settings struct {
	NodeCount       int `json:"nodes"`
	GatewayCount    int `json:"gateways"`
	ControllerCount int `json:"controllers"`
	PortBase        int `json:"port_base"`
}

// NewSettings returns the defaults.
func NewSettings() Settings {
	return Settings{NodeCount: cluster.MemberCount, GatewayCount: 1, ControllerCount: 3, PortBase: 9000}
}

// Validate returns an error that names the first invalid flag of `ostraka dev up`.
func (s Settings) Validate() error {
	switch {
	case s.NodeCount < cluster.MemberCount:
		return fmt.Errorf("--nodes %d is below %d, the number of members of an allocation", s.NodeCount, cluster.MemberCount)
	case s.GatewayCount < 0:
		return fmt.Errorf("--gateways %d is negative", s.GatewayCount)
	case s.ControllerCount < 1:
		return fmt.Errorf("--controllers %d is below 1", s.ControllerCount)
	case s.PortBase < 1 || max(s.NodeCount, s.GatewayCount, s.ControllerCount, s.PortBase) > math.MaxUint16 || s.PortBase+s.CountPorts()-1 > math.MaxUint16:
		return fmt.Errorf("the %d ports from --port-base %d are not all in 1..%d", s.CountPorts(), s.PortBase, math.MaxUint16)
	}
	return nil
}

// CountPorts returns the number of consecutive ports that the cluster uses.
func (s Settings) CountPorts() int { return 2*s.GatewayCount + 2*s.ControllerCount + s.NodeCount }

// checkResumable returns an error unless a cluster that was created with previous can run with s.
func (s Settings) checkResumable(previous Settings) error {
	permitted := previous
	permitted.NodeCount = max(previous.NodeCount, s.NodeCount)
	if s != permitted {
		return fmt.Errorf("the cluster has --nodes %d --gateways %d --controllers %d --port-base %d, and only --nodes can be raised: omit the flags, or use another --dir",
			previous.NodeCount, previous.GatewayCount, previous.ControllerCount, previous.PortBase)
	}
	return nil
}

func (s Settings) countProcesses(role Role) int {
	return map[Role]int{RoleNode: s.NodeCount, RoleGateway: s.GatewayCount, RoleController: s.ControllerCount}[role]
}

// getAddresses returns the main address of a process, followed by a gateway's
// forwarding address or a controller's peer address. The S3 endpoints start at
// PortBase. The nodes come last, so adding nodes moves no port.
func (s Settings) getAddresses(role Role, index int) []string {
	formatAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", s.PortBase+offset+index) }
	controllerOffset := 2 * s.GatewayCount
	switch role {
	case RoleGateway:
		return []string{formatAddress(0), formatAddress(s.GatewayCount)}
	case RoleController:
		return []string{formatAddress(controllerOffset), formatAddress(controllerOffset + s.ControllerCount)}
	default:
		return []string{formatAddress(controllerOffset + 2*s.ControllerCount)}
	}
}

func (s Settings) getControllerAddresses() (addresses []string) {
	for index := range s.ControllerCount {
		addresses = append(addresses, s.getAddresses(RoleController, index)[0])
	}
	return addresses
}

func formatName(role Role, index int) string { return fmt.Sprintf("%s-%d", role, index) }
