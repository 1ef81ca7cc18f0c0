package main

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/internal/controller"
	"github.com/picoleta/ostraka/internal/security"
)

func newControllerCommand() *cobra.Command {
	var config controller.Config
	command := &cobra.Command{Use: "controller", Short: "Run a controller"}
	flags := command.Flags()
	flags.StringVar(&config.Name, "name", "", "`name` of this controller in --peers")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` for the controller's data")
	flags.StringVar(&config.SecretsPath, "secrets-file", "", "the "+security.ControllerSecretsFileName+" `file` that 'ostraka cluster init' wrote")
	flags.StringVar(&config.ListenAddress, "listen", "", "`address` to bind for the API, as HOST:PORT")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "`address` of the API that others dial (default: --listen)")
	flags.StringToStringVar(&config.Peers, "peers", nil, "comma-separated `NAME=ADDRESS` of every controller's peer port, this one included")
	flags.StringVar(&config.PeerListenAddress, "peer-listen", "", "`address` to bind for the other controllers (default: this one's entry in --peers)")
	flags.DurationVar(&config.ReplaceAfter, "replace-after", controller.DefaultReplaceAfter, "`time` that a node may stay down before other nodes rebuild its data")
	flags.BoolVar(&config.IsSoleSurvivor, "sole-survivor", false, "restore the controllers from this one, after all others have lost their data")
	requireFlags(command, "name", "data-dir", "secrets-file", "listen", "peers")
	return finishServerCommand(command, func(ctx context.Context, logger *slog.Logger) error {
		config.Logger = logger
		return controller.Run(ctx, config)
	})
}
