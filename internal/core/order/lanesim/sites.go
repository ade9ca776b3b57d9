//go:build !five && !nine

package lanesim

var siteOf = [...]int{0, 0, 0, 1, 1, 1, 2, 3, 3, 3, 4, 4, 4, 5, 5, 5, 5, 6, 6, 6, 7}
