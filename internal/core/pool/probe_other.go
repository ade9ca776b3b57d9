//go:build !amd64

package pool

func (bs buckets) probe(aims []aim, cells []uint32) { bs.probePortable(aims, cells) }
