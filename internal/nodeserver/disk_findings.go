package nodeserver

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/picoleta/ostraka/internal/control"
)

const (
	findingStoreSetAside    control.FindingKind = "store_set_aside"
	findingForeignStore     control.FindingKind = "foreign_store"
	findingFragmentsDamaged control.FindingKind = "fragments_damaged"
	findingReadsFailing     control.FindingKind = "reads_failing"

	// The status names a failed read for this long.
	damageReportDuration    = 24 * time.Hour
	readErrorReportDuration = time.Minute
)

// listDiskFindings names the failed reads, and the stores that are set aside and still exist.
func (s *server) listDiskFindings() (findings []control.Finding) {
	failures := s.node.GetRepairer().GetReadFailures()
	if failures.DamagedCount > 0 && failures.DamageAge < damageReportDuration {
		findings = append(findings, control.Finding{
			Kind: findingFragmentsDamaged, Severity: control.HealthHealthy,
			Description: fmt.Sprintf("damaged or unreadable fragments since its start: %d", failures.DamagedCount),
			NextStep:    "the node replaces them; check the disk, and drain the node if the count grows",
		})
	}
	if failures.Err != nil && failures.ErrAge < readErrorReportDuration {
		findings = append(findings, control.Finding{
			Kind: findingReadsFailing, Severity: control.HealthDegraded,
			Description: fmt.Sprintf("cannot read fragments: %q", failures.Err),
			NextStep:    "check the file permissions and the descriptor limit; no data is lost",
		})
	}
	for _, store := range s.directory.setAside {
		if _, err := os.Stat(store.path); !errors.Is(err, os.ErrNotExist) {
			findings = append(findings, s.describeSetAsideStore(&store))
		}
	}
	return findings
}

func (s *server) describeSetAsideStore(store *inspectedStore) control.Finding {
	if s.directory.isOwnStore(store, getStoreOwner(s.credentials)) {
		return control.Finding{
			Kind: findingStoreSetAside, Severity: control.HealthHealthy,
			Description: fmt.Sprintf("its earlier store is set aside as %q", store.path),
			NextStep:    "the node copies the fragments that it lacks from there, and deletes it after the rebuild",
		}
	}
	owner := "an unknown node"
	if store.hasOwner() {
		owner = store.owner.String()
	}
	return control.Finding{
		Kind: findingForeignStore, Severity: control.HealthHealthy,
		Description: fmt.Sprintf("%q is the store of %s", store.path, owner),
		NextStep:    "start that node on this data directory, which takes it back, or delete it if no cluster needs it",
	}
}
