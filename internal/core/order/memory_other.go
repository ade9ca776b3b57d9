//go:build !linux

package order

func adviseHugePages([]byte) {}
