package bench

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestRunOnCluster(t *testing.T) {
	manifest := clustertest.Start(t, clustertest.Options{Nodes: 10, Gateways: 2, Controllers: 1}).GetManifest()
	for name, configure := range map[string]func(*Config){
		"Go client":              func(*Config) {},
		"independent Go clients": func(config *Config) { config.KeyCount = 4 },
		"S3":                     func(config *Config) { config.Endpoints = manifest.S3Endpoints },
		"S3 with keys, open loop": func(config *Config) {
			config.Endpoints, config.KeyCount, config.Rate = manifest.S3Endpoints, 3, 100
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := newSmallConfig()
			config.ClientConfigPath, config.AccessKey, config.SecretKey = manifest.Config, manifest.AccessKey, manifest.SecretKey
			config.RunID, config.MaxSize, config.Duration, config.Timeout = "", 2<<20, time.Second, clustertest.ConvergenceTimeout
			configure(&config)
			report, err := Run(t.Context(), config)
			require.NoError(t, err)
			require.Empty(t, report.WrongAnswerExamples)
			require.Empty(t, report.ErrorExamples)
			require.Positive(t, report.Total.Operations[allOperations].Count)
		})
	}
	t.Run("--clients from two generators", func(t *testing.T) { testIndependentClients(t, manifest.Config) })
}

func testIndependentClients(t *testing.T, clientConfigPath string) {
	base, config, directory := newSmallConfig(), newSmallClientsConfig(), t.TempDir()
	base.ClientConfigPath, base.AllocationPrefix, base.AllocationCount = clientConfigPath, "clients-", 5
	base.GeneratorCount, base.StartTime, base.Timeout = 2, time.Now(), clustertest.ConvergenceTimeout
	config.StartUpTime, config.PreloadTime = 100*time.Millisecond, 100*time.Millisecond
	config.Phases = Phases{{"load", time.Second, 100, 0.05}}
	config.EchoAddresses = []string{listenForEchoes(t, true)}
	// Generator 1 is first, so it must create the allocations of its clients that belong to the share of generator 0.
	for _, base.GeneratorIndex = range []int{1, 0} {
		config.KeysPath = filepath.Join(directory, strconv.Itoa(base.GeneratorIndex))
		_, err := SetUpClients(t.Context(), base, config)
		require.NoError(t, err)
	}
	keys, err := os.ReadFile(config.KeysPath)
	require.NoError(t, err)
	base.GeneratorIndex = 1
	_, err = SetUpClients(t.Context(), base, config)
	require.ErrorContains(t, err, "generator 0 of 2")

	// One generator suffices for the load, and needs no common start time that a slow machine could miss.
	g := newBareGenerator(base)
	g.config.GeneratorIndex, g.config.StartTime = 0, time.Time{}
	report, err := g.runClients(t.Context(), &config)
	require.NoError(t, err)
	require.Empty(t, report.WrongAnswerExamples)
	require.Empty(t, report.ErrorExamples)
	require.EqualValues(t, 3, report.Phases[0].SumWindows().GetCount(SeriesFirstAnswer))
	require.Positive(t, report.Phases[2].SumWindows().GetCount(EchoOpen, EchoSave, EchoStep, EchoHomeSave))
	// The requests are attributed to whichever operation of a client began last, so only their sum is certain.
	var acceptCount int64
	for _, phase := range report.Phases {
		for _, counts := range phase.RequestCounts {
			acceptCount += counts["accept"] + counts["write"]
		}
	}
	require.Positive(t, acceptCount)
	unchangedKeys, err := os.ReadFile(config.KeysPath)
	require.NoError(t, err)
	require.Equal(t, keys, unchangedKeys)
}
