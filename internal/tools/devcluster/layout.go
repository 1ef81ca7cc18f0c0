package devcluster

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/security"
)

const credentialsDirectory = "credentials"

// prepareManifest returns the manifest for settings, with the PIDs of the existing cluster. It creates the credentials of a new one.
func (c *Cluster) prepareManifest(settings Settings) (*Manifest, error) {
	manifest := c.makeManifest(settings)
	previous, err := c.ReadManifest()
	switch {
	case errors.Is(err, ErrNoCluster):
		err = c.createCredentials(manifest)
	case err == nil:
		err = settings.checkResumable(previous.Settings)
		for _, process := range previous.Processes {
			if current, err := manifest.FindProcess(process.Name); err == nil {
				current.PID, current.StartTime = process.PID, process.StartTime
			}
		}
	}
	if err != nil {
		return nil, err
	}
	config, err := client.LoadConfig(manifest.Config)
	if err != nil {
		return nil, err
	}
	manifest.AccessKey, manifest.SecretKey = config.AccessKey, config.SecretKey.Reveal()
	return manifest, nil
}

func (c *Cluster) createCredentials(manifest *Manifest) error {
	// The ports are checked before any file records them, so that the user can retry with others.
	for index := range manifest.Processes {
		if err := checkPortsFree(manifest.Settings, &manifest.Processes[index]); err != nil {
			return err
		}
	}
	_, err := security.InitializeCluster(c.getPath(credentialsDirectory), manifest.Settings.GetControllerAddresses())
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%s has credentials but no %s; use an empty --dir", c.directory, manifestName)
	}
	return err
}

func (c *Cluster) makeManifest(settings Settings) *Manifest {
	manifest := &Manifest{
		FormatVersion: formatVersion,
		Config:        c.getPath(credentialsDirectory, security.ClientConfigFileName),
		S3Endpoints:   []string{},
		Dashboard:     "http://" + settings.getAddresses(RoleController, 0)[dashboardPort],
		Settings:      settings,
	}
	// Processes start in this order, so the controllers elect their leader while the nodes start.
	for _, role := range []Role{RoleController, RoleNode, RoleGateway} {
		for index := range settings.countProcesses(role) {
			name, addresses := formatName(role, index), settings.getAddresses(role, index)
			manifest.Processes = append(manifest.Processes, Process{
				Name: name, Role: role, Index: index, Address: addresses[mainPort], MetricsAddress: addresses[metricsPort],
				DataDirectory: c.getPath("data", name), LogFile: c.getPath("logs", name+".log"),
			})
			if role == RoleGateway {
				manifest.S3Endpoints = append(manifest.S3Endpoints, "http://"+addresses[mainPort])
			}
		}
	}
	return manifest
}

// makeArguments returns the command line of process.
// It names the advertised addresses too, so that no inherited OSTRAKA_* variable can set them.
func (c *Cluster) makeArguments(settings Settings, process *Process) []string {
	addresses := settings.getAddresses(process.Role, process.Index)
	arguments := []string{
		string(process.Role), "--name", process.Name, "--data-dir", process.DataDirectory, "--listen", addresses[mainPort],
		"--metrics-listen", addresses[metricsPort],
	}
	if process.Role == RoleController {
		var peers []string
		for index := range settings.ControllerCount {
			peers = append(peers, formatName(RoleController, index)+"="+settings.getAddresses(RoleController, index)[peerPort])
		}
		return append(arguments, "--advertise", addresses[mainPort], "--peer-listen", addresses[peerPort], "--peers", strings.Join(peers, ","),
			"--dashboard-listen", addresses[dashboardPort], "--secrets-file", c.getPath(credentialsDirectory, security.ControllerSecretsFileName))
	}
	arguments = append(arguments, "--controllers", strings.Join(settings.GetControllerAddresses(), ","),
		"--join-token-file", c.getPath(credentialsDirectory, security.GetJoinTokenFileName(security.Role(process.Role))))
	if process.Role == RoleGateway {
		return append(arguments, "--forward-listen", addresses[peerPort], "--forward-advertise", addresses[peerPort], "--domain", "localhost")
	}
	return append(arguments, "--advertise", addresses[mainPort])
}
