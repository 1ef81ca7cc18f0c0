package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

const (
	forceFlag  = "force"
	dryRunFlag = "dry-run"
)

// pathFlags select a cluster or a directory. An empty value, as from an unset variable, would silently select the default one.
var pathFlags = []string{configFlag, directoryFlag, "data-dir", "bulk-dir", "output", "restore-from", cacheDirectoryFlag}

func checkPathFlags(command *cobra.Command) error {
	for _, name := range pathFlags {
		if flag := command.Flags().Lookup(name); flag != nil && flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf("--%s is empty; expected a path", name)
		}
	}
	return nil
}

// requireRecursive refuses the flags that only a command on a directory has.
func requireRecursive(command *cobra.Command, isRecursive bool, names ...string) error {
	for _, name := range names {
		if !isRecursive && command.Flags().Changed(name) {
			return newUsageError("--%s needs -r", name)
		}
	}
	return nil
}

// checkPathPresent refuses "ALLOCATION/", which is what "ALLOCATION/$VARIABLE" becomes if the variable is unset.
func checkPathPresent(remote string) error {
	if name, path, hasSlash := strings.Cut(remote, "/"); hasSlash && path == "" {
		return newUsageError("the path in %q is empty; for the whole allocation, write %q", remote, name)
	}
	return nil
}
