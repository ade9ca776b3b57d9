/* Keeps the program's signals away from Go. A handler that ran on a goroutine's small stack would overwrite its neighbour,
 * and a thread of Go's would take a signal that the program has blocked in order to read it. */
#pragma GCC visibility push(hidden)

/* Between these, the thread may run Go. Threads that Go starts hold the same signals for good. */
void tw_hold_signals(void);
void tw_release_signals(void);

#pragma GCC visibility pop
