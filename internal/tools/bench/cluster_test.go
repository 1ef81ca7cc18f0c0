package bench

import (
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
}
