package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/dashboard"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	controller "github.com/picoleta/ostraka/internal/controlplane/server"
)

func newControllerCommand() *cobra.Command {
	config := controller.Config{Config: etcdmember.Config{DatabaseQuota: etcdmember.DefaultDatabaseQuota}}
	command := &cobra.Command{Use: "controller", Short: "Run a controller"}
	flags := command.Flags()
	flags.StringVar(&config.Name, "name", "", "`name` of this controller in --peers")
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` for the controller's data")
	flags.StringVar(&config.SecretsPath, "secrets-file", "",
		"the "+security.ControllerSecretsFileName+" `file` that 'ostraka cluster init' wrote")
	flags.StringVar(&config.ListenAddress, "listen", "", "`address` to bind for the API, as HOST:PORT")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "`address` of the API that others dial (default: --listen)")
	flags.StringToStringVar(&config.Peers, "peers", nil, "comma-separated `NAME=ADDRESS` of every controller's peer port, this one included")
	flags.StringVar(&config.PeerListenAddress, "peer-listen", "",
		"`address` to bind for the other controllers (default: this one's entry in --peers)")
	flags.DurationVar(&config.ReplaceAfter, "replace-after", controller.DefaultReplaceAfter,
		"`time` that a node may stay down before other nodes rebuild its data")
	flags.Var((*byteSize)(&config.DatabaseQuota), "database-quota", "size at which the controller's database refuses changes")
	flags.BoolVar(&config.IsSoleSurvivor, "sole-survivor", false,
		"restore the controllers from this one, after all others have lost their data")
	flags.StringVar(&config.RestoreFrom, "restore-from", "",
		"`file` of 'ostraka cluster backup' from which controllers with empty data directories start")
	flags.StringVar(&config.TrustedKeyID, "trusted-key", "",
		"`ID` of an admin key that may remove lost nodes while too few have been heard to know the revocations")
	var dashboardOptions dashboardFlags
	dashboardOptions.addFlags(command)
	requireFlags(command, "name", "data-dir", "secrets-file", "listen", "peers")
	return finishServerCommand(command, func(ctx context.Context, logger *slog.Logger, monitor *monitoring.Monitor) error {
		config.Logger, config.Monitor = logger, monitor
		if dashboardOptions.address != "" {
			server, err := dashboardOptions.startServer(&config)
			if err != nil {
				return fmt.Errorf("--dashboard-listen: %w", err)
			}
			defer server.Close()
		}
		return controller.Run(ctx, config)
	})
}

type dashboardFlags struct{ address, certificateFile, keyFile string }

func (f *dashboardFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.address, "dashboard-listen", "", "`address` of the dashboard; loopback only, unless it serves HTTPS")
	flags.StringVar(&f.certificateFile, "dashboard-tls-cert", "", "PEM `file` with the certificate chain; the dashboard then serves HTTPS")
	flags.StringVar(&f.keyFile, "dashboard-tls-key", "", "PEM `file` with the private key of --dashboard-tls-cert")
	command.MarkFlagsRequiredTogether("dashboard-tls-cert", "dashboard-tls-key")
}

func (f *dashboardFlags) startServer(host *controller.Config) (*dashboard.Server, error) {
	secrets, err := security.LoadControllerSecrets(host.SecretsPath)
	if err != nil {
		return nil, err
	}
	config := dashboard.Config{
		ListenAddress: f.address, Controllers: []string{cmp.Or(host.AdvertiseAddress, host.ListenAddress)},
		AuthorityPEM: secrets.Authority.GetCertificatePEM(), Logger: host.Logger,
	}
	if f.certificateFile != "" {
		host.DashboardCertificate, err = security.LoadHTTPSCertificate(f.certificateFile, f.keyFile, host.Logger)
		if err != nil {
			return nil, err
		}
		config.TLS = host.DashboardCertificate.NewServerConfig()
	}
	return dashboard.Start(config)
}
