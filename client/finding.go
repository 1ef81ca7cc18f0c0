package client

import "github.com/picoleta/ostraka/internal/control"

type (
	// Finding is a condition in a Status, with the fields Kind, Severity, Subject, Description and NextStep.
	Finding = control.Finding
	// FindingKind names a class of findings. docs/operations.md lists the values.
	FindingKind = control.FindingKind
	// FindingCount is the Count of the findings of one Kind and Severity, including those that a Status does not list.
	FindingCount = control.FindingCount
	// ControllerStatus is a controller in a Status, with the fields Name, Up and IsLeader.
	ControllerStatus = control.ControllerStatus
)
