package order

// farStamps keeps the stamps that codes do not give exactly. After an outage nearly every transaction has some.
type farStamps struct {
	rowOf    []int32 // by slot, as far as any has a row: its number plus one, or zero
	rows     []Stamp // only a lane whose code is far has its stamp here
	freeRows []int32
	count    int // of the rows in use
}

func (f *farStamps) has(s Slot) bool { return int(s) < len(f.rowOf) && f.rowOf[s] != 0 }

func (f *farStamps) inTile(tile int) bool {
	for s := tile * fan; s < min((tile+1)*fan, len(f.rowOf)); s++ {
		if f.rowOf[s] != 0 {
			return true
		}
	}
	return false
}

// row returns a slot's, and gives it one if it has none.
func (f *farStamps) row(s Slot, lanes int) []Stamp {
	if int(s) >= len(f.rowOf) {
		f.rowOf = extendWith(f.rowOf, int(s)+1-len(f.rowOf), 0)
	}
	if f.rowOf[s] == 0 {
		if f.count++; len(f.freeRows) == 0 {
			f.rows = extend(f.rows, lanes)
			f.freeRows = append(f.freeRows, int32(len(f.rows)/lanes))
		}
		last := len(f.freeRows) - 1
		f.rowOf[s], f.freeRows = f.freeRows[last], f.freeRows[:last]
	}
	return f.rows[int(f.rowOf[s]-1)*lanes:][:lanes]
}

func (f *farStamps) forget(s Slot) {
	if !f.has(s) {
		return
	}
	f.freeRows, f.rowOf[s] = append(f.freeRows, f.rowOf[s]), 0
	if f.count--; f.count == 0 {
		*f = farStamps{}
	}
}
