# Signals and logs cannot stop a node

SIGHUP, or a write to a closed log pipe, ended a node by a signal that systemd counts as a clean exit, so `Restart=on-failure` left it down.
A pipe that nobody read was worse: the node logs from its voting goroutine, and froze. `test/daemon_test.go` shows all three on real processes.

| Option for the log | Verdict |
|---|---|
| Make standard error non-blocking | The flag is shared with every process that has that pipe or terminal, lines can tear, and a file on a stalled disk still blocks. |
| A write deadline | It needs that same flag, and each line would still cost the wait. |
| A queue of 1 MiB and one goroutine that writes | Chosen. It works for every kind of output, drops whole lines, and says how many. |

Only the queue was built. The command's last error goes through it too, since a failed node that hangs on its last words is never restarted. So does what libraries log.

It has two costs. Lines still queued are lost in a crash. And the Go runtime writes a crash's trace straight to standard error, so that can still block on a full pipe.
Putting a pipe of our own on that descriptor would lose the trace in every crash, which is the worse trade.

SIGQUIT and the terminal's stop signals are ignored as well, since a slip of the keyboard should not cost the network an operator. SIGABRT still dumps the stacks.
