package tune

// fullMemory is the memory from which a core's fixed tables have their full size.
const fullMemory = 4 << 30

// TableSize halves a table's full size as often as a core's memory is halved, down to a sixteenth.
// A core admits less with less memory, and so has less to remember. Zero stands for 4 GiB.
func TableSize(full int, memory int64) int {
	size := full
	for half := int64(fullMemory / 2); memory > 0 && memory <= half && size > full/16; half /= 2 {
		size /= 2
	}
	return size
}
