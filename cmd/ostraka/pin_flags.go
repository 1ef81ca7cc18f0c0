package main

import (
	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/internal/mount/pinned"
)

const latestVersionName = "latest"

// pinFlags select the version of a pinned view.
type pinFlags struct{ snapshot, version string }

func (p *pinFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&p.snapshot, "at-snapshot", "", "show the snapshot with this `name`")
	command.Flags().StringVar(&p.version, "at-version", "", "show version `N` of the allocation, or its "+latestVersionName+" one")
	command.MarkFlagsMutuallyExclusive("at-snapshot", "at-version")
	_ = command.RegisterFlagCompletionFunc("at-version", // The flag exists.
		cobra.FixedCompletions([]string{latestVersionName}, cobra.ShellCompDirectiveNoFileComp))
}

// parseSelector returns nil if neither flag is set.
func (p *pinFlags) parseSelector(command *cobra.Command) (*pinned.Selector, error) {
	var version versionValue
	switch flags := command.Flags(); {
	case flags.Changed("at-snapshot") && p.snapshot == "":
		return nil, newUsageError("--at-snapshot is empty; expected a name")
	case flags.Changed("at-snapshot"):
		return &pinned.Selector{Snapshot: p.snapshot}, nil
	case !flags.Changed("at-version"):
		return nil, nil
	case p.version == latestVersionName:
		return &pinned.Selector{}, nil
	case version.Set(p.version) != nil:
		return nil, newUsageError("--at-version is %q; expected a decimal number or %q", p.version, latestVersionName)
	default:
		return &pinned.Selector{Version: new(uint64(version))}, nil
	}
}
