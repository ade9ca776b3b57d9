package admit

import (
	"os"
	"strconv"
)

var xtrace = os.Getenv("XT") != ""

func xv(name string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return d
}
var xout = func() *os.File {
	if d := os.Getenv("XT"); len(d) > 1 {
		f, _ := os.Create(d + "/" + strconv.Itoa(os.Getpid()))
		return f
	}
	return os.Stdout
}()
var xids = map[*Controller]int{}

func xid(c *Controller) int {
	if xids[c] == 0 {
		xids[c] = len(xids) + 1
	}
	if xout != os.Stdout {
		return os.Getpid()
	}
	return xids[c] - 1
}
var xq, xpace = xv("XQ", target), xv("XP", 0)
var xk, xns, xd, xo = xv("XK", widest), xv("XNS", widestWithNoSpare), xv("XD", 0), xv("XO", 0)
var XOpen = xo > 0
var xs = xv("XS", 1000)
var xf = xv("XF", 1000)
