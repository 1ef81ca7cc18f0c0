package client

import "github.com/picoleta/ostraka/internal/control"

type (
	// FindingCount is the Count of the findings of one Kind and Severity, including those that a Status does not list.
	FindingCount = control.FindingCount
	// ControllerStatus is a controller in a Status, with the fields Name, Up and IsLeader.
	ControllerStatus = control.ControllerStatus
)
