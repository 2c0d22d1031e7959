package shard

// DamageCachedPayloads flips a bit of each tile in the leaders' payload caches, and returns their number.
func (s *Service) DamageCachedPayloads() (tileCount int) {
	for _, current := range s.listLeaders() {
		for _, cached := range current.cache.payloads {
			for _, part := range cached.parts {
				part[0] ^= 1
				tileCount++
			}
		}
	}
	return tileCount
}

// DamageCachedEntries flips a bit of the MD5 of each index entry in memory, and returns their number.
func (s *Service) DamageCachedEntries() (entryCount int) {
	for index := range s.entryTable.sets {
		for way := range entryWayCount {
			if cached := s.entryTable.sets[index].entries[way].Load(); cached != nil {
				cached.entry.info.MD5[0] ^= 1
				entryCount++
			}
		}
	}
	s.visitReplicas(func(machine *stateMachine) {
		// The size and the checksum before the MD5 take at most 7 bytes.
		const md5Offset = 8
		for _, payload := range machine.payloads {
			for _, staged := range payload.entries.tiles {
				payload.entries.infos[staged.infoStart+md5Offset] ^= 1
				entryCount++
			}
		}
	})
	return entryCount
}
