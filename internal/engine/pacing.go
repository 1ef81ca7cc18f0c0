package engine

import (
	"context"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/overload"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/base/wait"
)

var errNotAdmitted = fmt.Errorf("%w: the nodes of the allocation are saturated, and this client exceeds its share", ErrOverloaded)

// waitForAdmission paces the first step of a call while the members of the allocation id are overloaded. endStep must follow the step.
// A gateway's calls are those of many users, and have passed its own admission control.
func (c Call) waitForAdmission(ctx context.Context, id cluster.AllocationID) (endStep func(), err error) {
	e := c.engine
	if e.credentials.Self.Role != security.RoleAccessKey {
		return func() {}, nil
	}
	pacer := e.getPacer(id.Group)
	if !c.deadline.IsAdmitted() && !pacer.TryAdmit() {
		defer c.recordWait(e.env.Clock.GetElapsed())
		isAdmitted, err := wait.ForCallback(ctx, func(done func(bool, error)) {
			pacer.Enqueue(func(isAdmitted bool) { done(isAdmitted, nil) })
		})
		if err == nil && !isAdmitted {
			err = errNotAdmitted
		}
		if err != nil {
			return nil, err
		}
	}
	c.deadline.MarkAdmitted()
	return pacer.RecordEnd, nil
}

func (e *Engine) getPacer(id cluster.GroupID) *overload.Pacer {
	stored, isFound := e.pacers.Load(id)
	if !isFound {
		stored, _ = e.pacers.LoadOrStore(id, e.env.NewPacer(id))
	}
	return stored.(*overload.Pacer)
}
