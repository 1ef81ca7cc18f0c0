// Command ostraka is the command-line client of an Ostraka cluster, and each of its servers.
package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/internal/mount/job"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func main() {
	if os.Args[0] == job.SupervisorName {
		job.Supervise(os.Args[1:])
		return
	}
	exitCode := execute(newRootCommand(), translateMountHelperCall(os.Args[1:]))
	raiseDeferredSignal()
	os.Exit(exitCode)
}

// execute runs the command that arguments select, and returns the exit code.
func execute(root *cobra.Command, arguments []string) int {
	// Cobra does not classify its errors, but all of them arise before the command runs.
	isParsed := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := validateFlags(command)
		isParsed = err == nil
		return err
	}
	root.SetArgs(arguments)
	command, err := root.ExecuteC()
	if err == nil {
		return exitSuccess
	}
	if !isParsed {
		err = usageError{err}
	}
	return reportError(command, err)
}

func validateFlags(command *cobra.Command) error {
	if err := applyEnvironment(command); err != nil {
		return err
	}
	if err := checkPathFlags(command); err != nil {
		return err
	}
	if err := command.ValidateRequiredFlags(); err != nil {
		return err
	}
	return command.ValidateFlagGroups()
}

func newRootCommand() *cobra.Command {
	root := newParentCommand("ostraka", "An erasure-coded file store")
	root.Long = `Ostraka is an erasure-coded file store. A remote path is ALLOCATION/PATH.

Exit codes: 0 success, 1 other error, 2 usage, 3 conflict,
4 unavailable (certainly not applied), 5 outcome unknown, 6 not found.`
	root.Version = wire.Release
	root.SilenceErrors, root.SilenceUsage = true, true
	root.PersistentFlags().String(configFlag, "",
		"client configuration `file` (default $"+configVariable+", else that of the default dev cluster)")
	root.PersistentFlags().Bool(jsonFlag, false, "print the result as JSON")

	addCommandGroup(root, "Files", newPutCommand(), newGetCommand(), newListCommand(), newDiskUsageCommand(), newStatCommand(),
		newRemoveCommand(), newMoveCommand(), newCopyCommand(), newLogCommand(), newRestoreCommand(), newMountCommand(), newRunCommand(),
		newLocksCommand())
	addCommandGroup(root, "Snapshots and changes", newSnapshotCommand(), newDiffCommand(), newWatchCommand())
	addCommandGroup(root, "Administration", newAllocationCommand(), newKeyCommand(), newRoleCommand(), newStatusCommand(),
		newNodesCommand(), newGatewaysCommand(), newRepairCommand(), newScrubCommand(),
		newTopCommand(), newClientsCommand(), newBenchCommand())
	addCommandGroup(root, "Servers", newDevCommand(), newClusterCommand(), newControllerCommand(), newNodeCommand(), newGatewayCommand())
	root.AddCommand(newVersionCommand())
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// newParentCommand returns a command that only holds subcommands. An unknown subcommand is a usage error.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: rejectUnknownSubcommand, SuggestionsMinimumDistance: 2,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

func rejectUnknownSubcommand(command *cobra.Command, arguments []string) error {
	err := cobra.NoArgs(command, arguments)
	if err == nil {
		return nil
	}
	if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
		return fmt.Errorf("%w; similar commands: %s", err, strings.Join(suggestions, ", "))
	}
	return err
}
