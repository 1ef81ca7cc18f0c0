package etcdmember

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// ServeFunc runs the controller on a started member. The listener is that of Config.ListenAddress.
type ServeFunc func(*PeerPort, *Mirror, net.Listener) error

// Run starts the member and calls serve, again after each failure that a restart repairs. It returns nil once ctx ends.
func Run(ctx context.Context, config Config, credentials *security.Credentials, serve ServeFunc) error {
	// etcd's transport has no option against a proxy, and every other connection of the cluster is direct.
	if err := os.Setenv("NO_PROXY", "*"); err != nil {
		return err
	}
	err := runMember(ctx, config, credentials, serve, nil)
	for errors.Is(err, errStoppedForSpace) {
		config.Logger.Error("restarting the controller", "error", err)
		err = runMember(ctx, config, credentials, serve, nil)
	}
	cause, isRestart := errors.AsType[restartError](err)
	if !isRestart {
		return err
	}
	if len(config.Peers) == 1 {
		return fmt.Errorf("%w; start the controller on an empty directory, with --restore-from if you have a backup", err)
	}
	config.Logger.Error("the controller's state is unusable; restarting to rejoin the others", "error", err)
	return runMember(ctx, config, credentials, serve, cause.damage)
}

// restartError ends a run that has found its state unusable, and has released the data directory.
// The damage is not stored, so a record that no controller can read disables none of them for good.
type restartError struct {
	error
	damage error
}

// runMember takes the ErrDamaged of the previous run, or nil.
func runMember(ctx context.Context, config Config, credentials *security.Credentials, serve ServeFunc, damage error) error {
	// The other controllers are asked in any case, so that their status shows a refusal.
	hasPeerWithState, refusal := checkPeerBuilds(ctx, &config, credentials)
	if err := cmp.Or(checkDirectoryFormat(config.DataDirectory), refusal); err != nil {
		return err
	}
	unlock, err := lockDataDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer unlock()
	if err := waitForFreeSpace(ctx, &config); err != nil {
		return ignoreIfCanceled(ctx, err)
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", config.ListenAddress)
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	etcdConfig, err := NewEtcdConfig(config, credentials)
	if err != nil {
		return err
	}
	positions, err := OpenPositionFile(config.DataDirectory, credentials.GetClusterID()+"/"+config.Name)
	if err != nil {
		return err
	}
	source, err := prepareRestore(&config, positions, credentials.GetClusterID(), hasPeerWithState)
	if err != nil {
		return err
	}
	peers, err := OpenPeerPort(&config, etcdConfig.PeerTLSInfo, positions)
	if err != nil {
		return err
	}
	defer peers.Close()
	peers.damage = damage
	member, err := peers.StartMember(ctx, etcdConfig)
	if err != nil {
		return ignoreIfCanceled(ctx, err)
	}
	defer member.Close()
	if err := peers.finishRestore(ctx, member, source); err != nil {
		return ignoreIfCanceled(ctx, err)
	}
	mirror := NewMirror(member)
	mirror.State.StartTerm = peers.majorityStartTerm
	peers.mirror.Store(mirror)
	return ignoreIfCanceled(ctx, classifyStop(serve(peers, mirror, listener)))
}

func ignoreIfCanceled(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// classifyStop marks the errors after which the controller restarts.
func classifyStop(err error) error {
	switch {
	case errors.Is(err, ErrDamaged):
		return restartError{error: err, damage: err}
	case errors.Is(err, errDiverged):
		return restartError{error: err}
	case errors.Is(err, syscall.ENOSPC):
		return fmt.Errorf("%w: %w", errStoppedForSpace, err)
	default:
		return err
	}
}

// RunTasks runs the background work of the member and its mirror, until ctx ends or the state is unusable.
func (p *PeerPort) RunTasks(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	member := p.member.Load()
	for _, run := range []func(context.Context) error{
		member.waitForFailure, member.monitorProgress, p.exchangePositions, p.handleDatabaseDamage, p.maintainMember, p.mirror.Load().run,
	} {
		tasks.Go(func() error { return run(ctx) })
	}
	return tasks.Wait()
}

// CheckServing returns ErrUnavailable unless the mirror is loaded, and follows a majority of the controllers.
func (p *PeerPort) CheckServing() error {
	if p.mirror.Load().getRevision() == 0 {
		return api.NewError(api.ErrUnavailable, "controller is starting, and needs a majority of the controllers")
	}
	if p.isDisputed.Load() {
		return api.NewError(api.ErrUnavailable, "controller's history conflicts with another controller's")
	}
	return p.member.Load().checkQuorum()
}

// CheckLeading is CheckServing for the leader.
func (p *PeerPort) CheckLeading() error {
	if err := p.CheckServing(); err != nil {
		return err
	}
	return p.member.Load().CheckLeader()
}
