package faulttest

import "testing"

func TestHungDevicesAreNamedAndReturn(t *testing.T) {
	for _, name := range []string{"hang_ssd", "hang_capacity"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(s *scenario) {
				defer s.startCheckedWorkload()()
				s.putSlides("slide", 4)
				s.name = name
				faultsByName[name](s.injector)
			})
		})
	}
}
