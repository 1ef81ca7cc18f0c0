package server

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	findingStoreSetAside     api.FindingKind = "store_set_aside"
	findingForeignStore      api.FindingKind = "foreign_store"
	findingFragmentsDamaged  api.FindingKind = "fragments_damaged"
	findingReadsFailing      api.FindingKind = "reads_failing"
	findingResourceExhausted api.FindingKind = "resource_exhausted"

	// The status names a failed read for this long.
	damageReportDuration    = 24 * time.Hour
	readErrorReportDuration = time.Minute
)

// listDiskFindings names the failed reads, and the stores that are set aside and still exist.
// filesErr is the result of Store.CheckFiles.
func (s *server) listDiskFindings(filesErr error) (findings []api.Finding) {
	findings = describeIndexSize(s.disk.store.GetIndexSpace())
	if filesErr != nil {
		findings = append(findings, api.Finding{
			Kind: api.FindingStoreFilesMissing, Severity: api.HealthDegraded,
			Description: fmt.Sprintf("files of its store are deleted or inaccessible, so it does not count toward redundancy: %q", filesErr),
			NextStep:    "restore the mount or the permissions; if the files are deleted, drain it, or restart one such node at a time",
		})
	}
	if err := s.disk.store.GetExhaustion(); err != nil {
		findings = append(findings, api.Finding{
			Kind: findingResourceExhausted, Severity: api.HealthDegraded,
			Description: fmt.Sprintf("its store waits for a resource: %q", err),
			NextStep:    "free space or inodes on its filesystem, or raise its descriptor limit; it then continues by itself",
		})
	}
	failures := s.node.GetRepairer().GetReadFailures()
	if failures.DamagedCount > 0 && failures.DamageAge < damageReportDuration {
		findings = append(findings, api.Finding{
			Kind: findingFragmentsDamaged, Severity: api.HealthHealthy,
			Description: fmt.Sprintf("damaged or unreadable fragments since its start: %d", failures.DamagedCount),
			NextStep:    "the node replaces them; check the disk, and drain the node if the count grows",
		})
	}
	if failures.Err != nil && failures.ErrAge < readErrorReportDuration {
		findings = append(findings, api.Finding{
			Kind: findingReadsFailing, Severity: api.HealthDegraded,
			Description: fmt.Sprintf("cannot read fragments: %q", failures.Err),
			NextStep:    "check the disks, the file permissions and the descriptor limit; no data is lost",
		})
	}
	for _, store := range s.directory.setAside {
		if _, err := os.Stat(store.path); !errors.Is(err, os.ErrNotExist) {
			findings = append(findings, s.describeSetAsideStore(&store))
		}
	}
	return findings
}

func (s *server) describeSetAsideStore(store *inspectedStore) api.Finding {
	if s.directory.isOwnStore(store, api.GetStoreOwner(s.credentials)) {
		return api.Finding{
			Kind: findingStoreSetAside, Severity: api.HealthHealthy,
			Description: fmt.Sprintf("its earlier store is set aside as %q", store.path),
			NextStep:    "the node copies the fragments that it lacks from there, and deletes it after the rebuild",
		}
	}
	owner := "an unknown node"
	if store.hasOwner() {
		owner = store.owner.String()
	}
	return api.Finding{
		Kind: findingForeignStore, Severity: api.HealthHealthy,
		Description: fmt.Sprintf("%q is the store of %s", store.path, owner),
		NextStep:    "start that node on this data directory, which takes it back, or delete it if no cluster needs it",
	}
}
