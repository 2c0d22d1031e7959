package node

import (
	"testing"

	"stripeseal/internal/base/bytesize"
)

func TestCacheShrinksToFitTheMemoryLimit(t *testing.T) {
	const mebibyte, gibibyte = 1 << 20, 1 << 30
	for limit, expected := range map[bytesize.Size]memoryPlan{
		0:             {cacheSize: 4096, goMemoryLimit: 7680},
		64 * gibibyte: {cacheSize: 4096, goMemoryLimit: 7680},
		8 * gibibyte:  {cacheSize: 3861, goMemoryLimit: 7372},
		3 * gibibyte:  {cacheSize: 351, goMemoryLimit: 2764},
		gibibyte:      {cacheSize: 64, goMemoryLimit: 921, isInsufficient: true},
	} {
		actual := planMemory(GetDefaultConfig(), limit)
		actual.cacheSize, actual.goMemoryLimit = actual.cacheSize/mebibyte, actual.goMemoryLimit/mebibyte
		if actual.maxMemoryLimit = 0; actual != expected {
			t.Errorf("a limit of %v gives %d, expected %d, in MiB", limit, []any{actual.cacheSize, actual.goMemoryLimit}, []any{expected.cacheSize, expected.goMemoryLimit})
		}
	}
	config := GetDefaultConfig()
	config.CapacityDisks = []DiskFileConfig{{Size: 16 << 40}}
	if plan := planMemory(config, 8*gibibyte); plan.cacheSize/mebibyte != 3276 {
		t.Errorf("beside a slot table of 768 MiB, the cache has %v, expected 3276 MiB", plan.cacheSize)
	}
}
