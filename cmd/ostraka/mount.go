package main

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
	"github.com/picoleta/ostraka/internal/mount"
)

const cacheDirectoryFlag = "cache-dir"

func newMountCommand() *cobra.Command {
	config := mount.Config{CacheBytes: mount.DefaultCacheBytes}
	var pin pinFlags
	var mountsAll, shouldDetach bool
	command := &cobra.Command{
		Use: "mount {ALLOCATION[/PREFIX] | --all} DIRECTORY", Short: "Mount an allocation as a file system (Linux)",
		Long: `Mount an allocation as a file system, until it is unmounted or the process gets SIGTERM.

A close or an fsync returns once the save is stored. A save that would replace a colleague's unseen
save fails with ESTALE, and is kept beside the file as NAME.conflict-AUTHOR-TIME.EXTENSION.`,
		ValidArgsFunction: completeArguments(completeRemote, completeLocal),
	}
	finishServerCommand(command, func(ctx context.Context, logger *slog.Logger, monitor *monitoring.Monitor) error {
		config.Logger, config.Monitor = logger, monitor
		config.OnMounted = func(version *uint64) { announceMount(command, &config, version) }
		return runMount(ctx, command, config)
	})
	// These flags have no variables, because OSTRAKA_CACHE_SIZE is that of a gateway.
	flags := command.Flags()
	flags.BoolVar(&mountsAll, "all", false, "show each allocation that the key may use as a subdirectory")
	flags.BoolVar(&config.IsReadOnly, "read-only", false, "refuse all changes")
	pin.addFlags(command)
	flags.BoolVar(&config.AllowsOtherUsers, "allow-other", false, "let every user of this machine use the mount, with its key")
	flags.StringVar(&config.CacheDirectory, cacheDirectoryFlag, "",
		"`directory` for cached content and for the content of failed saves (default ~/.cache/ostraka/mount)")
	flags.Var((*byteSize)(&config.CacheBytes), "cache-size", "limit on the cached content in that directory; 0 caches only in memory")
	flags.BoolVar(&config.SkipsMD5, "skip-md5", false, "write large files faster, without their MD5 as the ETag")
	flags.IntVar(&config.CachedNameCount, "cached-names", mount.DefaultCachedNameCount,
		"`number` of listed names that stay in memory; five times as many files keep their pages in the kernel")
	flags.DurationVar(&config.Timeout, "timeout", mount.DefaultTimeout, "`time` for which a call waits for a quorum before it gets EIO")
	flags.BoolVar(&shouldDetach, "detach", false, "return once the directory is mounted, and log to "+mountLogName+" in the cache directory")

	command.MarkFlagsMutuallyExclusive("all", "at-snapshot", "at-version")

	command.Args = func(_ *cobra.Command, arguments []string) (err error) {
		if config.CachedNameCount < 1 {
			return newUsageError("--cached-names is %d; expected at least 1", config.CachedNameCount)
		}
		if config.Pin, err = pin.parseSelector(command); err != nil {
			return err
		}
		return parseMountArguments(&config, mountsAll, arguments)
	}
	runInForeground := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if shouldDetach && !isDetachedMount() {
			return startDetachedMount()
		}
		return runInForeground(command, arguments)
	}
	return command
}

func parseMountArguments(config *mount.Config, mountsAll bool, arguments []string) (err error) {
	switch {
	case mountsAll && len(arguments) != 1:
		return fmt.Errorf("--all takes only a directory, but there are %d arguments", len(arguments))
	case !mountsAll && len(arguments) != 2:
		return fmt.Errorf("expected an allocation and a directory, but the argument count is %d", len(arguments))
	case arguments[len(arguments)-1] == "":
		return newUsageError("the directory is empty; expected a path")
	case config.Timeout <= 0:
		return fmt.Errorf("--timeout %v is not positive", config.Timeout)
	}
	if config.Directory = arguments[len(arguments)-1]; !mountsAll {
		if config.Allocation, config.Prefix, err = parseRemote(arguments[0]); err != nil {
			return err
		}
	}
	if directory := strings.TrimSuffix(config.Prefix, "/"); config.Prefix != "" {
		if config.Prefix = directory + "/"; directory == "." || !fs.ValidPath(directory) {
			return fmt.Errorf("prefix %q is not the path of a directory", directory)
		}
	}
	if config.CacheDirectory == "" {
		userDirectory, err := os.UserCacheDir()
		if err != nil {
			return fmt.Errorf("%w; pass --%s", err, cacheDirectoryFlag)
		}
		config.CacheDirectory = filepath.Join(userDirectory, "ostraka", "mount")
	}
	return nil
}

func runMount(ctx context.Context, command *cobra.Command, config mount.Config) error {
	clientConfig, err := loadConfig(command)
	if err != nil {
		return err
	}
	clientConfig.Logger = config.Logger
	return useConfiguredClient(ctx, clientConfig, func(connection *client.Client) error { return mount.Run(ctx, connection, config) })
}

// announceMount tells whoever started the process that the directory is usable.
func announceMount(command *cobra.Command, config *mount.Config, version *uint64) {
	result := map[string]any{"directory": config.Directory, "cache_directory": config.CacheDirectory, "process_id": os.Getpid()}
	if version != nil {
		result["version"] = *version
	}
	if err := printResult(command, result, func(io.Writer) {}); err != nil {
		config.Logger.Warn("could not print the result", "error", err)
	}
	if _, err := daemon.SdNotify(true, daemon.SdNotifyReady); err != nil {
		config.Logger.Warn("could not notify systemd", "error", err)
	}
	if isDetachedMount() {
		if err := releaseParent(filepath.Join(config.CacheDirectory, mountLogName)); err != nil {
			config.Logger.Warn("could not detach completely", "error", err)
		}
	}
}
