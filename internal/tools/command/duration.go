package command

import (
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"time"

	"github.com/alecthomas/kong"

	"stripeseal/internal/cluster/clustermap"
)

// longDurationPattern admits no more days than fit a time.Duration.
var longDurationPattern = regexp.MustCompile(`^(?:(\d{1,5})d|(\d{1,3})y)$`)

// ParseDuration is time.ParseDuration, and also takes whole days or years.
func ParseDuration(text string) (time.Duration, error) {
	const maxYears = 273
	if match := longDurationPattern.FindStringSubmatch(text); match != nil {
		days, _ := strconv.Atoi(match[1]) // It is 0 for an empty group.
		if years, _ := strconv.Atoi(match[2]); years <= maxYears {
			return time.Duration(days+clustermap.ConvertYearsToDays(years)) * 24 * time.Hour, nil
		}
	}
	duration, err := time.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("%q is not a duration such as 20s, 36h, 30d or 10y", text)
	}
	return duration, nil
}

// durationMapper makes every flag of the type time.Duration use ParseDuration.
var durationMapper = kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("duration", &text); err != nil {
		return err
	}
	duration, err := ParseDuration(text)
	target.SetInt(int64(duration))
	return err
}))
