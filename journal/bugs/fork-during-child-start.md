# Another thread's fork blocked the constructor

**Found by** a model acting as the tester for leads. `Loader(...)` returned only when an unrelated forked process had exited.

**Cause.** `Popen` reads a pipe until the child has called `exec`. A concurrent fork inherited the pipe's other end.

**Fix.** `ChildProcess` holds a lock that `os.fork` takes too. A fork then inherits neither that pipe nor the child's end of the link.

**Cost.** A fork waits for one `Popen` call.

**Test.** `tests/coordination/test_forks.py::test_constructor_does_not_wait_for_the_fork_of_another_thread`.
