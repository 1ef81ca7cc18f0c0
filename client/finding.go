package client

import "github.com/picoleta/ostraka/internal/controlplane/api"

type (
	// FindingCount is the Count of the findings of one Kind and Severity, including those that a Status does not list.
	FindingCount = api.FindingCount
	// ControllerStatus is a controller in a Status, with the fields Name, Up and IsLeader.
	ControllerStatus = api.ControllerStatus
)
