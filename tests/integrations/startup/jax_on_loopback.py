"""Binds JAX's CPU collectives to loopback, and not to the host name. `-m` then forks workers."""

import runpy
from functools import partial

from jaxlib import _jax

_jax.make_gloo_tcp_collectives = partial(_jax.make_gloo_tcp_collectives, hostname="127.0.0.1")

if __name__ == "__main__":
    runpy.run_module("fork_workers")
