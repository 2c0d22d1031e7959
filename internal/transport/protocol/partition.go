package protocol

import (
	"strconv"
	"strings"
)

// ParsePartition parses NUMBER/COUNT, where NUMBER is from 1 to COUNT. index counts from 0.
func ParsePartition(text string) (index, count int, isValid bool) {
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberError := strconv.Atoi(numberText)
	count, countError := strconv.Atoi(countText)
	return number - 1, count, numberError == nil && countError == nil && number >= 1 && number <= count
}
