package advice

import (
	"os"
	"strconv"
)

func K(k string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(k), 64); err == nil {
		return v
	}
	return d
}

var Mode = K("MODE", 2)
