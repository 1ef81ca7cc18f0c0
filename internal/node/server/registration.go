package server

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/node/storage"
)

// register opens the node's store. It returns once the controllers have confirmed the disk, or have made the node a joining member.
// Nothing in the data directory changes before the node knows whose stores it has.
func (s *server) register(ctx context.Context) (err error) {
	config := &s.config
	if err := s.directory.inspectStores(ctx); err != nil {
		return err
	}
	err = s.loadCredentials(ctx)
	// Controllers that have lost everything withdraw the IDs that they issued before the first node with data called.
	if errors.Is(err, api.ErrInvalidArgument) && s.hasUnusedOwnStore() {
		if err = s.directory.setActiveStoreAside(api.StoreOwner{}); err == nil {
			err = s.loadCredentials(ctx)
		}
	}
	if err != nil {
		return err
	}
	for mayRenew := config.JoinToken != ""; ; {
		hasBetterStore, err := s.openAndConnect(ctx)
		// A recovery may learn only now that a start on another directory has replaced the certificate.
		// One renewal keeps two machines with the same name from taking turns.
		mustRenew := mayRenew && errors.Is(err, api.ErrCertificateReplaced) && s.disk.hasServed()
		if !hasBetterStore && !mustRenew {
			if err == nil {
				s.disk.store.FinishStartup()
			}
			if err == nil && s.control.LostState {
				config.Logger.Warn("the data directory is empty or old; the node rejoins its groups and rebuilds its data")
			}
			return err
		}
		if err := s.disk.close(); err != nil {
			return err
		}
		if err := s.directory.inspectStores(ctx); err != nil {
			return err
		}
		if mustRenew {
			mayRenew = false
			if err := s.loadCredentials(ctx); err != nil {
				return err
			}
		}
	}
}

func (s *server) loadCredentials(ctx context.Context) (err error) {
	config := &s.config
	s.credentials, err = api.LoadOrJoin(ctx, api.JoinConfig{
		Controllers: config.Controllers, DataDirectory: config.DataDirectory, Role: security.RoleNode, Name: config.Name,
		JoinToken: security.Secret(config.JoinToken), ListStoreOwnerIDs: s.directory.listOwnerIDs, Logger: config.Logger,
	})
	return err
}

// hasUnusedOwnStore reports whether the active store was registered under the node's name, and has never had a replica.
func (s *server) hasUnusedOwnStore() bool {
	active := &s.directory.active
	credentials, err := security.LoadCredentials(filepath.Join(s.directory.path, api.IdentityFileName))
	if err != nil || credentials.Self.Name != s.config.Name || api.GetStoreOwner(credentials) != active.owner {
		return false
	}
	return api.PrecedesFirstGroup(func(name string) ([]byte, error) {
		return storage.Inspect(active.path, s.directory.options, makeRecoveryRecordKey(name))
	})
}

// openAndConnect gives up if a store that is set aside becomes usable meanwhile.
// The controllers let the fifth empty member of a group wait, and its earlier store is then still current.
func (s *server) openAndConnect(ctx context.Context) (hasBetterStore bool, err error) {
	node := api.GetStoreOwner(s.credentials)
	if err := s.directory.selectStore(node); err != nil {
		return false, err
	}
	if err := s.disk.open(s.directory.active.path, s.directory.options); err != nil {
		return false, err
	}
	ctx, cancel := context.WithCancel(ctx)
	found := make(chan bool, 1)
	go func() {
		isFound := s.directory.waitForUsableStore(ctx, node)
		if isFound {
			cancel()
		}
		found <- isFound
	}()
	err = s.connect(ctx)
	cancel()
	hasBetterStore = <-found
	return hasBetterStore && err != nil, err
}
