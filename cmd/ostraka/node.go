package main

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/internal/nodeserver"
)

func newNodeCommand() *cobra.Command {
	var config nodeserver.Config
	command := &cobra.Command{Use: "node", Short: "Run a storage node"}
	flags := command.Flags()
	flags.StringVar(&config.Name, "name", "", "`name` of the node, unique in the cluster")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` for the node's data")
	flags.StringVar(&config.ListenAddress, "listen", "", "`address` to bind, as HOST:PORT")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "`address` that clients and peers dial (default: --listen)")
	flags.StringVar(&config.FailureDomain, "failure-domain", "", "`name` of what fails together with this node (default: the host name)")
	requireFlags(command, "name", "data-dir", "listen")
	addJoinFlags(command, &config.Controllers, &config.JoinToken)
	return finishServerCommand(command, func(ctx context.Context, logger *slog.Logger) error {
		config.Logger = logger
		return nodeserver.Run(ctx, config)
	})
}
