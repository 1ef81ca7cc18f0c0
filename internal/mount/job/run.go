//go:build linux

package job

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/kernel"
	"github.com/picoleta/ostraka/internal/mount/pinned"
)

// job is one call of Run.
type job struct {
	config    Config
	store     content.Store
	view      *pinned.View
	workspace *workspace
	startedAt time.Time
	result    Result
}

// Run publishes the command's changes if it exits with 0 before ctx ends. Another exit code is no error.
func Run(ctx context.Context, connection *client.Client, config Config) (Result, error) {
	if err := checkPrerequisites(&config); err != nil {
		return Result{}, err
	}
	e := (*engine.Engine)(connection)
	caches, err := pinned.OpenCaches(e, config.CacheDirectory, config.CacheBytes)
	if err != nil {
		return Result{}, err
	}
	defer caches.Disk.WaitForWrites()
	// The command may still read while it handles a signal.
	lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	j := &job{config: config}
	releasePin, err := j.openView(ctx, lifetime, e, caches)
	defer releasePin()
	if err != nil {
		return Result{}, fmt.Errorf("run in %q: %w", path.Join(config.Allocation, config.Prefix), engine.TranslateError(err))
	}
	if j.workspace, err = createWorkspace(config.CacheDirectory, j.view.GetRoot(), config.Logger); err != nil {
		return Result{}, fmt.Errorf("cache directory %s: %w", config.CacheDirectory, err)
	}
	defer j.workspace.removeFiles()
	err = j.runAndPublish(ctx, pinned.NewFileSystem(caches, config.Logger))
	return j.result, err
}

func checkPrerequisites(config *Config) error {
	if info, err := os.Stat(config.Directory); err != nil {
		return fmt.Errorf("mount point: %w", err)
	} else if !info.IsDir() {
		return fmt.Errorf("mount point %s is not a directory", config.Directory)
	}
	return kernel.CheckDevice()
}

// openView refuses before the command what the members would refuse after it. releasePin is never nil.
func (j *job) openView(ctx, lifetime context.Context, e *engine.Engine, caches *pinned.Caches) (releasePin func(), err error) {
	handle := e.NewHandle(j.config.Allocation)
	id, err := handle.ResolveID(ctx, api.AccessWrite)
	if err == nil {
		err = handle.AuthorizeSelf(ctx, id, api.AccessWrite)
	}
	if err != nil {
		return func() {}, err
	}
	j.store = caches.MakeStore(lifetime, handle, id, j.config.Timeout)
	p := &pin{store: j.store, logger: j.config.Logger, startedAt: time.Now()}
	state, err := j.store.ReadState(ctx)
	switch {
	case err != nil:
	case state.Settings.ReadOnly:
		err = engine.ErrReadOnly
	case j.config.Pin != pinned.Selector{}:
		j.view, err = caches.OpenSelectedView(ctx, j.store, j.config.Prefix, j.config.Pin)
	default:
		j.view, err = caches.OpenView(ctx, j.store, j.config.Prefix, p.selectLatestVersion(ctx, state))
	}
	if err == nil {
		err = j.view.CheckPrefix(ctx)
	}
	if err != nil {
		return p.deleteSnapshot, err
	}
	j.result.PinnedVersion = j.view.GetVersion()
	return p.keepVersion(lifetime, j.view.GetVersion(), state), nil
}

func (j *job) runAndPublish(ctx context.Context, lower *pinned.FileSystem) error {
	lower.SetRoot(j.view, true)
	j.startedAt = time.Now()
	report, err := j.runCommand(ctx, lower)
	j.result.HasRun, j.result.ExitCode = report.HasRun, report.ExitCode
	if err != nil || report.ExitCode != 0 {
		return err
	}
	if report.KilledCount > 0 {
		j.config.Logger.Warn("killed the processes that the command had left running", "count", report.KilledCount)
	}
	if err = lower.GetFirstError(); err != nil {
		// A program may take a file that it cannot read for an absent one.
		err = fmt.Errorf("the command may have missed an input: %w", err)
	} else {
		err = j.publishOutput(ctx)
	}
	if err == nil || (ctx.Err() != nil && errors.Is(err, context.Canceled)) {
		return err
	}
	var keepErr error
	if j.result.OutputDirectory, keepErr = j.workspace.keepOutput(); keepErr != nil {
		err = errors.Join(err, fmt.Errorf("keep the output: %w", keepErr))
	}
	return fmt.Errorf("publish in %q: %w; the output is kept in %s", j.config.Allocation, err, j.result.OutputDirectory)
}
