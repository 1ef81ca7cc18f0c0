package kv

// RepairReader is a Store that reads many fragments faster together than one by one.
type RepairReader interface {
	// ReadForRepair reads in the order of the disk, and yields to ReadFragment. fragments is indexed
	// like keys, and has nil for any that it has not read.
	ReadForRepair(keys [][]byte) (fragments [][]byte, usesHardDisk bool)
}

// PreloadForRepair returns a view of store that has the fragments at keys in memory, for one ReadFragment each.
// The view is not safe for concurrent use.
func PreloadForRepair(store Store, keys [][]byte) (view Store, usesHardDisk bool) {
	reader, isReader := store.(RepairReader)
	if !isReader || len(keys) == 0 {
		return store, false
	}
	fragments, usesHardDisk := reader.ReadForRepair(keys)
	preloaded := preloadedView{store, make(map[string][]byte, len(keys))}
	for index, key := range keys {
		preloaded.fragments[string(key)] = fragments[index]
	}
	return preloaded, usesHardDisk
}

type preloadedView struct {
	Store
	fragments map[string][]byte
}

// ReadFragment leaves it to the store to classify a failure.
func (v preloadedView) ReadFragment(key []byte) ([]byte, error) {
	if fragment := v.fragments[string(key)]; fragment != nil {
		delete(v.fragments, string(key))
		return fragment, nil
	}
	return v.Store.ReadFragment(key)
}
