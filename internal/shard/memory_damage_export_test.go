package shard

import (
	"reflect"

	"stripeseal/internal/shard/tileindex"
)

// getField returns a private field of the struct at pointer, so that a test can damage another package's memory.
func getField(pointer any, name string) reflect.Value {
	field := reflect.ValueOf(pointer).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}

// DamageCachedPayloads flips a bit of each tile in the leaders' payload caches, and returns their number.
func (s *Service) DamageCachedPayloads() (tileCount int) {
	for _, current := range s.listLeaders() {
		for _, cached := range getField(current.term.Payloads, "payloads").Seq2() {
			for _, part := range cached.FieldByName("parts").Seq2() {
				part.Bytes()[0] ^= 1
				tileCount++
			}
		}
	}
	return tileCount
}

// DamageCachedEntries flips a bit of the MD5 of each index entry in memory, and returns their number.
func (s *Service) DamageCachedEntries() (entryCount int) {
	for _, set := range getField(s.entryTable, "sets").Seq2() {
		for _, way := range getField(set.Addr().Interface(), "entries").Seq2() {
			if cached := way.Addr().MethodByName("Load").Call(nil)[0]; !cached.IsNil() {
				cached.Elem().FieldByName("Entry").Addr().Interface().(*tileindex.Entry).Info.MD5[0] ^= 1
				entryCount++
			}
		}
	}
	// The size and the checksum before the MD5 take at most 7 bytes.
	const md5Offset = 8
	for _, view := range s.listViews() {
		for _, payload := range view.ListPayloads() {
			entries := getField(&payload, "entries").Elem()
			for _, staged := range entries.FieldByName("tiles").Seq2() {
				entries.FieldByName("infos").Bytes()[staged.FieldByName("infoStart").Int()+md5Offset] ^= 1
				entryCount++
			}
		}
	}
	return entryCount
}
