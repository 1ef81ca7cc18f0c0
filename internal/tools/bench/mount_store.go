package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/base/wait"
)

const (
	// unknownETag stands for the ETag of each file that a mount wrote, which the checker identifies by size and content.
	unknownETag       = "unknown"
	mountPollInterval = 5 * time.Millisecond
	unmountTimeout    = 15 * time.Second
)

// mountStore works through the system calls on one `ostraka mount` process. It ignores deadlines, because the
// mount has its own. Calls must not overlap, because a file that is being written is visible on its own mount.
type mountStore struct {
	// directory has the mount point, the cache and the configuration.
	directory string
	stop      context.CancelFunc
	exited    chan struct{}
}

// startMount returns once allocation is mounted and has the directory workDirectory.
func startMount(ctx context.Context, config *ClientsConfig, key client.Config, allocation, workDirectory string) (*mountStore, error) {
	directory, err := os.MkdirTemp(config.MountDirectory, "ostraka-bench-")
	if err != nil {
		return nil, err
	}
	lifetime, stop := context.WithCancel(context.WithoutCancel(ctx))
	s := &mountStore{directory: directory, stop: stop, exited: make(chan struct{})}
	configPath, logPath := filepath.Join(directory, "client.toml"), filepath.Join(directory, "mount.log")
	command := exec.CommandContext(lifetime, config.MountExecutable,
		"mount", "--config", configPath, "--cache-dir", filepath.Join(directory, "cache"), allocation, s.getPath(""))
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, unmountTimeout
	saved := security.ClientConfig{
		Controllers: key.Controllers, AccessKey: key.AccessKey, SecretKey: key.SecretKey, CertificateAuthority: key.CertificateAuthority,
	}
	logFile, err := os.Create(logPath)
	if err = errors.Join(err, saved.Save(configPath), os.Mkdir(s.getPath(""), 0o700)); err == nil {
		command.Stderr = logFile
		err = errors.Join(command.Start(), logFile.Close())
	}
	go func() {
		defer close(s.exited)
		_ = command.Wait() // the log has the cause
	}()
	for err == nil && !s.isMounted() {
		select {
		case <-s.exited:
			output, _ := os.ReadFile(logPath)
			err = fmt.Errorf("mount exited: %s", output)
		default:
			wait.Sleep(ctx, mountPollInterval)
			err = ctx.Err()
		}
	}
	if err == nil {
		err = os.MkdirAll(s.getPath(workDirectory), 0o755)
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *mountStore) getPath(path string) string { return filepath.Join(s.directory, "mount", path) }

// isMounted is also true of a mount whose process has died.
func (s *mountStore) isMounted() bool {
	var parent, mountPoint syscall.Stat_t
	err := errors.Join(syscall.Stat(s.directory, &parent), syscall.Stat(s.getPath(""), &mountPoint))
	return !errors.Is(err, fs.ErrNotExist) && (err != nil || parent.Dev != mountPoint.Dev)
}

func (s *mountStore) close() {
	s.stop()
	<-s.exited
	if !s.isMounted() {
		_ = os.RemoveAll(s.directory) // it has only the cache
	}
}

func (s *mountStore) createAllocation(context.Context, request) error { return errors.ErrUnsupported }

func convertReadError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return client.ErrNotFound
	}
	return err
}

func convertWriteError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, syscall.ESTALE):
		return fmt.Errorf("%w: %w", client.ErrConflict, err)
	}
	return fmt.Errorf("%w: %w", client.ErrOutcomeUnknown, err)
}

func (s *mountStore) putFile(_ context.Context, target request, body *content) (string, error) {
	file, err := os.Create(s.getPath(target.path))
	if err == nil {
		_, err = body.WriteTo(file)
		err = errors.Join(err, file.Close())
	}
	return unknownETag, convertWriteError(err)
}

func (s *mountStore) getFile(_ context.Context, target request, output io.Writer) (fileEntry, error) {
	data, err := os.ReadFile(s.getPath(target.path))
	if err == nil {
		_, err = output.Write(data)
	}
	return fileEntry{target.path, int64(len(data)), unknownETag}, convertReadError(err)
}

func (s *mountStore) statFile(_ context.Context, target request) (fileEntry, error) {
	info, err := os.Stat(s.getPath(target.path))
	if err != nil {
		return fileEntry{}, convertReadError(err)
	}
	return fileEntry{target.path, info.Size(), unknownETag}, nil
}

func (s *mountStore) deleteFile(_ context.Context, target request) error {
	if err := syscall.Unlink(s.getPath(target.path)); !errors.Is(err, fs.ErrNotExist) {
		return convertWriteError(err)
	}
	return nil
}

func (s *mountStore) listFiles(ctx context.Context, target request, output []fileEntry) ([]fileEntry, error) {
	entries, err := os.ReadDir(s.getPath(target.path))
	for index := 0; index < len(entries) && err == nil; index++ {
		var file fileEntry
		file, err = s.statFile(ctx, request{path: target.path + entries[index].Name()})
		output = append(output, file)
	}
	return output, err
}

// mountAuditStore lists a mount's files through a Go client, which shows what the cluster has and not what the mount has cached.
type mountAuditStore struct{ nativeStore }

func (s mountAuditStore) listFiles(ctx context.Context, target request, output []fileEntry) ([]fileEntry, error) {
	output, err := s.nativeStore.listFiles(ctx, target, output)
	for index := range output {
		output[index].etag = unknownETag
	}
	// The directory's marker is no file.
	return slices.DeleteFunc(output, func(file fileEntry) bool { return file.path == target.path }), err
}
