// Command faulttest checks Ostraka's promises on real processes, under load and faults. See docs/guarantees.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "faulttest", Short: "Check Ostraka's promises under load and faults", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(newRunCommand(), newWorkloadCommand(), newMountWorkloadCommand(),
		newConvergeCommand(), newReadBackCommand(), newCheckCommand())
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	if !errors.Is(err, errReported) {
		fmt.Fprintln(os.Stderr, "faulttest:", err)
	}
	os.Exit(1)
}

// errReported is the failure of a child that has printed its own message.
var errReported = errors.New("the child process failed")

// waitForChild passes the end of ctx on to child.
func waitForChild(ctx context.Context, child *exec.Cmd) error {
	defer context.AfterFunc(ctx, func() { _ = child.Process.Signal(syscall.SIGTERM) })()
	err := child.Wait()
	if child.ProcessState.ExitCode() == 1 {
		return errReported
	}
	return err
}

func addRequiredFlag(command *cobra.Command, value *string, name, usage string) {
	command.Flags().StringVar(value, name, "", usage)
	cobra.CheckErr(command.MarkFlagRequired(name))
}

func addRecordFlag(command *cobra.Command, directory *string) {
	addRequiredFlag(command, directory, "record", "`directory` of the record")
}

func addConfigFlag(command *cobra.Command, path *string) {
	addRequiredFlag(command, path, "config", "client.toml `file` with an admin key")
}
