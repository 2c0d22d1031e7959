package kv

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

var testSpan = Span{Start: []byte("t"), End: []byte("u")}

func requireNoError(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func openTestDirectory(t testing.TB, options device.Options) *device.Directory {
	directory, err := device.OpenDirectory(t.TempDir(), options)
	requireNoError(t, err)
	return directory
}

func openTestPebble(t testing.TB, directory *device.Directory, options PebbleOptions) *Pebble {
	t.Helper()
	store, err := OpenPebble(directory, "index", options)
	requireNoError(t, err)
	return store
}

func readEntries(t *testing.T, reader Reader, span Span) map[string]string {
	iterator, err := reader.NewIterator(span)
	requireNoError(t, err)
	entries, previous := map[string]string{}, ""
	for isValid := iterator.SeekGE(nil); isValid; isValid = iterator.Next() {
		if string(iterator.Key()) <= previous {
			t.Fatalf("key %q follows %q", iterator.Key(), previous)
		}
		previous = string(iterator.Key())
		entries[previous] = string(iterator.Value())
	}
	requireNoError(t, iterator.Close())
	return entries
}

func pickKey(random *rand.Rand) string { return fmt.Sprint("t", random.IntN(300)) }

func pickSpan(random *rand.Rand) Span {
	first, second := pickKey(random), pickKey(random)
	return Span{Start: []byte(min(first, second)), End: []byte(max(first, second))}
}

func isInSpan(key string, span Span) bool { return key >= string(span.Start) && key < string(span.End) }

func commitRandomBatch(t *testing.T, store Store, random *rand.Rand, previous map[string]string) map[string]string {
	batch, state := store.NewBatch(), maps.Clone(previous)
	for range random.IntN(20) {
		switch key, choice := pickKey(random), random.IntN(100); {
		case choice == 0:
			span := pickSpan(random)
			batch.DeleteSpan(span)
			maps.DeleteFunc(state, func(key, _ string) bool { return isInSpan(key, span) })
		case choice < 30:
			batch.Delete([]byte(key))
			delete(state, key)
		default:
			state[key] = pickKey(random)[:random.IntN(3)]
			batch.Set([]byte(key), []byte(state[key]))
		}
	}
	requireNoError(t, batch.Commit())
	return state
}

func verifyReader(t *testing.T, reader Reader, random *rand.Rand, state map[string]string) {
	span, expected := pickSpan(random), maps.Clone(state)
	maps.DeleteFunc(expected, func(key, _ string) bool { return !isInSpan(key, span) })
	if actual := readEntries(t, reader, span); !maps.Equal(actual, expected) {
		t.Fatalf("span holds %v, expected %v", actual, expected)
	}
	iterator, err := reader.NewIterator(span)
	requireNoError(t, err)
	for range 50 {
		key := pickKey(random)
		expectedValue, isExpected := expected[key]
		if value, isFound := iterator.Find([]byte(key)); isFound != isExpected || string(value) != expectedValue {
			t.Fatalf("Find(%q) returned %q and %t, expected %q and %t", key, value, isFound, expectedValue, isExpected)
		}
	}
	requireNoError(t, iterator.Close())
}

func runContract(t *testing.T, store Store, restart func(*rand.Rand) Store) {
	random := rand.New(rand.NewPCG(1, 2))
	// states holds the state at the last Flush and after each later batch.
	states := []map[string]string{{}}
	for range 500 {
		snapshot, previous := store.NewSnapshot(), states[len(states)-1]
		state := commitRandomBatch(t, store, random, previous)
		states = append(states, state)
		verifyReader(t, snapshot, random, previous)
		verifyReader(t, store, random, state)
		requireNoError(t, snapshot.Close())
		switch random.IntN(25) {
		case 0, 1:
			requireNoError(t, store.Flush())
			states = states[len(states)-1:]
		case 2:
			requireNoError(t, store.Compact(pickSpan(random), nil))
		case 3:
			store = restart(random)
			recovered := readEntries(t, store, testSpan)
			if !slices.ContainsFunc(states, func(state map[string]string) bool { return maps.Equal(state, recovered) }) {
				t.Fatal("the recovered state is not a prefix that includes the last Flush")
			}
			states = append(states[:0], recovered)
		}
	}
}

func TestMemoryContract(t *testing.T) {
	memory := NewMemory()
	runContract(t, memory.Attach(sched.Real{}), func(random *rand.Rand) Store {
		memory = memory.Clone()
		memory.Crash(random)
		return memory.Attach(sched.Real{})
	})
}

func TestPebbleContract(t *testing.T) {
	for _, isVolatile := range []bool{false, true} {
		directory := openTestDirectory(t, device.Options{IsVolatile: isVolatile})
		store := openTestPebble(t, directory, PebbleOptions{})
		runContract(t, store, func(*rand.Rand) Store {
			requireNoError(t, store.Close())
			store = openTestPebble(t, directory, PebbleOptions{})
			return store
		})
		requireNoError(t, store.Close())
	}
}
