package replica

import (
	"os"
	"strconv"
)

var zz, _ = strconv.Atoi(os.Getenv("ZZ"))
