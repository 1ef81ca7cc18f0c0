package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/picoleta/ostraka/internal/base/security"
)

const (
	manifestName  = "cluster.json"
	formatVersion = 1
)

var (
	// ErrNoCluster means that the directory has no cluster.json.
	ErrNoCluster = errors.New("no dev cluster")
	// ErrUnknownProcess means that the cluster has no process of the given name.
	ErrUnknownProcess = errors.New("unknown process")
)

// Manifest is the content of cluster.json. Scripts depend on its field names.
type Manifest struct {
	FormatVersion int `json:"format_version"`
	// Config is the path of the client configuration, which has the admin key.
	Config      string   `json:"config"`
	S3Endpoints []string `json:"s3_endpoints"`
	AccessKey   string   `json:"access_key"`
	SecretKey   string   `json:"secret_key"`
	// Dashboard is the URL on controller-0. The other controllers serve it on the following ports.
	Dashboard string    `json:"dashboard"`
	Settings  Settings  `json:"settings"`
	Processes []Process `json:"processes"`
}

// FindProcess returns the element of Processes with that name.
func (m *Manifest) FindProcess(name string) (*Process, error) {
	index := slices.IndexFunc(m.Processes, func(process Process) bool { return process.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("%w %q: the cluster has %d nodes, %d gateways and %d controllers, named like node-0",
			ErrUnknownProcess, name, m.Settings.NodeCount, m.Settings.GatewayCount, m.Settings.ControllerCount)
	}
	return &m.Processes[index], nil
}

// GetNames returns the names of the processes that have one of the roles, or of all if roles is empty.
func (m *Manifest) GetNames(roles ...Role) (names []string) {
	for _, process := range m.Processes {
		if len(roles) == 0 || slices.Contains(roles, process.Role) {
			names = append(names, process.Name)
		}
	}
	return names
}

// ReadManifest reads cluster.json. It needs no lock, because the file is replaced atomically.
func (c *Cluster) ReadManifest() (*Manifest, error) {
	path := c.getPath(manifestName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, c.newNoClusterError()
	}
	if err != nil {
		return nil, err
	}
	var manifest Manifest
	if err := json.Unmarshal(content, &manifest); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if manifest.FormatVersion != formatVersion {
		return nil, fmt.Errorf("%s has format version %d; this program reads version %d", path, manifest.FormatVersion, formatVersion)
	}
	return &manifest, nil
}

func (c *Cluster) newNoClusterError() error {
	return fmt.Errorf("%w in %s: check --dir, or create one with 'ostraka dev up'", ErrNoCluster, c.directory)
}

func (c *Cluster) writeManifest(manifest *Manifest) error {
	content, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	return security.WritePrivateFile(c.getPath(manifestName), append(content, '\n'))
}
