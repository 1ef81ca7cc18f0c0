package devcluster

import (
	"fmt"
	"math"

	"github.com/picoleta/ostraka/internal/base/cluster"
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
	case s.PortBase < 1 || max(s.NodeCount, s.GatewayCount, s.ControllerCount, s.PortBase) > math.MaxUint16 ||
		s.PortBase+s.CountPorts()-1 > math.MaxUint16:
		return fmt.Errorf("the %d ports from --port-base %d are not all in 1..%d", s.CountPorts(), s.PortBase, math.MaxUint16)
	}
	return nil
}

// CountPorts returns the number of consecutive ports that the cluster uses.
func (s Settings) CountPorts() int {
	return s.countRolePorts(RoleGateway) + s.countRolePorts(RoleController) + s.countRolePorts(RoleNode)
}

// checkResumable returns an error unless a cluster that was created with previous can run with s.
func (s Settings) checkResumable(previous Settings) error {
	permitted := previous
	permitted.NodeCount = max(previous.NodeCount, s.NodeCount)
	if s != permitted {
		return fmt.Errorf("the cluster has --nodes %d --gateways %d --controllers %d --port-base %d, "+
			"and only --nodes can be raised: omit the flags, or use another --dir",
			previous.NodeCount, previous.GatewayCount, previous.ControllerCount, previous.PortBase)
	}
	return nil
}

func (s Settings) countProcesses(role Role) int {
	return map[Role]int{RoleNode: s.NodeCount, RoleGateway: s.GatewayCount, RoleController: s.ControllerCount}[role]
}

// The indexes into the result of getAddresses.
const (
	mainPort = iota
	metricsPort
	// peerPort takes a gateway's forwarded writes, or a controller's etcd traffic.
	peerPort
	dashboardPort
)

var portCounts = map[Role]int{RoleNode: metricsPort + 1, RoleGateway: peerPort + 1, RoleController: dashboardPort + 1}

func (s Settings) countRolePorts(role Role) int { return portCounts[role] * s.countProcesses(role) }

// getAddresses returns the addresses of a process. The S3 endpoints are consecutive from PortBase.
// The nodes come last, each with consecutive ports, so adding nodes moves no port.
func (s Settings) getAddresses(role Role, index int) (addresses []string) {
	offset, stride := index, s.countProcesses(role)
	switch role {
	case RoleController:
		offset += s.countRolePorts(RoleGateway)
	case RoleNode:
		offset, stride = s.countRolePorts(RoleGateway)+s.countRolePorts(RoleController)+index*portCounts[role], 1
	}
	for portIndex := range portCounts[role] {
		addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", s.PortBase+offset+portIndex*stride))
	}
	return addresses
}

// GetControllerAddresses returns the API address of each controller.
func (s Settings) GetControllerAddresses() (addresses []string) {
	for index := range s.ControllerCount {
		addresses = append(addresses, s.getAddresses(RoleController, index)[mainPort])
	}
	return addresses
}

func formatName(role Role, index int) string { return fmt.Sprintf("%s-%d", role, index) }
