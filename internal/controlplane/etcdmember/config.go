package etcdmember

import (
	"cmp"
	"crypto/cipher"
	"errors"
	"fmt"
	"log/slog"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// Config configures the member of one controller.
type Config struct {
	// Name is this controller's key in Peers.
	Name          string
	DataDirectory string
	// ListenAddress serves the API.
	ListenAddress string
	// AdvertiseAddress is where others reach the API. The default is ListenAddress.
	AdvertiseAddress string
	// Peers maps the name of every controller, this one included, to the host:port of its etcd peer listener.
	Peers map[string]string
	// PeerListenAddress serves etcd's peer traffic. The default is Peers[Name].
	PeerListenAddress string
	// IsSoleSurvivor makes this controller's state that of the cluster, if all other controllers run with empty
	// data directories. It is off by default, because that state may lack the last changes.
	// Turn it on for one start after a majority of the controllers have lost their data: journal/control-plane.md.
	IsSoleSurvivor bool
	// RestoreFrom, if set, is the backup from which controllers with empty data directories start.
	RestoreFrom string
	// RecordCipher encrypts the secrets of access keys in etcd and in backups. It is that of the cluster's security.Authority.
	RecordCipher cipher.AEAD
	// DatabaseQuota is the size in bytes at which the database refuses changes. The default is DefaultDatabaseQuota.
	DatabaseQuota int64
	// DashboardCertificate, if set, is checked for the status.
	DashboardCertificate *security.HTTPSCertificate
	// Logger defaults to slog.Default().
	Logger *slog.Logger

	// ReadFreeBytes defaults to the function of that name.
	ReadFreeBytes func(directory string) (freeBytes int64, isKnown bool)
}

// ApplyDefaults fills in the optional fields.
func (c *Config) ApplyDefaults() {
	c.AdvertiseAddress = cmp.Or(c.AdvertiseAddress, c.ListenAddress)
	c.PeerListenAddress = cmp.Or(c.PeerListenAddress, c.Peers[c.Name])
	c.DatabaseQuota = cmp.Or(c.DatabaseQuota, DefaultDatabaseQuota)
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.ReadFreeBytes == nil {
		c.ReadFreeBytes = readFreeBytes
	}
}

// Validate follows ApplyDefaults.
func (c *Config) Validate() error {
	if c.DataDirectory == "" {
		return errors.New("data directory is required")
	}
	if c.DatabaseQuota < MinDatabaseQuota {
		return fmt.Errorf("database quota is %d bytes, and must be at least %d MiB", c.DatabaseQuota, MinDatabaseQuota>>20)
	}
	if c.Peers[c.Name] == "" {
		return fmt.Errorf("peers %v has no address for this controller's name %q", c.Peers, c.Name)
	}
	for name, address := range c.Peers {
		if err := cmp.Or(state.ValidateLabel("name", name), security.ValidateControllerAddresses([]string{address})); err != nil {
			return fmt.Errorf("peers: %w", err)
		}
	}
	return state.ValidateAddress(c.AdvertiseAddress)
}
