package gateway

// recentMap retains at least the minCount keys that were set last, and at most twice as many. It needs its owner's lock.
type recentMap[K comparable, V any] struct{ recent, earlier map[K]V }

func (m *recentMap[K, V]) findValue(key K) (value V, isFound bool) {
	if value, isFound = m.recent[key]; !isFound {
		value, isFound = m.earlier[key]
	}
	return value, isFound
}

func (m *recentMap[K, V]) setValue(key K, value V, minCount int) {
	if m.recent == nil || len(m.recent) >= minCount {
		m.recent, m.earlier = map[K]V{}, m.recent
	}
	m.recent[key] = value
}

func (m *recentMap[K, V]) deleteValue(key K) {
	delete(m.recent, key)
	delete(m.earlier, key)
}
