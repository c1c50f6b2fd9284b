# Exits and second loops without introspection

Two guards inspected the user's program. The first loader wrapped `sys.exit` to learn the exit code, which broke
the pickling of functions that refer to the original and kept a caught exit's frames alive. The check for a
second epoch loop looked for the name `islice` in the caller's code, so an unrelated use turned it off.

## A loader that is open at exit

| Timeout for pending checkpoints | Result |
|---|---|
| None | Rejected. After `sys.exit(3)` the rank stays for `checkpoint_seconds`, and the launcher restarts nothing. |
| 60 s | Rejected. The fault campaign requires an exit within 15 s. |
| 10 s, and none after `request_stop` | Chosen. A timeout prints that the checkpoint may not be saved. `close()` and `with` wait as before. |

The first version hung when `sys.exit` was called inside a function. The wrapper had kept that frame, and so the
loader, alive. Without it the loader's finalizer closes the run in a thread, with no timeout, and the exit
handler waited for that thread's lock. That wait now has the same timeout.

## A second loop

To the loader, `islice(loader, n)` and `enumerate(loader)` make the same calls. Allowing one empty loop in every
program would let a two-epoch job train for one epoch without an error, so the exception for `islice` was removed.
An empty loop is still allowed after a loop that was shorter than its predecessor. A reader of chunks whose first
chunk already reaches the end now gets the error, which names the remedy: call `iter(loader)` once.
