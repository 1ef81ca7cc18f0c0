package main

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/internal/base/security"
)

// clusterFiles is the result of `cluster init`.
type clusterFiles struct {
	ControllerSecrets string `json:"controller_secrets"`
	JoinToken         string `json:"join_token"`
	GatewayJoinToken  string `json:"gateway_join_token"`
	Config            string `json:"config"`
}

func newClusterCommand() *cobra.Command {
	var directory string
	var controllers []string
	command := &cobra.Command{
		Use:     "init",
		Short:   "Write the certificate authority, the first admin key and the join tokens of a new cluster",
		Example: "  ostraka cluster init --dir credentials --controllers host-a:7000,host-b:7000,host-c:7000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := security.ValidateControllerAddresses(controllers); err != nil {
				return usageError{err}
			}
			if _, err := security.InitializeCluster(directory, controllers); err != nil {
				return err
			}
			files := clusterFiles{
				ControllerSecrets: filepath.Join(directory, security.ControllerSecretsFileName),
				JoinToken:         filepath.Join(directory, security.JoinTokenFileName),
				GatewayJoinToken:  filepath.Join(directory, security.GatewayJoinTokenFileName),
				Config:            filepath.Join(directory, security.ClientConfigFileName),
			}
			return printResult(command, files, func(output io.Writer) {
				fmt.Fprintf(output, "%s\tfor each controller: ostraka controller --secrets-file FILE\n", files.ControllerSecrets)
				fmt.Fprintf(output, "%s\tfor each node: ostraka node --join-token-file FILE\n", files.JoinToken)
				fmt.Fprintf(output, "%s\tfor each gateway: ostraka gateway --join-token-file FILE\n", files.GatewayJoinToken)
				fmt.Fprintf(output, "%s\tfor the admin: ostraka --config FILE status\n", files.Config)
			})
		},
	}
	command.Flags().StringVar(&directory, directoryFlag, ".", "output `directory`; existing credentials are never overwritten")
	command.Flags().StringSliceVar(&controllers, "controllers", nil, "comma-separated API `addresses` that the controllers will advertise")
	requireFlags(command, "controllers")
	return newParentCommand("cluster", "Set up a cluster on real machines, upgrade it, and back up and recover its controllers",
		append([]*cobra.Command{command, newUpgradeCommand()}, newRecoveryCommands()...)...)
}
