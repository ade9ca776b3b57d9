/* Keeps the program's signals away from Go. A handler that ran on a goroutine's small stack would overwrite its neighbour,
 * and a thread of Go's would take a signal that the program has blocked in order to read it. */
#pragma GCC visibility push(hidden)

/* Between these, the thread may run Go. Threads that Go starts hold the same signals for good. */
void tw_hold_signals(void);
void tw_release_signals(void);

/* Go starts from a constructor, and all its threads keep the mask that it had then. So one constructor holds signals
 * before that, and another releases them. Constructors run in the order of their addresses in this table. */
#ifdef __APPLE__
#define CONSTRUCTOR __attribute__((used, section("__DATA,__mod_init_func")))
#else
#define CONSTRUCTOR __attribute__((used, section(".init_array")))
#endif

#pragma GCC visibility pop
