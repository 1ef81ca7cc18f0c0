package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/internal/tools/devcluster"
)

func newDevCommand() *cobra.Command {
	command := newParentCommand("dev", "Run a local cluster of real processes",
		newDevUpCommand(),
		&cobra.Command{
			Use: "start NAME...", Short: "Start processes that are not running, such as node-3", Args: cobra.MinimumNArgs(1),
			RunE: startDevProcesses,
		},
		&cobra.Command{Use: "down", Short: "Stop every process; the data stays", Args: cobra.NoArgs, RunE: stopDevCluster},
	)
	command.PersistentFlags().String(directoryFlag, "", "`directory` of the cluster (default ~/.ostraka/dev)")
	return command
}

func getDevCluster(command *cobra.Command) (*devcluster.Cluster, error) {
	directory, _ := command.Flags().GetString(directoryFlag) // The dev command defines the flag.
	return devcluster.New(directory)
}

func newDevUpCommand() *cobra.Command {
	var isDetached bool
	var settings devcluster.Settings
	command := &cobra.Command{
		Use:   "up",
		Short: "Create or resume the cluster",
		Long:  "Create the cluster, or resume it with its earlier settings and ports. Without --detach, it runs until Ctrl-C.",
		Args:  cobra.NoArgs,
	}
	defaults := devcluster.NewSettings()
	settingFlags := []struct {
		name, usage string
		field       func(*devcluster.Settings) *int
	}{
		{"nodes", "number of storage nodes", func(s *devcluster.Settings) *int { return &s.NodeCount }},
		{"gateways", "number of S3 gateways", func(s *devcluster.Settings) *int { return &s.GatewayCount }},
		{"controllers", "number of controllers", func(s *devcluster.Settings) *int { return &s.ControllerCount }},
		{"port-base", "first loopback port", func(s *devcluster.Settings) *int { return &s.PortBase }},
	}
	for _, flag := range settingFlags {
		command.Flags().IntVar(flag.field(&settings), flag.name, *flag.field(&defaults), flag.usage)
	}
	command.Flags().BoolVar(&isDetached, "detach", false, "return once the cluster accepts writes, and leave it running")
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := getDevCluster(command)
		if err != nil {
			return err
		}
		if manifest, err := cluster.ReadManifest(); err == nil {
			for _, flag := range settingFlags {
				if !command.Flags().Changed(flag.name) {
					*flag.field(&settings) = *flag.field(&manifest.Settings)
				}
			}
		}
		return runDevCluster(command, cluster, settings, isDetached)
	}
	return command
}

func runDevCluster(command *cobra.Command, cluster *devcluster.Cluster, settings devcluster.Settings, isDetached bool) error {
	if err := settings.Validate(); err != nil {
		return usageError{err}
	}
	ctx, stop := cancelOnSignal(command.Context())
	defer stop()
	manifest, err := cluster.Up(ctx, settings)
	if err != nil {
		return err
	}
	for _, process := range manifest.FindRemovedProcesses() {
		command.PrintErrf("%s was removed from the cluster, and does not run. With an empty %s, it joins anew.\n",
			process.Name, process.DataDirectory)
	}
	err = printResult(command, manifest, func(output io.Writer) { writeDevInstructions(output, command, manifest, isDetached) })
	if isDetached {
		return err
	}
	if err == nil {
		cluster.Watch(ctx, func(process devcluster.Process) {
			command.PrintErrf("%s exited; its log is %s. To start it again: %s\n",
				process.Name, process.LogFile, formatDevCommand(command, "start "+process.Name))
		})
	}
	return errors.Join(err, cluster.Down())
}

func writeDevInstructions(output io.Writer, command *cobra.Command, manifest *devcluster.Manifest, isDetached bool) {
	settings, program := manifest.Settings, quoteForShell(os.Args[0])
	fmt.Fprintf(output, "The cluster is up. Nodes: %d, gateways: %d, controllers: %d.\n\n",
		settings.NodeCount, settings.GatewayCount, settings.ControllerCount)
	for _, endpoint := range manifest.S3Endpoints {
		fmt.Fprintf(output, "  S3 endpoint\t%s\n", endpoint)
	}
	fmt.Fprintf(output, "  Dashboard\t%s\n", manifest.Dashboard)
	fmt.Fprintf(output, "  Access key\t%s\n  Secret key\t%s\n", manifest.AccessKey, manifest.SecretKey)
	fmt.Fprintf(output, `
Try:
  export %[1]s=%[2]s
  %[3]s allocation create demo
  echo hello | %[3]s put - demo/hello.txt
  %[3]s get demo/hello.txt -
  %[3]s allocation inspect demo
`, configVariable, quoteForShell(manifest.Config), program)
	if len(manifest.S3Endpoints) > 0 {
		fmt.Fprintf(output, `
With S3 tools:
  export AWS_ENDPOINT_URL=%s AWS_DEFAULT_REGION=ostraka
  export AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s
  aws s3 ls s3://demo
`, manifest.S3Endpoints[0], manifest.AccessKey, manifest.SecretKey)
	}
	stopCommand := "Ctrl-C"
	if isDetached {
		stopCommand = formatDevCommand(command, "down")
	}
	fmt.Fprintf(output, "\nTo stop it and keep the data: %s\n", stopCommand)
}

// formatDevCommand returns the command line of a dev subcommand for the same cluster.
func formatDevCommand(command *cobra.Command, subcommand string) string {
	line := quoteForShell(os.Args[0]) + " dev " + subcommand
	if flag := command.Flag(directoryFlag); flag.Changed {
		line += " --dir " + quoteForShell(flag.Value.String())
	}
	return line
}

func quoteForShell(word string) string {
	if !strings.ContainsAny(word, " \t\n\"'`$&|;<>()[]{}*?!#~\\") {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

func startDevProcesses(command *cobra.Command, names []string) error {
	cluster, err := getDevCluster(command)
	if err != nil {
		return err
	}
	ctx, stop := cancelOnSignal(command.Context())
	defer stop()
	processes, err := cluster.Start(ctx, names...)
	if errors.Is(err, devcluster.ErrUnknownProcess) {
		return usageError{err}
	}
	if err != nil {
		return err
	}
	return printResult(command, processes, func(output io.Writer) {
		for _, process := range processes {
			fmt.Fprintf(output, "%s is running, with PID %d\n", process.Name, process.PID)
		}
	})
}

func stopDevCluster(command *cobra.Command, _ []string) error {
	cluster, err := getDevCluster(command)
	if err != nil {
		return err
	}
	return cluster.Down()
}
