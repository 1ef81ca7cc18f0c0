package engine

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Handle names an allocation, and says for whom and at which version it is used. It is immutable.
type Handle struct {
	engine *Engine
	name   string
	author string
	// key is nil if the nodes check the grants.
	key *api.Key
	// scope is the part of the allocation for which key is checked.
	scope api.Scope
	// version is nil unless the handle comes from AtVersion.
	version *uint64
	// base is zero unless the handle comes from BeginWrite.
	base BaseVersion
	// startedAt is zero unless the handle comes from WithStartTime.
	startedAt time.Time
	// tracker is nil unless the handle comes from TrackStartTime.
	tracker *BaseTracker
	// requestDeadline is nil unless the handle comes from NewRequestHandle or WithSharedDeadline.
	requestDeadline *deadline.Deadline
}

// NewHandle returns a handle that acts for the process itself.
func (e *Engine) NewHandle(name string) *Handle {
	return &Handle{engine: e, name: name, author: e.credentials.Self.Name}
}

// NewRequestHandle returns a handle for one request of key, which the caller has authenticated. The history attributes writes to key,
// and each call checks its grant on the allocation that the name then has. All calls on the handle share requestDeadline.
// The caller must use the handle only within scope.
func (e *Engine) NewRequestHandle(name string, key *api.Key, scope api.Scope, requestDeadline *deadline.Deadline) *Handle {
	return &Handle{engine: e, name: name, author: key.ID, key: key, scope: scope, requestDeadline: requestDeadline}
}

// WithSharedDeadline returns a handle whose calls are the steps of one call of a user.
func (h *Handle) WithSharedDeadline() *Handle {
	shared := *h
	shared.requestDeadline = h.BeginCall().deadline
	return &shared
}

// GetName returns the allocation's name.
func (h *Handle) GetName() string { return h.name }

// GetEngine returns the engine that created the handle.
func (h *Handle) GetEngine() *Engine { return h.engine }

// AtVersion returns a read-only handle whose files and listings are those of version.
func (h *Handle) AtVersion(version uint64) *Handle {
	pinned := *h
	pinned.version = &version
	return &pinned
}

func (h *Handle) checkWritable() error {
	if h.version != nil {
		return MakeInvalidError("the handle for version %d is read-only", *h.version)
	}
	return nil
}

// GetPinnedVersion returns the argument of AtVersion, or nil.
func (h *Handle) GetPinnedVersion() *uint64 { return h.version }

// CanShareContent reports whether a write through h can refer to the current files of source without copying their data.
func (h *Handle) CanShareContent(source *Handle) bool {
	return h.IsSameAllocation(source) && source.version == nil
}

// IsSameAllocation reports whether other names the allocation of h, at any version.
func (h *Handle) IsSameAllocation(other *Handle) bool {
	return h.engine == other.engine && h.name == other.name
}

// GetAuthor returns the name to which the history attributes the handle's writes.
func (h *Handle) GetAuthor() string { return h.author }

// NewUpload returns a multipart upload with a new ID and the handle's author.
func (h *Handle) NewUpload(path string, attributes []history.Attribute) history.Upload {
	// Uploads of one path are listed in order of ID, which S3 requires to be the order of creation.
	id := h.engine.env.IDs.NewBlobID()
	id.Origin = uint64(time.Now().UnixNano())
	return history.Upload{Path: path, ID: id, Author: h.author, Attributes: attributes}
}

// Call is one call of a user on a handle. Every step that waits for a quorum is a method of Call, so none can miss the deadline.
type Call struct {
	*Handle
	deadline *deadline.Deadline
}

// BeginCall returns a call with the deadline of the handle's request, or else with its own.
func (h *Handle) BeginCall() Call {
	if h.requestDeadline != nil {
		return Call{h, h.requestDeadline}
	}
	return Call{h, new(deadline.Deadline)}
}

// WithHandle continues the call on another handle, such as the source of a copy.
func (c Call) WithHandle(other *Handle) Call { return Call{other, c.deadline} }

// recordRead follows a wait for a read quorum of the allocation id that began at the elapsed time start.
func (c Call) recordRead(id cluster.AllocationID, start time.Duration) {
	now := c.engine.env.Clock.GetElapsed()
	c.deadline.RecordRead(start, now)
	if c.deadline.GetTime(now) <= now+deadline.Timeout-coordinator.ContactDelay {
		c.deadline.RecordContact(coordinator.FindQuorumContact(c.engine.env, id.Group))
	}
}

// recordWait is recordRead for a wait that leaves the contact with a quorum to the next step.
func (c Call) recordWait(start time.Duration) {
	c.deadline.RecordRead(start, c.engine.env.Clock.GetElapsed())
}

// getRefusalTime returns the elapsed time from which the call begins no further step, unless it has contact with a write quorum.
func (c Call) getRefusalTime() time.Duration {
	return c.deadline.GetTime(c.engine.env.Clock.GetElapsed()) + coordinator.RefusalTimeout - deadline.Timeout
}
