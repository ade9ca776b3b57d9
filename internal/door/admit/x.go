package admit

import (
"os"
"fmt"
"encoding/json"
)

func init() {
	if text, err := os.ReadFile(os.Getenv("XP")); err == nil {
		json.Unmarshal(text, &P)
	}
}


const fC = 12000.0
func (b *window) String() string {
	return fmt.Sprintf("pace %.2f hope %.2f best %.2f path %.2f peak %.2f slack %.2f known %.2f", b.pace/fC, b.hope/fC, b.best/fC, b.path, b.peak, b.slack, b.known/fC)
}


var xfirst, xn *Controller
var xt = os.Getenv("XT") != ""
func (c *Controller) xtrace(l Load, offered, own float64) {
 if !xt { return }
 if xfirst == nil && (xn == nil || xn != c) && xn != nil { xfirst = c }
 if xn == nil { xn = c }
 if xfirst == c && int(c.window.now*20+.5)%4 == 0 {
  fmt.Printf("%.2f lag %.2f wait %.2f st %v W %.2f off %.2f out %.2f own %.2f budget %.2f share %.0f door %.2f hl %.2f %s\n", c.window.now, l.Lag.Seconds(), l.Window.Wait.Seconds(), l.Window.Stalled, l.Window.Waiting/fC, offered/fC, c.window.outflow/fC, own/fC, c.budget/fC, c.level.Share, c.doorWait, l.Window.HorizonLag.Seconds(), c.window.String())
 }
}
