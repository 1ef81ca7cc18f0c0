//go:build linux

package pinned

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/kernel"
	"github.com/picoleta/ostraka/internal/mount/procfs"
)

// PermissionOption is the mount option with which the kernel checks the permission bits itself.
const PermissionOption = "default_permissions"

// FileSystem answers the kernel's requests for views. It keeps no state for an open file.
// Its methods with the parameters of fuse.RawFileSystem implement that.
type FileSystem struct {
	fuse.RawFileSystem
	caches *Caches
	logger *slog.Logger
	owner  fuse.Owner
	server *fuse.Server
	// skipsOpens makes the kernel open and close files and directories without a request.
	skipsOpens bool

	// RequestCount, ErrorCount and ReadBytes are totals.
	RequestCount, ErrorCount, ReadBytes atomic.Uint64
	firstError                          atomic.Pointer[error]

	mutex      sync.Mutex
	nodes      map[uint64]*node
	lastNodeID uint64
	// evictionThreshold is the number of nodes that starts the next eviction.
	evictionThreshold int
}

// NewFileSystem returns one without a root, for SetRoot or NewRouter.
func NewFileSystem(caches *Caches, logger *slog.Logger) *FileSystem {
	return &FileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), caches: caches, logger: logger,
		owner: fuse.Owner{Uid: uint32(os.Geteuid()), Gid: uint32(os.Getegid())},
		nodes: map[uint64]*node{}, lastNodeID: minNodeID, evictionThreshold: maxNodeCount,
	}
}

// SetRoot precedes a read-only mount of view by itself. hasPermissionOption says whether that has PermissionOption.
func (f *FileSystem) SetRoot(view *View, hasPermissionOption bool) {
	f.nodes[fuse.FUSE_ROOT_ID] = &node{id: fuse.FUSE_ROOT_ID, view: view, entry: view.root}
	f.skipsOpens = hasPermissionOption
}

// Init implements fuse.RawFileSystem.
func (f *FileSystem) Init(server *fuse.Server) { f.server = server }

// GetFirstError returns the cause of the first request that the cluster has failed, or nil.
func (f *FileSystem) GetFirstError() error {
	if err := f.firstError.Load(); err != nil {
		return *err
	}
	return nil
}

// request is one call of the kernel.
type request struct {
	*node
	// timeout is how long the kernel may cache the reply.
	timeout time.Duration
}

// serveRequest runs handle within the lease of the node's view, and converts its error.
// It logs each error but a bare syscall.Errno, because an error number cannot name the cause.
func (f *FileSystem) serveRequest(
	interrupted <-chan struct{}, header *fuse.InHeader, handle func(context.Context, request) error,
) fuse.Status {
	f.RequestCount.Add(1)
	ctx, endRequest := kernel.MakeRequestContext(interrupted, header.Pid, kernel.InterruptDelay, procfs.InterruptingSignals)
	defer endRequest()
	r := request{node: f.getNode(header.NodeId)}
	var err error
	if r.view != nil {
		r.timeout, err = r.view.confirmAccess(ctx)
	}
	if err == nil {
		err = handle(ctx, r)
	}
	if number, isNumber := err.(syscall.Errno); isNumber || err == nil { //nolint:errorlint // A wrapped number has another cause.
		return fuse.Status(number)
	}
	number := kernel.FindErrorNumber(err)
	if errors.Is(err, engine.ErrNotFound) {
		number = syscall.ESTALE // The files of a deleted allocation must not look absent.
	}
	if r.view != nil && isAccessLost(err) {
		r.view.lease.revokeAccess()
	}
	if number != syscall.EINTR {
		f.ErrorCount.Add(1)
		f.firstError.CompareAndSwap(nil, new(err))
		f.logger.Error("request failed", "path", r.describePath(), "result", number, "error", err)
	}
	return fuse.Status(number)
}
