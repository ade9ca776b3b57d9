# `submit` signed by a wrong clock

| | |
|---|---|
| Found by | An outside check, `client-clock`. |
| How it showed | With the machine 12 s slow or 25 s fast, `submit` got no receipt, though the Go package did. |
| Cause | It signed before it had connected, so by its own clock. |
| Fix | It signs through the client once connected. `--sign-only` has no connection and `--via` no clock that it can trust, so those go by the machine. |
| Test | `TestSubmitSignsByTheOperatorsClocks` |
| Cost | One more signature. |
| Tried and failed | Nothing. |
